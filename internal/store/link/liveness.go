package link

import (
	"fmt"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks, not in elapsed time, so a process that was
// itself suspended or starved does not blame its peers.
const (
	tickInterval = 400 * time.Millisecond
	// dialerSilenceTicks ends a connection 6 to 6.4 s after its last byte. No
	// request waits for that, since a quorum needs only the other two nodes. A
	// shorter limit takes a node that is short of CPU time for an unreachable one.
	dialerSilenceTicks = 15
	// acceptorSilenceTicks only frees the connections of vanished peers. It is
	// long so that requests that the network delays still arrive.
	acceptorSilenceTicks = 300
)

// tickOrigin aligns the ticks of all connections, so they wake the process once.
var tickOrigin = time.Now()

// liveness detects a silent peer. The dialer pings when a direction is idle.
// The acceptor answers pings and, because a ping may wait behind data, also
// sends an answer unasked while it is making progress or applying backpressure.
type liveness struct {
	isDialer     bool
	hasReceived  atomic.Bool
	hasSent      atomic.Bool
	isDelivering atomic.Bool
	isPingDue    atomic.Bool
	silentTicks  atomic.Int32
}

// recordTick reports whether to send a ping, or an error if the peer has been silent too long.
func (l *liveness) recordTick() (shouldPing bool, err error) {
	hasSent := l.hasSent.Swap(false)
	// While the reader is delivering, it cannot observe the peer.
	isActive := l.hasReceived.Swap(false) || l.isDelivering.Load()
	maxSilentTicks := int32(acceptorSilenceTicks)
	shouldPing = isActive && !hasSent
	if l.isDialer {
		maxSilentTicks, shouldPing = dialerSilenceTicks, !isActive || !hasSent
	}
	if isActive {
		l.silentTicks.Store(0)
	} else if l.silentTicks.Add(1) >= maxSilentTicks {
		return false, fmt.Errorf("peer has sent nothing for %s", time.Duration(maxSilentTicks)*tickInterval)
	}
	return shouldPing, nil
}

func (c *Conn) requestPing() {
	c.liveness.isPingDue.Store(true)
	c.Wake()
}

// scheduleTick runs the liveness ticks until the connection has ended.
func (c *Conn) scheduleTick() {
	time.AfterFunc(tickInterval-time.Since(tickOrigin)%tickInterval, func() {
		if c.ctx.Err() != nil {
			return
		}
		shouldPing, err := c.liveness.recordTick()
		if err != nil {
			_ = c.fail(err)
			return
		}
		if shouldPing {
			c.requestPing()
		}
		c.scheduleTick()
	})
}
