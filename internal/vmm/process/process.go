// Package process starts and kills VMM processes, which outlive the agent. A
// process is identified by a pid file, or by its POSIX lock on a file.
package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/filelock"
	"drainless/internal/vmm/process/launcher"
)

// KillTimeout bounds the wait for a killed process.
const KillTimeout = 30 * time.Second

// Opener returns the file for one descriptor of a new process, or nil to leave it closed.
type Opener func() (*os.File, error)

// Start runs command in its own session, with descriptor n from openers[n] unless
// that is nil. After launcher.ErrNoReply the process may exist.
func Start(ctx context.Context, command launcher.Command, openers []Opener) (err error) {
	files := make([]*os.File, len(openers))
	for descriptor, open := range openers {
		if open == nil {
			continue
		}
		if files[descriptor], err = open(); err != nil {
			return err
		}
		defer files[descriptor].Close()
	}
	return launcher.Start(ctx, command, files)
}

// GetLockHolder returns the pid of the process that has locked path, or zero.
func GetLockHolder(path string) (int, error) {
	lock, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer lock.Close()
	return filelock.GetHolder(int(lock.Fd()))
}

// KillLockHolder kills the process that has locked path, if any, and waits for at
// most KillTimeout until it has exited.
func KillLockHolder(path string) error { return SignalLockHolder(path, unix.SIGKILL) }

// SignalLockHolder is KillLockHolder for any signal. It waits only after SIGKILL.
func SignalLockHolder(path string, signal unix.Signal) error {
	return signalProcess(func() (int, error) { return GetLockHolder(path) }, signal)
}

func signalProcess(findPID func() (int, error), signal unix.Signal) error {
	pid, err := findPID()
	if err != nil || pid == 0 {
		return err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	process, err := WrapPidfd(pidfd)
	if err != nil {
		return err
	}
	defer process.Close()
	// If pid is found again, it was not reused before the pidfd was opened.
	if foundPID, err := findPID(); err != nil || foundPID != pid {
		return err
	}
	_ = unix.Kill(-pid, signal) // The process need not lead a group.
	if err := unix.PidfdSendSignal(pidfd, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("send %s to process %d: %w", unix.SignalName(signal), pid, err)
	}
	if signal != unix.SIGKILL {
		return nil
	}
	if err := errors.Join(process.SetReadDeadline(time.Now().Add(KillTimeout)), WaitForExit(process)); err != nil {
		return fmt.Errorf("wait %s for process %d to exit: %w", KillTimeout, pid, err)
	}
	return nil
}

// WrapPidfd gives descriptor to the runtime's poller. It closes the descriptor
// after an error.
func WrapPidfd(descriptor int) (*os.File, error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(fmt.Errorf("make a pidfd non-blocking: %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "pidfd"), nil
}

// WaitForExit returns once the process of a WrapPidfd has exited. It blocks no
// thread, and fails if the file is closed.
func WaitForExit(process *os.File) error {
	raw, err := process.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(HasExited)
}

// HasExited reports whether the process of pidfd has exited.
func HasExited(pidfd uintptr) bool {
	events := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}
	for {
		if readyCount, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
