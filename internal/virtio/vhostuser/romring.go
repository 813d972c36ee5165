package vhostuser

import (
	"slices"

	"drainless/internal/virtio/guestmem"
)

// The firmware of an x86 machine lies between these guest addresses.
const (
	firmwareStartAddress = 1<<32 - 16<<20
	firmwareEndAddress   = 1 << 32
)

// isUsedRingInROM reports whether QEMU aborts if it syncs the dirty log while r is started. It
// syncs each used ring that is in RAM or ROM, but its log ends with the memory table.
func (c *connection) isUsedRingInROM(r *ring) bool {
	// A used ring has 8 bytes per entry and 6 more, and so less than a page beyond those.
	endAddress := r.usedLogAddress + 8*uint64(r.userLayout.Size) + guestmem.PageBytes
	return r.usedLogAddress < firmwareEndAddress && endAddress > firmwareStartAddress &&
		(c.memory == nil || c.memory.GetEndAddress() < endAddress)
}

// publishRingInROM tells the device whether the front end takes such a ring for started.
func (c *connection) publishRingInROM() {
	c.device.SetRingInROM(slices.ContainsFunc(c.rings, func(r ring) bool { return r.isInROM }))
}
