package link

import (
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/transport"
)

// deliveryTracker finds when the peer's kernel last received data. The first message after a cut
// of the opposite direction still arrives, so a received byte does not prove that the link works.
type deliveryTracker struct {
	mutex sync.Mutex
	// deliveryTime is a clock.Now at or after which data has reached the peer.
	deliveryTime time.Duration
	// acknowledgedBytes is the socket's count at sampleTime.
	acknowledgedBytes uint64
	sampleTime        time.Duration
	// isStalled is set if that sample had undelivered data, and no acknowledgement since the previous one.
	isStalled bool
}

// extendSilence returns receiveSilence, or the time since the last proven delivery if that is longer.
func (d *deliveryTracker) extendSilence(socket transport.Conn, receiveSilence time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := clock.Now()
	// An idle connection thus costs one system call for each message that it receives.
	if now-d.deliveryTime <= receiveSilence {
		return receiveSilence
	}
	info, err := socket.ReadTCPInfo()
	if err != nil {
		return now - d.deliveryTime // The connection has ended.
	}
	// Data that the node's own firewall or routes refuse stays unsent, although each attempt renews Last_data_sent.
	hasUndeliveredData := info.Unacked > 0 || info.Notsent_bytes > 0
	d.isStalled = hasUndeliveredData && info.Bytes_acked == d.acknowledgedBytes
	if !hasUndeliveredData {
		d.deliveryTime = now - time.Duration(info.Last_data_sent)*time.Millisecond
	} else if info.Bytes_acked > d.acknowledgedBytes {
		d.deliveryTime = max(d.deliveryTime, d.sampleTime)
	}
	d.acknowledgedBytes, d.sampleTime = info.Bytes_acked, now
	return max(receiveSilence, now-d.deliveryTime)
}

// IsDeliveryStalled reports whether the latest GetSilence has found that the peer acknowledges nothing.
func (c *Conn) IsDeliveryStalled() bool {
	c.delivery.mutex.Lock()
	defer c.delivery.mutex.Unlock()
	return c.delivery.isStalled
}
