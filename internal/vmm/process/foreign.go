package process

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenRecorded returns the process of a pid file as for WaitForExit, or nil if it does not exist.
func OpenRecorded(path string) (pid int, process *os.File, err error) {
	if pid, err = getRecordedPID(path); err != nil || pid == 0 {
		return 0, nil, err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, fmt.Errorf("open process %d: %w", pid, err)
	}
	// If pid is found again, it was not reused before the pidfd was opened.
	if foundPID, err := getRecordedPID(path); err != nil || foundPID != pid || HasExited(uintptr(pidfd)) {
		return 0, nil, errors.Join(err, unix.Close(pidfd))
	}
	process, err = WrapPidfd(pidfd)
	return pid, process, err
}
