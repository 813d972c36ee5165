package process

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
)

// setxidSignal is glibc's own, so no thread can block it. Its handler does nothing if another process has sent it.
const setxidSignal = unix.Signal(33)

// InterruptSleeps makes each sleep(3) in the process with pid return early. It does nothing if that process has no handler for setxidSignal.
func InterruptSleeps(pid int) {
	if !isInStatusMask(pid, "SigCgt", setxidSignal) {
		return
	}
	threadIDs, _ := realtime.ListThreads(pid) // A process that has ended has none.
	for _, threadID := range threadIDs {
		if function, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/wchan", pid, threadID)); bytes.Contains(function, []byte("nanosleep")) {
			_ = unix.Tgkill(pid, threadID, setxidSignal) // The sleep ends by itself too.
		}
	}
}
