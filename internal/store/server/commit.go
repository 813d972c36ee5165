package server

import (
	"context"
	"time"

	"drainless/internal/platform/clock"
)

// confirmInterval bounds the time for which only one copy of the superblock confirms
// the last commit. It is also the period at which a full disk is retried.
const confirmInterval = time.Second

const (
	// maxDelayRatio is the delay after a step of maintenance, as a multiple
	// of the step's duration, while the engine has its full slack.
	maxDelayRatio = 3
	// A step under minPacedStep did not wait for the disk.
	minPacedStep = 100 * time.Microsecond
	maxStepDelay = 20 * time.Millisecond
	// idleStepDelay follows steps that found no work, so that a small commit does not cost a step and its wake-up.
	idleStepDelay = 5 * time.Millisecond
)

// runCommits is the group commit: whatever arrives during one commit forms the
// next, so a lone write waits for no timer and a busy node syncs rarely.
func (d *daemon) runCommits(ctx context.Context) error {
	var writeBytes int
	var sealTime, syncTime time.Duration
	onSealed := func(sealedBytes int) {
		d.writes.notifyCapacity()
		writeBytes, sealTime = sealedBytes, clock.Now()
	}
	onSynced := func() { syncTime = clock.Now() }
	for {
		writeBytes = 0
		d.repairGate.startCommit()
		d.health.commit.start()
		position, err := d.engine.CommitAndNotify(onSealed, onSynced)
		d.health.commit.stop()
		if err != nil {
			return err
		}
		d.commitSizer.recordCommit(writeBytes, syncTime-sealTime, clock.Now()-syncTime)
		d.maintenanceSignal.raise()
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
	var wasIdle bool
	for {
		var hasProgressed bool
		var err error
		var stepDuration time.Duration
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			err = d.engine.Confirm()
			hasProgressed = true
		case <-d.maintenanceSignal:
			startTime := clock.Now()
			d.health.maintenance.start()
			hasProgressed, err = d.engine.Maintain()
			d.health.maintenance.stop()
			stepDuration = clock.Now() - startTime
		}
		d.writes.notifyCapacity()
		d.repairGate.changed.notifyAll()
		if err != nil && time.Since(lastErrorTime) > confirmInterval {
			d.logger.Error("log maintenance failed", "error", err)
			lastErrorTime = time.Now()
			d.commitSignal.raise()
		}
		if hasProgressed {
			d.commitSignal.raise()
			d.maintenanceSignal.raise()
			d.paceMaintenance(stepDuration)
		} else if wasIdle && d.engine.GetHeadroomRatio() == 1 {
			time.Sleep(idleStepDelay)
		}
		wasIdle = !hasProgressed
	}
}

// paceMaintenance leaves the disk to commits after a step. A busy disk makes steps
// slower and so delays longer, until the engine's slack is used up. See
// journal/decisions/disk-path.md.
func (d *daemon) paceMaintenance(stepDuration time.Duration) {
	if stepDuration >= minPacedStep {
		time.Sleep(time.Duration(float64(min(maxDelayRatio*stepDuration, maxStepDelay)) * d.engine.GetHeadroomRatio()))
	}
}
