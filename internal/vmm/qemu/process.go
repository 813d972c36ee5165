package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
)

// The files in a copy's directory.
const (
	// lockFileName has a flock from before the fork until QEMU has exited.
	lockFileName = "qemu.lock"
	// pidFileName has QEMU's own POSIX lock, whose holder the kernel reports.
	pidFileName     = "qemu.pid"
	socketFileName  = "qemu.sock"
	streamFileName  = "qemu.stream"
	consoleFileName = "console.log"
)

const pollInterval = 2 * time.Millisecond

// readAvailable reads from a non-blocking descriptor without waiting. It returns
// zero if nothing is buffered.
func readAvailable(source syscall.Conn, buffer []byte) (count int, err error) {
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { count, err = unix.Read(int(descriptor), buffer) })
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return max(count, 0), errors.Join(controlErr, err)
}

func createLockFile(directory string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	return lock, nil
}

// killProcess kills the QEMU of directory and waits until it has exited. One that
// has only just been forked holds the lock file, and its pid file follows.
func killProcess(directory string) error {
	lock, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	for deadline := time.Now().Add(process.KillTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if err := unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if err := process.KillLockHolder(filepath.Join(directory, pidFileName)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the process has not exited within %s", process.KillTimeout)
}
