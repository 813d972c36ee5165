// Package fdtable makes the kernel allocate a process's descriptor table early. It otherwise
// doubles the table when it is full, and in a process with several threads each doubling
// blocks every thread that needs a descriptor for an RCU grace period of 10 to 50 ms.
// See journal/decisions/pause-priority.md.
package fdtable

import (
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// reservedCount is enough for about 400 disks of 8 queues.
const reservedCount = 16384

// GetLimit returns the number of descriptors that the process may have.
func GetLimit() (int, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), os.NewSyscallError("getrlimit", err)
}

// Grow allocates the table, unless it has its size. openDescriptor is any open one.
func Grow(openDescriptor uintptr) error {
	limit, err := GetLimit()
	if err != nil {
		return err
	}
	duplicate, err := unix.FcntlInt(openDescriptor, unix.F_DUPFD_CLOEXEC, min(limit, reservedCount)-1)
	if err != nil {
		return fmt.Errorf("grow the descriptor table: %w", err)
	}
	return unix.Close(duplicate)
}

// GrowBeforeExec gives the calling thread a table of its own, which grows without a grace
// period, and which its exec keeps. The caller is locked to its thread, and then executes or exits.
func GrowBeforeExec() {
	if unix.Unshare(unix.CLONE_FILES) == nil {
		_ = Grow(uintptr(unix.Stderr)) // The new program calls Grow too, and reports any error.
	}
}
