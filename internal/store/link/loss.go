package link

import (
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/store/wire"
)

// lossDetector tells a connection that waits for a TCP retransmission from a node that is slow.
// Only in the first case does the link's other connection answer a later ping earlier.
// See journal/decisions/lost-packets.md.
type lossDetector struct {
	mutex sync.Mutex
	// connections has the primary and the bulk connection, or is zero while the link is not split.
	connections [2]probedConn
}

type probedConn struct {
	*Conn
	// probeTime is that of the first ping since the connection last received anything.
	probeTime time.Duration
	// nextProbeTime is the earliest time of another ping in that silence.
	nextProbeTime time.Duration
}

func (d *lossDetector) setConnections(primary, bulk *Conn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.connections = [2]probedConn{{Conn: primary}, {Conn: bulk}}
}

// ProbeLoss implements wire.SplitLink.
func (l *outgoingLink) ProbeLoss(isBulk bool) (isBlocked bool) {
	return l.loss.probeLoss(isBulk, clock.Now())
}

func (d *lossDetector) probeLoss(isBulk bool, now time.Duration) (isBlocked bool) {
	const minSilence = wire.LossProbeInterval / 2
	d.mutex.Lock()
	defer d.mutex.Unlock()
	suspect, other := &d.connections[0], &d.connections[1]
	if isBulk {
		suspect, other = other, suspect
	}
	if suspect.Conn == nil || now-suspect.getReceiveTime() < minSilence {
		return false
	}
	// The ping also puts a segment behind the lost one, which usually makes TCP retransmit that.
	if suspect.sendProbe(now); now-suspect.probeTime < minSilence {
		return false
	}
	if other.getReceiveTime() >= suspect.probeTime+minSilence {
		return true
	}
	other.sendProbe(now)
	return false
}

// sendProbe doubles the interval between the pings of one silence, so they add little to an overloaded node.
func (c *probedConn) sendProbe(now time.Duration) {
	if c.probeTime <= c.getReceiveTime() {
		c.probeTime = now
	} else if now < c.nextProbeTime {
		return
	}
	c.nextProbeTime = now + max(now-c.probeTime, wire.LossProbeInterval*3/2)
	c.requestPing()
}

func (c *Conn) getReceiveTime() time.Duration { return time.Duration(c.liveness.receiveTime.Load()) }
