package transport

import "syscall"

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
