// Package tcpproxy forwards TCP connections on loopback, so that a test can delay or break them.
package tcpproxy

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxDelayedChunkCount is how many reads of a client are buffered before it is blocked.
const maxDelayedChunkCount = 4096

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
	isAbandoned atomic.Bool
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
	requests := make(chan []byte, maxDelayedChunkCount)
	go c.readRequests(requests)
	go c.writeRequests(requests)
	go func() {
		defer c.Close()
		// Either copy fails only when a side has closed.
		_, _ = io.Copy(client, server)
		_, _ = io.Copy(io.Discard, server)
	}()
}

func (c *Connection) readRequests(requests chan<- []byte) {
	defer close(requests)
	buffer := make([]byte, 32<<10)
	for count, err := c.client.Read(buffer); err == nil; count, err = c.client.Read(buffer) {
		requests <- slices.Clone(buffer[:count])
	}
}

func (c *Connection) writeRequests(requests <-chan []byte) {
	for chunk := range requests {
		c.requestGate.Lock()
		_, _ = c.server.Write(chunk) // If the server has closed, the client is closed too.
		c.requestGate.Unlock()
	}
	if !c.isAbandoned.Load() {
		c.server.Close()
	}
}

// DelayRequests withholds what the client sends until release.
func (c *Connection) DelayRequests() (release func()) {
	c.requestGate.Lock()
	return sync.OnceFunc(c.requestGate.Unlock)
}

// Abandon closes the client's side. The server gets what the client has sent, and then only silence.
func (c *Connection) Abandon() {
	c.isAbandoned.Store(true)
	c.client.Close()
}

// Close closes both sides.
func (c *Connection) Close() {
	c.client.Close()
	c.server.Close()
}
