package segments

import "time"

// helloDeferralRetention exceeds the interval of a node's heartbeats, at each of which a gateway defers its Hello again.
const helloDeferralRetention = 5 * time.Second

// NoteDeferredHellos reports that a gateway has connected nodes of which the leader does not know yet.
func (m *Manager) NoteDeferredHellos() { m.helloDeferralTime = m.config.GetTime() }

// MayHaveDeferredHellos reports whether the absence of a node may be only the leader's backlog.
func (m *Manager) MayHaveDeferredHellos() bool {
	return m.config.GetTime().Sub(m.helloDeferralTime) < helloDeferralRetention
}
