package transport

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// LimitConnections returns a listener that leaves connections in the kernel's backlog while maxCount are open.
// Unlike those of netutil.LimitListener, its connections keep the methods that LimitHandshakes needs.
func LimitConnections(listener *net.TCPListener, maxCount int) net.Listener {
	l := &limitedListener{TCPListener: listener, slots: semaphore.NewWeighted(int64(maxCount))}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

type limitedListener struct {
	*net.TCPListener
	slots  *semaphore.Weighted
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *limitedListener) Accept() (net.Conn, error) {
	if l.slots.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	socket, err := l.AcceptTCP()
	if err != nil {
		l.slots.Release(1)
		return nil, err
	}
	return &limitedConn{socket, sync.OnceFunc(func() { l.slots.Release(1) })}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.TCPListener.Close()
}

type limitedConn struct {
	*net.TCPConn
	releaseSlot func()
}

func (c *limitedConn) Close() error {
	defer c.releaseSlot()
	return c.TCPConn.Close()
}
