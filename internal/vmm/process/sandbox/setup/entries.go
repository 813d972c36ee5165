package setup

import (
	"io/fs"
	"os"
	pathname "path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	readOnlyAttributes = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID
	writableAttributes = unix.MOUNT_ATTR_NOSUID
)

// systemPaths are shared with every VMM if they exist. A read-only mount does not restrict a device.
var systemPaths = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib64", "/opt",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/crypto-policies",
	"/sys/devices/system", "/sys/kernel/mm",
	"/dev/null", "/dev/zero", "/dev/random", "/dev/urandom",
}

// entry is a host's file or directory, which has the same absolute path in the sandbox.
type entry struct {
	path string
	// linkTarget is set for a symbolic link. Every other entry is a bind mount.
	linkTarget string
	attributes uint64
	// maskedPaths are the hidden directories below path.
	maskedPaths []string
}

// entryList collects the entries of a root file system. A later one covers an earlier one.
type entryList struct {
	entries          []entry
	workingDirectory string
	// hiddenDirectories have no symbolic links.
	hiddenDirectories []string
}

func (c *Command) listEntries(workingDirectory string) []entry {
	l := &entryList{workingDirectory: workingDirectory, entries: []entry{
		{path: "/dev/fd", linkTarget: "/proc/self/fd"}, {path: "/dev/stdin", linkTarget: "fd/0"},
		{path: "/dev/stdout", linkTarget: "fd/1"}, {path: "/dev/stderr", linkTarget: "fd/2"},
	}}
	for _, path := range c.HiddenDirectories {
		l.hiddenDirectories = append(l.hiddenDirectories, l.resolvePath(path))
	}
	for _, path := range systemPaths {
		l.addLinkOrMount(path)
	}
	for _, executable := range slices.Compact([]string{l.resolvePath(c.Arguments[0]), makeAbsolute(l.workingDirectory, c.Arguments[0])}) {
		if c.NeedsInstallation {
			l.addInstallation(pathname.Dir(executable))
		}
		if !l.containsPath(executable) {
			l.addMount(executable, readOnlyAttributes)
		}
	}
	for _, path := range c.SharedPaths {
		l.addMount(path, readOnlyAttributes)
	}
	for _, path := range c.WritablePaths {
		l.addMount(path, writableAttributes)
	}
	l.addMount(c.getDirectory(), readOnlyAttributes)
	return l.entries
}

func isWithin(path, directory string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

func (l *entryList) containsPath(path string) bool {
	return slices.ContainsFunc(l.entries, func(e entry) bool { return isWithin(path, e.path) })
}

func makeAbsolute(workingDirectory, path string) string {
	if pathname.IsAbs(path) {
		return pathname.Clean(path)
	}
	return pathname.Join(workingDirectory, path)
}

// resolvePath removes the symbolic links of a path that exists.
func (l *entryList) resolvePath(path string) string {
	path = makeAbsolute(l.workingDirectory, path)
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return path
	}
	defer unix.Close(descriptor)
	if resolved, err := os.Readlink(getDescriptorPath(descriptor)); err == nil {
		return resolved
	}
	return path
}

func (l *entryList) listHiddenPaths(directory string) (paths []string) {
	resolved := l.resolvePath(directory)
	for _, hidden := range l.hiddenDirectories {
		if isWithin(hidden, resolved) {
			paths = append(paths, pathname.Join(directory, strings.TrimPrefix(hidden, resolved)))
		}
	}
	return paths
}

func (l *entryList) addMount(path string, attributes uint64) {
	path = makeAbsolute(l.workingDirectory, path)
	if attributes == readOnlyAttributes && len(l.listHiddenPaths(path)) > 0 {
		l.addVisibleChildren(path)
		return
	}
	// The target of a link above path need not exist in the sandbox.
	l.entries = slices.DeleteFunc(l.entries, func(e entry) bool {
		return e.linkTarget != "" && isWithin(path, e.path) && !slices.Contains(systemPaths, e.path)
	})
	l.entries = append(l.entries, entry{path: path, attributes: attributes, maskedPaths: l.listHiddenPaths(path)})
}

// addVisibleChildren shares a directory that contains a hidden one, entry by entry. A mask over
// the hidden directory would vanish once that is replaced, as in a renewal of the credentials.
func (l *entryList) addVisibleChildren(directory string) {
	if slices.Contains(l.hiddenDirectories, l.resolvePath(directory)) {
		return
	}
	isInSystemPath := slices.ContainsFunc(systemPaths, func(path string) bool { return isWithin(directory, path) })
	children, _ := os.ReadDir(directory) // Without them the VMM reports what it lacks.
	for _, child := range children {
		path := pathname.Join(directory, child.Name())
		// A private directory beside the credentials may have their next version.
		if info, err := child.Info(); err == nil && (!isInSystemPath || !info.IsDir() || info.Mode()&unix.S_IROTH != 0) {
			l.addLinkOrMount(path)
		}
	}
}

func (l *entryList) addLinkOrMount(path string) {
	if _, err := os.Readlink(path); err == nil {
		l.entries = append(l.entries, entry{path: path, linkTarget: l.resolvePath(path)})
	} else {
		l.addMount(path, readOnlyAttributes)
	}
}

// addInstallation shares what is beside an executable, and the libraries and data of
// its prefix. That can be a home directory or a cluster's, so it leaves out whatever is
// private, has a name with a leading dot, or contains a hidden directory.
func (l *entryList) addInstallation(directory string) {
	// The files of a directory such as /tmp are unrelated to each other.
	if info, err := os.Stat(directory); err != nil || info.Mode()&fs.ModeSticky != 0 || l.containsPath(directory) {
		return
	}
	var names []string
	if pathname.Base(directory) == "bin" {
		names = []string{"../lib", "../lib64", "../libexec", "../share/qemu", "../share/qemu-firmware", "../share/seabios"}
	}
	siblings, _ := os.ReadDir(directory) // Without them the executable reports what it lacks.
	for _, sibling := range siblings {
		if !strings.HasPrefix(sibling.Name(), ".") && sibling.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 {
			names = append(names, sibling.Name())
		}
	}
	for _, name := range names {
		path := pathname.Join(directory, name)
		// The entries of the root directory include /proc, /dev and /home.
		if info, err := os.Lstat(path); err == nil && info.Mode()&unix.S_IROTH != 0 && pathname.Dir(path) != "/" && len(l.listHiddenPaths(path)) == 0 && !l.containsPath(path) {
			l.addLinkOrMount(path)
		}
	}
}
