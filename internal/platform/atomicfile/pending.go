package atomicfile

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const temporaryPrefix = ".drainless-"

// pendingFile is a file of mode 0600 in the directory of the path that it is to replace.
type pendingFile struct {
	*os.File
	// temporaryPath is what discard removes. It is empty while the file has no name, so that it ends with its process.
	temporaryPath string
}

func createPendingFile(path string) (*pendingFile, error) {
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

// moveTo gives the file another temporary name, and closes it.
func (p *pendingFile) moveTo(temporaryPath string) error {
	if p.temporaryPath != "" {
		if err := os.Rename(p.temporaryPath, temporaryPath); err != nil {
			return err
		}
	} else if err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", p.Fd()), unix.AT_FDCWD, temporaryPath, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.PathError{Op: "link", Path: p.Name(), Err: err}
	}
	p.temporaryPath = temporaryPath
	return p.Close()
}

func (p *pendingFile) discard() {
	_ = p.Close() // Only a failed call has left it open.
	if p.temporaryPath != "" {
		_ = os.Remove(p.temporaryPath)
	}
}
