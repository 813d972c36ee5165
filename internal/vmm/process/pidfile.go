package process

import (
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/pidfile"
)

// SignalRecorded is SignalLockHolder for the process of a pid file and for its process group,
// which has the children of a wrapper script.
func SignalRecorded(path string, signal unix.Signal) error {
	return signalProcess(func() (int, error) { return pidfile.GetRecordedPID(path) }, signal)
}
