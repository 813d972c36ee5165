package atomicfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"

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

// createNamedFile locks the file until it is closed. It first removes those that killed processes of this machine have left in the directory.
func createNamedFile(path string) (*pendingFile, error) {
	// The locks of another machine may be invisible, as on NFS with nolock.
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	directory, prefix := getDirectory(path), fmt.Sprintf("%spartial-%08x-", temporaryPrefix, crc32.ChecksumIEEE([]byte(hostname)))
	entries, _ := os.ReadDir(directory) // A writer need not be able to list it.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Type().IsRegular() {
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
