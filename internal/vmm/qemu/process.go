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
	"drainless/internal/vmm/process/sandbox"
)

// The files in a copy's directory.
const (
	// A QEMU that an agent without a sandbox has started holds a flock of lockFileName from
	// before its fork, and then a POSIX lock of pidFileName.
	lockFileName    = "qemu.lock"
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

func (m *monitor) newCommand(directory, binary string, arguments ...string) sandbox.Command {
	return sandbox.Command{
		Policy:               m.config.Sandbox,
		Arguments:            append([]string{binary}, arguments...),
		Environment:          []string{"PATH=" + os.Getenv("PATH")},
		PIDFile:              filepath.Join(directory, pidFileName),
		NeedsInstallation:    true,
		WritablePaths:        []string{kvmDevicePath},
		DeniesSchedulerCalls: true,
	}
}

// signalProcess signals the QEMU of directory, whichever agent has started it.
func signalProcess(directory string, signal unix.Signal) error {
	path := filepath.Join(directory, pidFileName)
	if _, err := os.Stat(filepath.Join(directory, lockFileName)); err == nil {
		return process.SignalLockHolder(path, signal)
	}
	return process.SignalRecorded(path, signal)
}

// killProcess kills the QEMU of directory and waits until it has exited.
func killProcess(directory string) error {
	lock, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return signalProcess(directory, unix.SIGKILL)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	for deadline := time.Now().Add(process.KillTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if err := unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if err := signalProcess(directory, unix.SIGKILL); err != nil {
			return err
		}
	}
	return fmt.Errorf("the process has not exited within %s", process.KillTimeout)
}
