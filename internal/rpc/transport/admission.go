package transport

import (
	"net"
	"sync"
	"time"
)

const (
	maxHandshakeCount = 128
	// admissionTimeout is how long a slow or silent peer counts against maxHandshakeCount.
	admissionTimeout = 500 * time.Millisecond
)

// LimitHandshakes returns a listener for NewServer that leaves connections in the kernel's
// backlog while maxHandshakeCount are in their handshake. Thousands at once would share the
// CPU until all had timed out, and starve the established streams: see journal/fleet-scale.md.
func LimitHandshakes(listener net.Listener) net.Listener {
	return &admittingListener{Listener: listener, permits: make(chan struct{}, maxHandshakeCount)}
}

type admittingListener struct {
	net.Listener
	permits chan struct{}
}

// admittedConn holds a permit until release.
type admittedConn struct {
	net.Conn
	release func()
}

func (l *admittingListener) Accept() (net.Conn, error) {
	l.permits <- struct{}{}
	release := sync.OnceFunc(func() { <-l.permits })
	socket, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	time.AfterFunc(admissionTimeout, release)
	return &admittedConn{Conn: socket, release: release}, nil
}
