package blk

import (
	"context"
	"net"

	"drainless/internal/virtio/guestmem"
)

// FrontEndGuard has the decisions of a VMM's driver that the back end obeys. Each function may block.
type FrontEndGuard struct {
	// AdmitConnection precedes the first read of a new connection. After false, the back end only closes its descriptor.
	AdmitConnection func(socket *net.UnixConn) bool
	// WaitForStart precedes the replies to a start of the device.
	WaitForStart func(ctx context.Context) error
	// PrepareStart precedes the first request of each start, and may be nil.
	PrepareStart func(memory *guestmem.Memory)
	// FinishStop precedes the reply to each stop by the front end, and may be nil.
	FinishStop func(memory *guestmem.Memory)
	// WaitForResume is that of StartConfig.
	WaitForResume func(ctx context.Context) error
}

// SetFrontEndGuard replaces a guard that admits everything.
func (d *Device) SetFrontEndGuard(guard FrontEndGuard) { d.guard.Store(&guard) }

// HasFrontEndGuard reports whether SetFrontEndGuard was called.
func (d *Device) HasFrontEndGuard() bool { return d.guard.Load() != nil }

// AdmitConnection calls that of the guard.
func (d *Device) AdmitConnection(socket *net.UnixConn) bool {
	guard := d.guard.Load()
	return guard == nil || guard.AdmitConnection(socket)
}

// WaitForStart calls that of the guard.
func (d *Device) WaitForStart(ctx context.Context) error {
	if guard := d.guard.Load(); guard != nil {
		return guard.WaitForStart(ctx)
	}
	return nil
}

// PrepareStart calls that of the guard.
func (d *Device) PrepareStart(memory *guestmem.Memory) {
	if guard := d.guard.Load(); guard != nil && guard.PrepareStart != nil {
		guard.PrepareStart(memory)
	}
}

// FinishStop calls that of the guard.
func (d *Device) FinishStop(memory *guestmem.Memory) {
	if guard := d.guard.Load(); guard != nil && guard.FinishStop != nil {
		guard.FinishStop(memory)
	}
}

// WaitForResume calls that of the guard.
func (d *Device) WaitForResume(ctx context.Context) error {
	if guard := d.guard.Load(); guard != nil {
		return guard.WaitForResume(ctx)
	}
	return nil
}
