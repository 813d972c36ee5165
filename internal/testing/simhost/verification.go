package simhost

import (
	"time"

	"drainless/internal/rpc/nodepb"
)

// RestartUnverified is a restart after a power cut. Each replica is unverified until it has caught up.
// While the node has a link, replicasPerSecond do so.
func (s *Store) RestartUnverified(replicasPerSecond int) {
	s.Kill()
	s.Start()
	keys := s.listKeys()
	for _, key := range keys {
		s.setUnverified(key, true)
	}
	var verifyNext func()
	verifyNext = func() {
		var reports []*nodepb.SegmentReport
		for ; s.link != nil && len(keys) > 0 && len(reports) < replicasPerSecond; keys = keys[1:] {
			if s.setUnverified(keys[0], false) {
				reports = append(reports, s.buildReport(keys[0]))
			}
		}
		if s.SendHeartbeat(reports...); len(keys) > 0 {
			s.world.Schedule(time.Second, verifyNext)
		}
	}
	s.world.Schedule(time.Second, verifyNext)
}

// setUnverified reports whether the node has the replica.
func (s *Store) setUnverified(key segmentKey, isUnverified bool) bool {
	r, exists := s.image.replicas[key]
	if r.isUnverified = isUnverified; exists {
		s.image.replicas[key] = r
	}
	return exists
}
