package rawsocket

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// reservedDescriptorCount is enough for about 400 disks of 8 queues, or for a store node's links.
const reservedDescriptorCount = 16384

// GrowDescriptorTable makes the kernel allocate the descriptor table now. It otherwise
// doubles the table when it is full. If threads share the table, each growth blocks
// those that need a descriptor for an RCU grace period of 10 to 50 ms.
// See journal/pause-priority.md.
func GrowDescriptorTable(openDescriptor uintptr) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	duplicate, err := unix.FcntlInt(openDescriptor, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptorCount))-1)
	if err != nil {
		return fmt.Errorf("grow the descriptor table: %w", err)
	}
	return unix.Close(duplicate)
}
