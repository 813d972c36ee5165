package replica

import (
	"slices"
	"time"
)

// A link is slow after slowReportCount position reports in a row have each taken
// slowRoundTrip. A report waits for no disk, so this measures the network path.
const (
	slowRoundTrip   = 100 * time.Millisecond
	slowReportCount = 20
)

// linkLatency times the position reports to one peer.
type linkLatency struct {
	sendTime  time.Duration
	lateCount int
}

func (l *linkLatency) recordReply(now time.Duration) {
	if l.lateCount++; now-l.sendTime < slowRoundTrip {
		l.lateCount = 0
	}
}

func (l *linkLatency) isSlow() bool { return l.lateCount >= slowReportCount }

// listSlowPeers returns none if most links are slow, because the cause is then on this node's side.
func (r *repairer) listSlowPeers() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.peers {
		if p.isConnected && p.latency.isSlow() {
			names = append(names, p.name)
		}
	}
	if 2*len(names) > len(r.peers) {
		return nil
	}
	slices.Sort(names)
	return slices.Compact(names)
}
