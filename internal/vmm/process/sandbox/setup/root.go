package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	pathname "path"

	"golang.org/x/sys/unix"
)

const (
	// Each tmpfs is writable, private to the VMM, and bounded.
	workOptions = "size=16m,nr_inodes=1024,mode=700"
	rootOptions = "size=16m,nr_inodes=8192,mode=755"
	// A mask has room only for the mount points of later entries.
	maskOptions = "size=4k,nr_inodes=64,mode=755"
	mountFlags  = unix.MS_NOSUID | unix.MS_NODEV
)

// cloneTree returns a descriptor of a detached bind mount of path, which exec closes.
func cloneTree(path string, attributes uint64) (int, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err == nil {
		err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: attributes})
	}
	if err != nil {
		return 0, fmt.Errorf("share %s with the VMM: %w", path, err)
	}
	return tree, nil
}

// replaceRoot makes a tmpfs with entries the root. Another one covers workingDirectory.
// It creates files only once the host's have become unreachable.
func replaceRoot(workingDirectory string, entries []entry) error {
	trees := map[int]int{}
	for index, e := range entries {
		if e.linkTarget != "" {
			continue
		}
		if tree, err := cloneTree(e.path, e.attributes); err == nil {
			trees[index] = tree
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := enterEmptyRoot(workingDirectory); err != nil {
		return fmt.Errorf("create the VMM's root file system: %w (%s)", err, NamespaceAdvice)
	}
	for index, e := range entries {
		var err error
		if tree, exists := trees[index]; exists {
			err = attachTree(tree, e)
		} else if e.linkTarget != "" {
			err = cmp.Or(os.MkdirAll(pathname.Dir(e.path), 0o700), os.Symlink(e.linkTarget, e.path))
		}
		if err != nil {
			return fmt.Errorf("share %s with the VMM: %w", e.path, err)
		}
	}
	return cmp.Or(os.MkdirAll("/tmp", 0o700), unix.Mount("tmpfs", workingDirectory, "tmpfs", mountFlags, workOptions), os.Chdir(workingDirectory))
}

func enterEmptyRoot(mountPoint string) error {
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", mountFlags, rootOptions); err != nil {
		return fmt.Errorf("mount a tmpfs: %w", err)
	}
	if err := os.Chdir(mountPoint); err != nil {
		return err
	}
	// The kernel allows a new procfs only while the host's is still mounted.
	if err := cmp.Or(os.Mkdir("proc", 0o700), unix.Mount("proc", "proc", "proc", mountFlags|unix.MS_NOEXEC|unix.MS_RDONLY, "")); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	return os.NewSyscallError("umount", unix.Unmount(".", unix.MNT_DETACH))
}

func attachTree(tree int, e entry) error {
	if err := createMountPoint(tree, e.path); err != nil {
		return err
	}
	if err := unix.MoveMount(tree, "", unix.AT_FDCWD, e.path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS); err != nil {
		return err
	}
	for _, path := range e.maskedPaths {
		if err := unix.Mount("tmpfs", path, "tmpfs", mountFlags, maskOptions); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("hide %s: %w", path, err)
		}
	}
	return nil
}

func createMountPoint(tree int, path string) error {
	var source unix.Stat_t
	if err := unix.Fstat(tree, &source); err != nil || unix.Access(path, unix.F_OK) == nil {
		return err
	}
	if source.Mode&unix.S_IFMT == unix.S_IFDIR {
		return os.MkdirAll(path, 0o700)
	}
	return cmp.Or(os.MkdirAll(pathname.Dir(path), 0o700), unix.Mknod(path, unix.S_IFREG, 0))
}
