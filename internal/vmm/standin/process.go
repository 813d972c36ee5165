package standin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/filelock"
	"drainless/internal/vmm/process/launcher"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// The files in a copy's directory.
const (
	configFileName = "guest.json"
	lockFileName   = "guest.lock"
	outputFileName = "guest.log"
	socketFileName = "guest.sock"
)

const (
	listenBacklog  = 8
	maxOutputBytes = 1024
)

// guestEnvironment keeps a guest to a few threads. It allocates nothing per
// request, so the collector, with its periodic cycle, is needed only as a limit.
var guestEnvironment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=64MiB"}

// startProcess starts a guest in its own session. The control socket already
// listens, so a connection succeeds exactly as long as the guest exists.
func startProcess(ctx context.Context, binary, directory string, config *spec.Config) error {
	openers := []func() (*os.File, error){
		0:                          func() (*os.File, error) { return createConfigFile(directory, config) },
		1:                          func() (*os.File, error) { return openOutputFile(directory) },
		2:                          func() (*os.File, error) { return openOutputFile(directory) },
		control.ListenerDescriptor: func() (*os.File, error) { return createListener(directory) },
		control.LockDescriptor:     func() (*os.File, error) { return createLockFile(directory) },
	}
	if err := removeEndedGuest(directory); err != nil {
		return err
	}
	var files []*os.File
	for _, open := range openers {
		file, err := open()
		if err != nil {
			return fmt.Errorf("prepare the guest's directory: %w", err)
		}
		defer file.Close()
		files = append(files, file)
	}
	return launcher.Start(ctx, launcher.Command{Arguments: []string{binary, config.VMName, directory}, Environment: guestEnvironment}, files)
}

// getGuestPID returns 0 if the guest of directory has ended.
func getGuestPID(directory string) (int, error) {
	lock, err := os.Open(filepath.Join(directory, lockFileName))
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	return filelock.GetHolder(int(lock.Fd()))
}

// removeEndedGuest makes directory ready for a launch, unless its guest is alive.
func removeEndedGuest(directory string) error {
	if pid, err := getGuestPID(directory); pid != 0 {
		return fmt.Errorf("directory %s already has a guest, process %d", directory, pid)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range []string{lockFileName, socketFileName, configFileName, outputFileName} {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func createConfigFile(directory string, config *spec.Config) (*os.File, error) {
	encoded, err := config.Encode()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, configFileName)
	if err := os.WriteFile(path, encoded, 0o600); err != nil {
		return nil, err
	}
	return os.Open(path)
}

func openOutputFile(directory string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, outputFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func createLockFile(directory string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

func createListener(directory string) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	listener := os.NewFile(uintptr(descriptor), socketFileName)
	err = useSocketPath(directory, func(path string) error {
		// Linux gives the socket's file the mode of the unbound socket.
		if err := unix.Fchmod(descriptor, 0o600); err != nil {
			return err
		}
		if err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: path}); err != nil {
			return err
		}
		return unix.Listen(descriptor, listenBacklog)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s in %s: %w", socketFileName, directory, err), listener.Close())
	}
	return listener, nil
}

// useSocketPath calls use with a path of the control socket that fits a socket
// address, however long directory is.
func useSocketPath(directory string, use func(path string) error) error {
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer parent.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), socketFileName))
}

// killProcess kills the guest of directory and waits until it has exited.
func killProcess(directory string) error {
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	lockDescriptor := int(lock.Fd())
	if err := control.RevokeLock(lockDescriptor); err != nil {
		return err
	}
	pid, err := filelock.GetHolder(lockDescriptor)
	if err != nil || pid == 0 {
		return err
	}
	pidfd, openErr := unix.PidfdOpen(pid, 0)
	// If pid still holds the lock, it was not reused before the pidfd was opened.
	if holder, err := filelock.GetHolder(lockDescriptor); err != nil || holder != pid {
		if openErr == nil {
			_ = unix.Close(pidfd)
		}
		return err
	}
	if openErr != nil {
		return fmt.Errorf("open process %d: %w", pid, openErr)
	}
	process, err := newPollableFile(pidfd)
	if err != nil {
		return err
	}
	defer process.Close()
	if err := unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("kill process %d: %w", pid, err)
	}
	return waitForExit(process)
}

// newPollableFile gives descriptor to the runtime's poller. It closes the
// descriptor after an error.
func newPollableFile(descriptor int) (*os.File, error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(fmt.Errorf("make a pidfd non-blocking: %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "pidfd"), nil
}

// waitForExit returns once the process of a pidfd has exited. It blocks no
// thread, and fails if the file is closed.
func waitForExit(process *os.File) error {
	raw, err := process.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(hasExited)
}

func hasExited(pidfd uintptr) bool {
	events := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}
	for {
		if readyCount, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}

// readOutputTail returns the end of the guest's output, for an error message.
func readOutputTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-maxOutputBytes, io.SeekEnd) // A shorter file is read from its start.
	output, _ := io.ReadAll(io.LimitReader(file, maxOutputBytes))
	return strings.TrimSpace(string(output))
}
