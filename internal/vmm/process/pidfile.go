package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// startTimeSuffix names the file beside a pid file that distinguishes its process from a
// later one with the same pid. A confined VMM could release a lock, but can change neither file.
const startTimeSuffix = ".start"

func readStartTime(pid int) (string, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "", err
	}
	status, err := process.Stat()
	return strconv.FormatUint(status.Starttime, 10), err
}

// RecordSelf writes the pid file path, with the caller's pid in the namespace of /proc.
func RecordSelf(path string) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	return Record(path, self.PID)
}

// Record writes the pid file path for the process with pid.
func Record(path string, pid int) error {
	startTime, err := readStartTime(pid)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+startTimeSuffix, []byte(startTime), 0o600), os.WriteFile(path, fmt.Appendln(nil, pid), 0o600))
}

// getRecordedPID returns the pid that RecordSelf has written, or zero if that process does not exist.
func getRecordedPID(path string) (int, error) {
	line, pidErr := os.ReadFile(path)
	expectedStartTime, err := os.ReadFile(path + startTimeSuffix)
	digits, isComplete := strings.CutSuffix(string(line), "\n")
	pid, syntaxErr := strconv.Atoi(digits)
	if err = cmp.Or(pidErr, err); err == nil && isComplete && syntaxErr == nil {
		var startTime string
		if startTime, err = readStartTime(pid); err == nil && startTime == string(expectedStartTime) {
			return pid, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ESRCH) {
		return 0, nil
	}
	return 0, err
}

// SignalRecorded is SignalLockHolder for the process of a pid file and for its process group,
// which has the children of a wrapper script.
func SignalRecorded(path string, signal unix.Signal) error {
	return signalProcess(func() (int, error) { return getRecordedPID(path) }, signal)
}
