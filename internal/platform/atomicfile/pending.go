package atomicfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	temporaryPrefix = ".drainless-"
	// descriptorDirectory is the only way for an unprivileged process to link an unnamed file. A chroot may lack it.
	descriptorDirectory = "/proc/self/fd/"
)

// pendingFile is a file of mode 0600 in the directory of the path that it is to replace.
type pendingFile struct {
	*os.File
	// temporaryPath is what discard removes. It is empty while the file has no name, so that it ends with its process.
	temporaryPath string
}

func createPendingFile(path string) (*pendingFile, error) {
	if _, err := os.Stat(descriptorDirectory); err != nil {
		return createNamedFile(path)
	}
	descriptor, err := unix.Open(getDirectory(path), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if errors.Is(err, unix.EOPNOTSUPP) { // NFS has no unnamed files.
		return createNamedFile(path)
	} else if err != nil {
		return nil, &os.PathError{Op: "create", Path: path, Err: err}
	}
	return &pendingFile{File: os.NewFile(uintptr(descriptor), path)}, nil
}

// getPartialPrefix names the writers whose locks in directory are visible: those of this kernel and this
// mounted file system. NFS with nolock hides the locks of another machine, and FUSE those of another mount.
func getPartialPrefix(directory string) (string, error) {
	hostname, hostnameErr := os.Hostname()
	info, statErr := os.Stat(directory)
	if err := cmp.Or(hostnameErr, statErr); err != nil {
		return "", err
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without /proc, only hostname identifies the machine.
	scope := fmt.Appendf(nil, "%s %s %d", hostname, bootID, info.Sys().(*syscall.Stat_t).Dev)
	return fmt.Sprintf("%spartial-%08x-", temporaryPrefix, crc32.ChecksumIEEE(scope)), nil
}

// createNamedFile locks the file until it is closed. It first removes those that killed processes with the same prefix have left in the directory.
func createNamedFile(path string) (*pendingFile, error) {
	directory := getDirectory(path)
	prefix, err := getPartialPrefix(directory)
	if err != nil {
		return nil, err
	}
	entries, _ := os.ReadDir(directory) // A writer need not be able to list it.
	for _, entry := range entries {
		// os.CreateTemp appends only digits, so another suffix is that of a user's copy.
		if suffix, hasPrefix := strings.CutPrefix(entry.Name(), prefix); hasPrefix && strings.Trim(suffix, "0123456789") == "" && entry.Type().IsRegular() {
			removeAbandonedFile(directory + "/" + entry.Name())
		}
	}
	file, err := os.CreateTemp(directory, prefix)
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // On a file system without locks, removeAbandonedFile gets none either.
	return &pendingFile{File: file, temporaryPath: file.Name()}, nil
}

// removeAbandonedFile keeps an empty file, which its writer may be about to lock.
func removeAbandonedFile(path string) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > 0 && unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		_ = os.Remove(path) // The next writer tries again.
	}
}

// moveTo gives the synced file another temporary name, and closes it.
func (p *pendingFile) moveTo(temporaryPath string) error {
	if p.temporaryPath != "" {
		if err := os.Rename(p.temporaryPath, temporaryPath); err != nil {
			return err
		}
		p.temporaryPath = temporaryPath
		return p.Close()
	}
	if err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint(descriptorDirectory, p.Fd()), unix.AT_FDCWD, temporaryPath, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.PathError{Op: "link", Path: p.Name(), Err: err}
	}
	p.temporaryPath = temporaryPath
	// The earlier sync has saved a link count of zero, and a sync of the directory need not replace that.
	return errors.Join(p.Sync(), p.Close())
}

func (p *pendingFile) discard() {
	_ = p.Close() // Only a failed call has left it open.
	if p.temporaryPath != "" {
		_ = os.Remove(p.temporaryPath)
	}
}
