package etcd

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/platform/clock"
)

const maintenanceInterval = 500 * time.Millisecond

// RunMaintenance promotes learners, follows moved members, clears space alarms
// and renews etcd's copy of the credentials, until ctx ends.
func (m *Member) RunMaintenance(ctx context.Context) {
	errorLimit := rate.Sometimes{Interval: time.Minute}
	for clock.Sleep(ctx, maintenanceInterval) == nil {
		stepCtx, cancel := context.WithTimeout(ctx, loadTimeout)
		// Every member does this, because the learner and etcd's leader may be of a release that does not.
		_ = m.promoteLearners(stepCtx) // etcd refuses until the learner has caught up.
		m.followMovedMembers(stepCtx)
		if err := m.clearSpaceAlarms(stepCtx); err != nil {
			errorLimit.Do(func() { m.config.Logger.Error("etcd has reached its quota and refuses writes", "error", err) })
		}
		if err := savePeerCredentials(m.config); err != nil {
			errorLimit.Do(func() { m.config.Logger.Error("etcd keeps its previous certificate", "error", err) })
		}
		cancel()
	}
}
