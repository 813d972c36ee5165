package link

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks, not in elapsed time, so a process that was
// itself suspended or starved does not blame its peers.
const (
	tickInterval = 400 * time.Millisecond
	// dialerSilenceTicks ends a connection that has owed a reply, and sent no byte, for 6 to
	// 6.4 s. No request waits for that, since a quorum needs only the other two nodes. A
	// shorter limit takes a node that is short of CPU time for an unreachable one.
	dialerSilenceTicks = 15
	// idlePingTicks separates the pings of an idle connection. It is just above the interval at which
	// a session repeats its fence, so a link with a session needs none. See journal/decisions/idle-links.md.
	idlePingTicks = 13
	// bulkIdlePingTicks applies to a bulk connection, whose primary connection finds a silent peer.
	bulkIdlePingTicks = 100
	// acceptorSilenceTicks only frees the connections of vanished peers. It is
	// long so that requests that the network delays still arrive.
	acceptorSilenceTicks = 300
)

var errSilent = errors.New("peer has sent nothing")

// liveness detects a silent peer. The dialer pings at each tick in which it waits for a reply
// and receives nothing. The acceptor answers pings and, because a ping may wait behind
// data, also sends an answer unasked while it is making progress or applying backpressure.
type liveness struct {
	isDialer, isBulk bool
	hasReceived      atomic.Bool
	hasSent          atomic.Bool
	isDelivering     atomic.Bool
	isPingDue        atomic.Bool
	// receiveTime is the clock.Now of the latest received byte, on the dialer's side.
	receiveTime atomic.Int64
	// unansweredCount is the number of messages sent minus those received, without pings.
	unansweredCount atomic.Int64

	// publishedSilentTicks is silentTicks for other goroutines.
	publishedSilentTicks atomic.Int64

	// These belong to the caller of recordTick.
	silentTicks, ticksSinceSend int
}

// recordTick reports whether to send a ping, or an error if the peer has been silent too long.
func (l *liveness) recordTick() (shouldPing bool, err error) {
	hasSent := l.hasSent.Swap(false)
	if l.ticksSinceSend++; hasSent {
		l.ticksSinceSend = 0
	}
	// While the reader is delivering, it cannot observe the peer.
	isActive := l.hasReceived.Swap(false) || l.isDelivering.Load()
	maxSilentTicks, isWaiting := acceptorSilenceTicks, true
	shouldPing = isActive && !hasSent
	if l.isDialer {
		isIdlePingDue := l.ticksSinceSend >= bulkIdlePingTicks || !l.isBulk && l.ticksSinceSend >= idlePingTicks
		isWaiting = isIdlePingDue || l.silentTicks > 0 || l.unansweredCount.Load() > 0 || hasSent
		maxSilentTicks, shouldPing = dialerSilenceTicks, isIdlePingDue || isWaiting && !isActive
	}
	if isActive || !isWaiting {
		l.silentTicks = 0
	} else if l.silentTicks++; l.silentTicks >= maxSilentTicks {
		return false, fmt.Errorf("%w for %s", errSilent, time.Duration(maxSilentTicks)*tickInterval)
	}
	l.publishedSilentTicks.Store(int64(l.silentTicks))
	return shouldPing, nil
}

// GetSilence returns an upper bound of the time since an accepted connection last carried data in both directions.
func (c *Conn) GetSilence() time.Duration {
	receiveSilence := time.Duration(c.liveness.publishedSilentTicks.Load()+2) * tickInterval
	return c.delivery.extendSilence(c.socket, receiveSilence)
}

func (c *Conn) requestPing() {
	c.liveness.isPingDue.Store(true)
	c.Wake()
}

// tickedConns has the running connections of the process. They share one timer, so
// an idle connection costs a few loads per tick and no goroutine switch.
var tickedConns = connSet{conns: map[*Conn]struct{}{}}

type connSet struct {
	mutex          sync.Mutex
	conns          map[*Conn]struct{}
	isTimerRunning bool
}

func (s *connSet) add(c *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.conns[c] = struct{}{}; !s.isTimerRunning {
		s.isTimerRunning = true
		time.AfterFunc(tickInterval, s.runTick)
	}
}

func (s *connSet) remove(c *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, c)
}

func (s *connSet) runTick() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.conns {
		if shouldPing, err := c.liveness.recordTick(); err != nil {
			_ = c.fail(err)
		} else if shouldPing {
			c.requestPing()
		}
	}
	if s.isTimerRunning = len(s.conns) > 0; s.isTimerRunning {
		time.AfterFunc(tickInterval, s.runTick)
	}
}
