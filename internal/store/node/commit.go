package node

import (
	"context"
	"time"
)

// confirmInterval bounds the time for which the last commit depends on its parity
// page alone. It is also the period at which a full disk is retried.
const confirmInterval = time.Second

// runCommits is the group commit: whatever arrives during one commit forms the
// next, so a lone write waits for no timer and a busy node syncs rarely.
func (d *daemon) runCommits(ctx context.Context) error {
	for {
		position, err := d.engine.Commit()
		if err != nil {
			return err
		}
		d.maintenanceSignal.raise()
		d.progress.notifyAll()
		d.replicas.NotifyDurable(position)
		select {
		case <-ctx.Done():
			return nil
		case <-d.commitSignal:
		}
	}
}

// runMaintenance drives checkpoints and compaction. A fatal error of the engine
// ends the daemon through runCommits.
func (d *daemon) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(confirmInterval)
	defer ticker.Stop()
	var lastErrorTime time.Time
	for {
		var hasProgressed bool
		var err error
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			err = d.engine.Confirm()
			hasProgressed = true
		case <-d.maintenanceSignal:
			hasProgressed, err = d.engine.Maintain()
		}
		d.progress.notifyAll()
		if err != nil && time.Since(lastErrorTime) > confirmInterval {
			d.logger.Error("log maintenance failed", "error", err)
			lastErrorTime = time.Now()
			d.commitSignal.raise()
		}
		if hasProgressed {
			d.commitSignal.raise()
			d.maintenanceSignal.raise()
		}
	}
}
