package transport

import (
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

const (
	maxHandshakeCount = 128
	// admissionTimeout is how long an unfinished handshake can keep a later one waiting.
	admissionTimeout = 500 * time.Millisecond
	// A TLS record begins with a header whose last two bytes are its length.
	recordHeaderBytes, maxPeekedBytes = 5, 2048
)

// LimitHandshakes returns a listener for NewServer that leaves connections in the kernel's
// backlog while maxHandshakeCount handshakes are computing. Thousands at once would share the
// CPU until all had timed out, and starve the established streams: see journal/measurements/fleet-scale.md.
// A connection counts from its first record until its handshake waits for the peer. The listener
// keeps the latest maxPendingCount that have sent no record, and as many unfinished handshakes.
func LimitHandshakes(listener net.Listener) net.Listener {
	return newAdmittingListener(listener, admissionTimeout)
}

func newAdmittingListener(listener net.Listener, timeout time.Duration) *admittingListener {
	l := &admittingListener{Listener: listener, timeout: timeout, permits: make(chan struct{}, maxHandshakeCount), admitted: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptSockets()
	return l
}

type admittingListener struct {
	net.Listener
	timeout  time.Duration
	permits  chan struct{}
	admitted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc

	mutex sync.Mutex
	// silent has each net.Conn whose first record is incomplete, oldest first.
	silent list.List
	// handshakes has each *admittedConn until its endHandshake, oldest first.
	handshakes list.List
}

// admittedConn holds a permit until releasePermit or endHandshake.
type admittedConn struct {
	net.Conn
	startTime                   time.Time
	releasePermit, endHandshake func()
	// acquirePermit, unless nil, regains the permit after each read of the handshake.
	acquirePermit func() error
}

func (l *admittingListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.admitted:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *admittingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *admittingListener) acceptSockets() {
	defer l.cancel()
	for l.ctx.Err() == nil {
		socket, err := l.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			_ = clock.Sleep(l.ctx, acceptRetryDelay)
		case peekFirstRecord(socket, false):
			l.admitSocket(socket)
		default:
			l.addSilentSocket(socket)
		}
	}
}

func (l *admittingListener) admitSocket(socket net.Conn) {
	select {
	case l.permits <- struct{}{}:
	case <-l.ctx.Done():
		socket.Close()
		return
	}
	conn := &admittedConn{Conn: socket, releasePermit: sync.OnceFunc(func() { <-l.permits })}
	for !l.addHandshake(conn) {
		time.Sleep(acceptRetryDelay)
	}
	time.AfterFunc(l.timeout, conn.releasePermit)
	select {
	case l.admitted <- conn:
	case <-l.ctx.Done():
		socket.Close()
	}
}

// addHandshake returns false if there are maxPendingCount, and none has had l.timeout.
func (l *admittingListener) addHandshake(conn *admittedConn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if oldest := l.handshakes.Front(); l.handshakes.Len() == maxPendingCount {
		if time.Since(oldest.Value.(*admittedConn).startTime) < l.timeout {
			return false
		}
		l.handshakes.Remove(oldest).(*admittedConn).Close()
	}
	element := l.handshakes.PushBack(conn)
	conn.startTime, conn.endHandshake = time.Now(), func() {
		conn.releasePermit()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.handshakes.Remove(element)
	}
	return true
}

func (l *admittingListener) addSilentSocket(socket net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.silent.Len() == maxPendingCount {
		l.silent.Remove(l.silent.Front()).(net.Conn).Close()
	}
	element := l.silent.PushBack(socket)
	go func() {
		defer context.AfterFunc(l.ctx, func() { socket.Close() })()
		isReady := socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) == nil && peekFirstRecord(socket, true)
		l.mutex.Lock()
		l.silent.Remove(element)
		l.mutex.Unlock()
		if isReady && socket.SetReadDeadline(time.Time{}) == nil {
			l.admitSocket(socket)
		} else {
			socket.Close()
		}
	}()
}

// peekFirstRecord reports whether the handshake can read its first record, or an error, at once.
func peekFirstRecord(socket net.Conn, shouldWait bool) (isReady bool) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Read(func(descriptor uintptr) bool {
		var peeked [maxPeekedBytes]byte
		length, _, err := unix.Recvfrom(int(descriptor), peeked[:], unix.MSG_PEEK)
		recordBytes := recordHeaderBytes + int(binary.BigEndian.Uint16(peeked[recordHeaderBytes-2:]))
		isReady = !errors.Is(err, unix.EAGAIN) && (length <= 0 || length >= min(recordBytes, maxPeekedBytes))
		return isReady || !shouldWait
	})
	return isReady && err == nil
}
