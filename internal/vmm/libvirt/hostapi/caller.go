package hostapi

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// callerContext ends when the caller disconnects.
type callerContext struct {
	context.Context
	cancel  context.CancelFunc
	conn    net.Conn
	onReply func(isSent bool)
}

// AfterReply makes ServeConnection call onReply after the write of its reply. ctx is the context that it has passed to its handler.
// If isSent is false, the caller never gets the reply.
func AfterReply(ctx context.Context, onReply func(isSent bool)) {
	ctx.(*callerContext).onReply = onReply
}

// Err asks the kernel. After a freeze of the agent, a handler can run before any timer and before the reader of conn.
func (c *callerContext) Err() error {
	if hasPeerClosed(c.conn) {
		c.cancel()
	}
	return c.Context.Err()
}

// hasPeerClosed returns false if that is unknown.
func hasPeerClosed(conn net.Conn) (isClosed bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = rawConn.Control(func(descriptor uintptr) { // It fails only after Close, which ends the reader.
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0) // A signal interrupts it only if it has no event.
		isClosed = events[0].Revents&unix.POLLRDHUP != 0
	})
	return isClosed
}
