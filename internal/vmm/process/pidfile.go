package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// startTimeSuffix names the file beside a pid file that distinguishes its process from a
// later one with the same pid. A confined VMM could release a lock, but can change neither file.
const startTimeSuffix = ".start"

// readIdentity returns the pid and the start time of /proc/name, as the kernel formats them.
func readIdentity(name string) (pid, startTime string, err error) {
	const startTimeIndex = 19 // Among the fields after the command's name.
	contents, err := os.ReadFile("/proc/" + name + "/stat")
	if err != nil {
		return "", "", err
	}
	status := string(contents)
	fields := strings.Fields(status[strings.LastIndexByte(status, ')')+1:])
	if len(fields) <= startTimeIndex {
		return "", "", fmt.Errorf("/proc/%s/stat has no start time: %q", name, status)
	}
	pid, _, _ = strings.Cut(status, " ")
	return pid, fields[startTimeIndex], nil
}

// RecordSelf writes the pid file path, with the caller's pid in the namespace of /proc.
func RecordSelf(path string) error { return recordProcess(path, "self") }

func recordProcess(path, name string) error {
	pid, startTime, err := readIdentity(name)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+startTimeSuffix, []byte(startTime), 0o600), os.WriteFile(path, []byte(pid+"\n"), 0o600))
}

// getRecordedPID returns the pid that RecordSelf has written, or zero if that process does not exist.
func getRecordedPID(path string) (int, error) {
	pid, pidErr := os.ReadFile(path)
	expectedStartTime, err := os.ReadFile(path + startTimeSuffix)
	name, isComplete := strings.CutSuffix(string(pid), "\n")
	if err = cmp.Or(pidErr, err); err == nil && isComplete {
		var startTime string
		if _, startTime, err = readIdentity(name); err == nil && startTime == string(expectedStartTime) {
			return strconv.Atoi(name)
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
