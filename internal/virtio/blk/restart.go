package blk

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// RestartWithRecovery replaces the session of a running device with one that recovers, and replays the log
// in it. Each replayed write then settles by itself, and frees the space of its previous data. The front end
// notices nothing. It does nothing to a stopped device, and after an error the previous session continues.
func (d *Device) RestartWithRecovery() error {
	d.restartMutex.Lock()
	previous := d.current.Load()
	if previous == nil {
		d.restartMutex.Unlock()
		return nil
	}
	r := &run{device: d, interrupt: previous.interrupt, schedule: previous.schedule}
	var err error
	if r.session, err = d.config.Storage.Start(vdisk.StartRecovery, r.finishOperations); err != nil {
		d.restartMutex.Unlock()
		return fmt.Errorf("start of the recovering session: %w", err)
	}
	d.mutex.Lock()
	d.restartMutex.Unlock()
	if d.current.Load() != previous { // The device has failed meanwhile.
		d.unlock()
		r.session.Stop()
		return nil
	}
	d.stopRun()
	for _, q := range previous.queues {
		r.queues = append(r.queues, &queue{index: q.index, ring: q.ring, log: q.log})
	}
	r.pendingCount, r.replayCount = previous.pendingCount, previous.pendingCount
	d.current.Store(r)
	d.unlock()
	r.scheduleScan()
	return nil
}
