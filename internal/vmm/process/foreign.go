package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/pidfile"
)

// OpenRecorded returns the process of a pid file as for WaitForExit, or nil if it does not exist.
func OpenRecorded(path string) (pid int, process *os.File, err error) {
	if pid, err = pidfile.GetRecordedPID(path); err != nil || pid == 0 {
		return 0, nil, err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, fmt.Errorf("open process %d: %w", pid, err)
	}
	// If pid is found again, it was not reused before the pidfd was opened.
	if foundPID, err := pidfile.GetRecordedPID(path); err != nil || foundPID != pid || HasExited(uintptr(pidfd)) {
		return 0, nil, errors.Join(err, unix.Close(pidfd))
	}
	process, err = WrapPidfd(pidfd)
	return pid, process, err
}

// ReadLivePID returns the pid in the pid file of another program, or zero if no such process runs.
func ReadLivePID(path string) int {
	contents, _ := os.ReadFile(path) // An unreadable file names no process.
	pid, _ := strconv.Atoi(strings.TrimSpace(string(contents)))
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(pidfd)
	if HasExited(uintptr(pidfd)) {
		return 0
	}
	return pid
}
