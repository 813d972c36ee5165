package segments

import "time"

// helloDeferralRetention exceeds the interval of a node's heartbeats, at each of which a gateway defers its Hello again.
const helloDeferralRetention = 5 * time.Second

// firstHelloTimeout covers the indexing of a large fleet, and the move of a frozen controller's nodes to the others.
const firstHelloTimeout = 10 * time.Second

// endHelloWaits makes the segments of the stores that have not reported to this leader in time count as degraded.
func (m *Manager) endHelloWaits() {
	timeout := m.config.DeadAfter
	if !m.MayHaveDeferredHellos() {
		timeout = min(timeout, firstHelloTimeout)
	}
	m.stores.Scan(func(_ string, s *Store) bool {
		if s.isHelloAwaited && m.getTimeSince(s.absenceTime) >= timeout {
			s.isHelloAwaited = false
			m.queueGroupsOf(s)
		}
		return !m.HasFullQueue()
	})
}

// RecordDeferredHellos reports that a gateway has connected nodes of which the leader does not know yet.
func (m *Manager) RecordDeferredHellos() { m.helloDeferralTime = m.config.GetTime() }

// MayHaveDeferredHellos reports whether the absence of a node may be only the leader's backlog.
func (m *Manager) MayHaveDeferredHellos() bool {
	return m.config.GetTime().Sub(m.helloDeferralTime) < helloDeferralRetention
}

// maxQueuedGroupCount is where a step stops taking inputs, and where a health check leaves further stores to the next one.
const maxQueuedGroupCount = 4096

// HasFullQueue reports whether enough groups are queued for one step.
func (m *Manager) HasFullQueue() bool { return len(m.queuedGroups) >= maxQueuedGroupCount }
