// Package tcpproxy forwards TCP connections on loopback, so that a test can delay or break them.
package tcpproxy

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Proxy forwards each connection to its target. It is safe for concurrent use.
type Proxy struct {
	// Address is where it listens.
	Address string

	mutex       sync.Mutex
	target      string
	connections []*Connection
}

// Connection is one client's connection.
type Connection struct {
	client, server net.Conn
	// requestGate is held while the client's bytes are delayed.
	requestGate sync.Mutex
}

// Start returns a Proxy that has no target, and that listens until the test ends.
func Start(t testing.TB) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &Proxy{Address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.forwardConnection(client)
		}
	}()
	return p
}

// SetTarget applies to new connections. With an empty address they are closed.
func (p *Proxy) SetTarget(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = address
}

// ListConnections returns every connection that was forwarded, oldest first.
func (p *Proxy) ListConnections() []*Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.connections)
}

func (p *Proxy) forwardConnection(client net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		client.Close()
		return
	}
	c := &Connection{client: client, server: server}
	p.connections = append(p.connections, c)
	// Either copy ends only when a side has closed.
	go func() {
		defer server.Close()
		_, _ = io.Copy(requestWriter{c}, client)
	}()
	go func() {
		defer client.Close()
		_, _ = io.Copy(client, server)
		_, _ = io.Copy(io.Discard, server)
	}()
}

type requestWriter struct{ *Connection }

func (w requestWriter) Write(data []byte) (int, error) {
	w.requestGate.Lock()
	defer w.requestGate.Unlock()
	return w.server.Write(data)
}

// DelayRequests withholds what the client sends, and its close, until release.
func (c *Connection) DelayRequests() (release func()) {
	c.requestGate.Lock()
	return sync.OnceFunc(c.requestGate.Unlock)
}

// DisconnectClient makes the client see the end of the connection. What it has sent is still delivered.
func (c *Connection) DisconnectClient() {
	_ = c.client.(*net.TCPConn).CloseWrite() // It fails if the connection has ended already.
}
