package leader

import (
	"time"

	"drainless/internal/controller/relay"
	"drainless/internal/rpc/pki"
)

// A node keeps its controller until its stream fails, so a restarted controller would have none.
const (
	balanceInterval = time.Second
	// maxMovedHostCount bounds the streams that one round ends.
	maxMovedHostCount = 100
	// A gateway may exceed the mean by the larger of minToleratedExcess and that share of the mean.
	toleratedExcessDivisor = 8
	minToleratedExcess     = 32
)

// balanceGateways ends streams of idle hosts on the fullest gateway, and those hosts connect to another.
// A host may know only one controller, so each is moved once until a gateway joins. It needs the mutex.
func (l *Leader) balanceGateways() {
	var fullest *gatewayLink
	for link := range l.links {
		if fullest == nil || len(link.nodes) > len(fullest.nodes) {
			fullest = link
		}
	}
	if fullest == nil {
		return
	}
	meanCount := len(l.sessions) / len(l.links)
	remainingCount := min(len(fullest.nodes)-meanCount-max(meanCount/toleratedExcessDivisor, minToleratedExcess), maxMovedHostCount)
	for gatewaySession, candidate := range fullest.nodes {
		if remainingCount <= 0 {
			return
		}
		if candidate.Role == pki.RoleHost && !l.movedHosts[candidate.Name] && l.core.IsHostIdle(candidate.Name) {
			l.movedHosts[candidate.Name] = true
			fullest.send(&relay.Envelope{Session: gatewaySession})
			remainingCount--
		}
	}
}
