package etcd

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/platform/atomicfile"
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
		if err := saveKeyPair(m.config); err != nil {
			errorLimit.Do(func() { m.config.Logger.Error("etcd keeps its previous certificate", "error", err) })
		}
		cancel()
	}
}

// getKeyPairPath names the last valid certificate with its key. etcd reads them at each
// handshake with no fallback, so it must not see the files that an operator replaces.
func getKeyPairPath(config MemberConfig) string {
	return filepath.Join(config.DataDirectory, "etcd-peer.pem")
}

func saveKeyPair(config MemberConfig) error {
	contents, err := config.Credentials.EncodeKeyPair()
	if saved, _ := os.ReadFile(getKeyPairPath(config)); err != nil || bytes.Equal(saved, contents) {
		return err
	}
	return atomicfile.Replace(getKeyPairPath(config), atomicfile.WriteBytes(contents))
}
