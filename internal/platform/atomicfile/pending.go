package atomicfile

import (
	"errors"
	"fmt"
	"os"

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

func createNamedFile(path string) (*pendingFile, error) {
	file, err := os.CreateTemp(getDirectory(path), temporaryPrefix)
	if err != nil {
		return nil, err
	}
	return &pendingFile{File: file, temporaryPath: file.Name()}, nil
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
