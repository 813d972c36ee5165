package transport

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// WithReno returns a copy of t whose dialed and accepted connections send with Reno, which any
// process may select. A BBR connection gets almost nothing of a link that a loss-based one fills,
// and its pacing costs CPU time. See journal/decisions/pacer.md.
func (t *Transport) WithReno() *Transport {
	changed := *t
	changed.usesReno = true
	return &changed
}

func selectReno(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
	return cmp.Or(controlErr, os.NewSyscallError("setsockopt", err))
}

// WithSocketControl returns a copy of t whose Dial also calls control, as net.Dialer.Control.
// The socket stays valid until the connection is closed.
func (t *Transport) WithSocketControl(control func(network, address string, socket syscall.RawConn) error) *Transport {
	controlled := *t
	controlled.dialer.Control = func(network, address string, socket syscall.RawConn) error {
		if previous := t.dialer.Control; previous != nil {
			if err := previous(network, address, socket); err != nil {
				return err
			}
		}
		return control(network, address, socket)
	}
	return &controlled
}
