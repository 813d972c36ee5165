package blk

import (
	"context"
	"net"
)

// FrontEndGuard has the decisions of a VMM's driver that the back end obeys. Each function may block.
type FrontEndGuard struct {
	// AdmitConnection precedes the first read of a new connection. After false, the back end only closes its descriptor.
	AdmitConnection func(socket *net.UnixConn) bool
	// WaitForStart precedes the replies to a start of the device.
	WaitForStart func(ctx context.Context) error
	// WaitForResume is that of StartConfig.
	WaitForResume func(ctx context.Context) error
}

// SetFrontEndGuard replaces a guard that admits everything.
func (d *Device) SetFrontEndGuard(guard FrontEndGuard) { d.guard.Store(&guard) }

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

// WaitForResume calls that of the guard.
func (d *Device) WaitForResume(ctx context.Context) error {
	if guard := d.guard.Load(); guard != nil {
		return guard.WaitForResume(ctx)
	}
	return nil
}
