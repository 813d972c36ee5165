package realtime

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// RaiseWeight gives the calling process the CPU share of a negative niceValue, unless it was
// started with another value than 0. It needs CAP_SYS_NICE or a sufficient RLIMIT_NICE. Child
// processes inherit the value, so they must come from package launcher. See journal/decisions/fairness.md.
func RaiseWeight(niceValue int) error {
	if getNiceValue(0) != 0 {
		return nil
	}
	if err := setNiceValue(niceValue); err != nil {
		return err
	}
	// Outside a CPU cgroup, Linux first divides the CPUs among sessions, and each guest is one.
	if sessionID, err := unix.Getsid(0); err != nil || sessionID != os.Getpid() {
		return err
	}
	if err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceValue)), 0); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ResetWeight gives up an inherited negative nice value, which needs no permission.
func ResetWeight() {
	if getNiceValue(0) < 0 {
		_ = setNiceValue(0)
	}
}

// getNiceValue returns a value above the valid ones for a thread that has exited.
func getNiceValue(threadID int) int {
	const kernelOffset = 20
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return kernelOffset - priority
}

// setNiceValue repeats until no thread differs, because an unchanged one may start another.
func setNiceValue(niceValue int) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	for {
		threads, err := listOwnThreads()
		hasChanged := false
		for _, threadID := range threads {
			if getNiceValue(threadID) == niceValue {
				continue
			}
			if setErr := unix.Setpriority(unix.PRIO_PROCESS, threadID, niceValue); !errors.Is(setErr, unix.ESRCH) {
				hasChanged, err = true, cmp.Or(err, os.NewSyscallError("setpriority", setErr))
			}
		}
		if err != nil || !hasChanged {
			return err
		}
	}
}
