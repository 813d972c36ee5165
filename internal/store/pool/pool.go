// Package pool runs a host's store client on real connections and a real timer.
package pool

import (
	"log/slog"
	"math"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/link"
)

// Config has the dependencies of a Pool.
type Config struct {
	Transport *transport.Transport
	Verifier  vdisk.Verifier
	// Logger may be nil.
	Logger *slog.Logger
}

// Pool has the attachments of one host, which share one link per store
// node. It is safe for concurrent use.
type Pool struct {
	client *client.Client
	dialer *link.Dialer
	timer  *time.Timer
}

// New returns a Pool. It connects to a store node when an attachment needs it.
func New(config Config) *Pool {
	p := &Pool{dialer: link.NewDialer(config.Transport, config.Logger)}
	p.timer = time.AfterFunc(math.MaxInt64, func() { p.client.Tick() })
	p.client = client.New(client.Environment{
		Verifier:     config.Verifier,
		Dial:         p.dialer.Dial,
		Now:          clock.Now,
		ScheduleTick: func(deadline time.Duration) { p.timer.Reset(deadline - clock.Now()) },
	})
	return p
}

// Attach is client.Client.Attach.
func (p *Pool) Attach(config client.Config) (*client.Attachment, error) {
	return p.client.Attach(config)
}

// OpenSnapshot is client.Client.OpenSnapshot.
func (p *Pool) OpenSnapshot(grant []byte, segments [][]byte, complete vdisk.Completer) (*client.SnapshotReader, error) {
	return p.client.OpenSnapshot(grant, segments, complete)
}

// ProbeSegments is client.Client.ProbeSegments.
func (p *Pool) ProbeSegments(tokens [][]byte, done func(error)) error {
	return p.client.ProbeSegments(tokens, done)
}

// GetForwardedCount is client.Client.GetForwardedCount.
func (p *Pool) GetForwardedCount() uint64 { return p.client.GetForwardedCount() }

// Close closes every attachment and connection. It must not be called from a
// callback of an attachment.
func (p *Pool) Close() {
	p.client.Close()
	p.dialer.Close()
	p.timer.Stop()
}
