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

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/sandbox"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// The files in a copy's directory.
const (
	configFileName = "guest.json"
	lockFileName   = "guest.lock"
	outputFileName = "guest.log"
	pidFileName    = "guest.pid"
	socketFileName = "guest.sock"
)

const maxOutputBytes = 1024

// guestEnvironment keeps a guest to a few threads. It allocates nothing per
// request, so the collector, with its periodic cycle, is needed only as a limit.
var guestEnvironment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=64MiB"}

func (d *driver) startProcess(ctx context.Context, directory string, config *spec.Config) error {
	openers := []process.Opener{
		0:                          func() (*os.File, error) { return createConfigFile(directory, config) },
		1:                          func() (*os.File, error) { return openOutputFile(directory) },
		2:                          func() (*os.File, error) { return openOutputFile(directory) },
		control.ListenerDescriptor: func() (*os.File, error) { return process.Listen(directory, socketFileName, unix.SOCK_SEQPACKET) },
		control.LockDescriptor:     func() (*os.File, error) { return createLockFile(directory) },
	}
	command := sandbox.Command{
		Policy:      d.config.Sandbox,
		Arguments:   []string{d.config.GuestBinary, config.VMName, directory},
		Environment: guestEnvironment,
		PIDFile:     filepath.Join(directory, pidFileName),
	}
	if config.HistoryDirectory != "" {
		command.WritablePaths = []string{config.HistoryDirectory}
	}
	return sandbox.Start(ctx, command, openers)
}

// createHistoryDirectory returns the absolute path of the history directory, or "" without one.
func (d *driver) createHistoryDirectory() (string, error) {
	if d.config.HistoryDirectory == "" {
		return "", nil
	}
	if err := os.MkdirAll(d.config.HistoryDirectory, 0o700); err != nil {
		return "", fmt.Errorf("create history directory: %w", err)
	}
	return filepath.Abs(d.config.HistoryDirectory)
}

// getGuestPID returns 0 if the guest of directory has ended.
func getGuestPID(directory string) (int, error) {
	return process.GetLockHolder(filepath.Join(directory, lockFileName))
}

// removeEndedGuest makes directory ready for a launch, unless its guest is alive.
func removeEndedGuest(directory string) error {
	if pid, err := getGuestPID(directory); pid != 0 {
		return fmt.Errorf("directory %s already has a guest, process %d", directory, pid)
	} else if err != nil {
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

// killProcess kills the guest of directory and waits until it has exited.
func killProcess(directory string) error {
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	if err := control.RevokeLock(int(lock.Fd())); err != nil {
		return err
	}
	// The guest of an agent without a sandbox has no pid file.
	return errors.Join(process.SignalRecorded(filepath.Join(directory, pidFileName), unix.SIGKILL), process.KillLockHolder(lock.Name()))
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
