// Package pidfile identifies a process by two files, with its pid and its start time. A confined VMM could
// release a lock, but can change neither file. Package setup imports it, so it uses only the standard library.
package pidfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// startTimeSuffix names the file beside a pid file that distinguishes its process from a later one with the same pid.
const startTimeSuffix = ".start"

func readStartTime(pid int) (string, error) {
	// The fields after the command's name, which can contain any character, begin with the third of proc_pid_stat(5).
	const startTimeIndex = 22 - 3
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "", err
	}
	fields := bytes.Fields(status[bytes.LastIndexByte(status, ')')+1:])
	if len(fields) <= startTimeIndex {
		return "", fmt.Errorf("the status of process %d is %q, expected a start time", pid, status)
	}
	return string(fields[startTimeIndex]), nil
}

// RecordSelf writes the pid file path, with the caller's pid in the namespace of /proc.
func RecordSelf(path string) error {
	digits, err := os.Readlink("/proc/self")
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(digits)
	if err != nil {
		return err
	}
	return Record(path, pid)
}

// Record writes the pid file path for the process with pid.
func Record(path string, pid int) error {
	startTime, err := readStartTime(pid)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+startTimeSuffix, []byte(startTime), 0o600), os.WriteFile(path, fmt.Appendln(nil, pid), 0o600))
}

// GetRecordedPID returns the pid that RecordSelf has written, or zero if that process does not exist.
func GetRecordedPID(path string) (int, error) {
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
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ESRCH) {
		return 0, nil
	}
	return 0, err
}
