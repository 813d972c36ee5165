package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
)

// maxRecordBytes is the plaintext limit of one TLS record.
const maxRecordBytes = 16 << 10

// secureConn is a TLS connection that moves many records per system call.
type secureConn struct {
	// Conn is the TCP socket. Close, addresses and deadlines go straight to it,
	// so no close_notify alert is sent: writing one can block, and framing
	// already detects a truncated stream.
	net.Conn
	socket *batchingSocket
	tls    *tls.Conn
	peer   pki.Identity
	// stopWatching is set by Transport.watchPeer.
	stopWatching func()

	readMutex  sync.Mutex
	writeMutex sync.Mutex
}

func newSecureConn(ctx context.Context, tcp net.Conn, newSide func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*secureConn, error) {
	var onReadWait func()
	var onReadEnd func() error
	if admitted, isAdmitted := tcp.(*admittedConn); isAdmitted {
		defer admitted.endHandshake()
		tcp, onReadWait, onReadEnd = admitted.Conn, admitted.releasePermit, admitted.acquirePermit
	}
	socket, err := newBatchingSocket(tcp)
	if err != nil {
		return nil, err
	}
	socket.onReadWait, socket.onReadEnd = onReadWait, onReadEnd
	conn := &secureConn{Conn: tcp, socket: socket, tls: newSide(socket, config)}
	if err := conn.tls.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	socket.onReadWait, socket.onReadEnd = nil, nil
	conn.peer, err = pki.ParseIdentity(conn.tls.ConnectionState().PeerCertificates[0])
	return conn, err
}

func (c *secureConn) Peer() pki.Identity { return c.peer }

func (c *secureConn) PeerCertificate() pki.CertificateID {
	state := c.tls.ConnectionState()
	return pki.GetCertificateID(state.PeerCertificates[0], state.VerifiedChains...)
}

func (c *secureConn) NegotiatedProtocol() string { return c.tls.ConnectionState().NegotiatedProtocol }

func (c *secureConn) ReadTCPInfo() (info *unix.TCPInfo, err error) {
	controlErr := c.socket.raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, cmp.Or(controlErr, err)
}

// Read waits for one record, and then adds the records that have already left the kernel.
func (c *secureConn) Read(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	return c.readRecords(destination)
}

func (c *secureConn) TryRead(destination []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.socket.mustNotWait = true
	count, err := c.readRecords(destination)
	if c.socket.mustNotWait = false; errors.Is(err, errBufferEmpty) {
		err = nil
	}
	return count, err
}

func (c *secureConn) readRecords(destination []byte) (int, error) {
	total, err := c.tls.Read(destination)
	if err != nil {
		return total, err
	}
	c.socket.isBufferOnly = true
	// crypto/tls keeps any error but errBufferEmpty, and returns it to the next Read.
	for err == nil && total < len(destination) {
		var count int
		count, err = c.tls.Read(destination[total:])
		total += count
	}
	c.socket.isBufferOnly = false
	return total, nil
}

func (c *secureConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(data) <= maxRecordBytes {
		return c.tls.Write(data)
	}
	c.socket.beginBatch(len(data))
	_, err := c.tls.Write(data)
	if err := cmp.Or(err, c.socket.endBatch()); err != nil {
		return 0, err
	}
	return len(data), nil
}
