package image

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// qemuWriteLockOffset is the byte of an image on which QEMU and its tools hold a lock while they may write it.
const qemuWriteLockOffset = 101

var errOpenForWriting = errors.New("a QEMU process has the image open for writing, so the copy would lack its later writes; shut its guest down first")

// checkNoWriter takes a file system without locks to have no writer.
func checkNoWriter(file *os.File) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: qemuWriteLockOffset, Len: 1}
	if unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
		return errOpenForWriting
	}
	return nil
}
