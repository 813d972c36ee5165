package process

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// HasPendingSignal reports whether signal was sent to the process with pid, and no thread has taken it.
func HasPendingSignal(pid int, signal unix.Signal) bool { return isInStatusMask(pid, "ShdPnd", signal) }

func isInStatusMask(pid int, fieldName string, signal unix.Signal) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // A process that has ended has no signal.
	_, field, _ := strings.Cut(string(status), "\n"+fieldName+":")
	var mask uint64
	_, _ = fmt.Sscanf(field, "%x", &mask)
	return mask&(1<<(signal-1)) != 0
}
