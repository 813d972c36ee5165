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
	// In a large fleet the leader keeps few streams. They would add 100 KB each to the heap that its core fills,
	// and their nodes would all reconnect while its successor builds its indexes.
	maxLeaderNodeCount = 2000
	// With fewer followers than minFollowerCount, the loss of one would leave the others with too many streams.
	minFollowerCount = 3
)

// findOverloadedGateway returns the link that is furthest above its limit, and by how many nodes.
func findOverloadedGateway(links map[*gatewayLink]struct{}, leaderName string) (overloaded *gatewayLink, excessCount int) {
	nodeCount := 0
	for link := range links {
		nodeCount += len(link.nodes)
	}
	meanCount := nodeCount / max(len(links), 1)
	sparesLeader := meanCount > maxLeaderNodeCount && len(links) > minFollowerCount
	if sparesLeader {
		meanCount = (nodeCount - maxLeaderNodeCount) / (len(links) - 1)
	}
	for link := range links {
		limit := meanCount + max(meanCount/toleratedExcessDivisor, minToleratedExcess)
		if sparesLeader && link.controller == leaderName {
			limit = maxLeaderNodeCount
		}
		if len(link.nodes)-limit > excessCount {
			overloaded, excessCount = link, len(link.nodes)-limit
		}
	}
	return overloaded, excessCount
}

// balanceGateways ends streams of idle hosts on an overloaded gateway, and those hosts connect to another.
// A host may know only one controller, so each is moved once until a gateway joins. It needs the mutex.
func (l *Leader) balanceGateways() {
	fullest, excessCount := findOverloadedGateway(l.links, l.name)
	// During a backlog of Hellos the counts are incomplete, and a moved host would add to it.
	if fullest == nil || l.core.MayHaveDeferredHellos() {
		return
	}
	remainingCount := min(excessCount, maxMovedHostCount)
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
