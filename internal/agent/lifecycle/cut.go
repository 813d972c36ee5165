package lifecycle

import (
	"errors"
	"fmt"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

const (
	cutTimeout = 10 * time.Second
	// The interval between two checks of a cut doubles from minCutPollInterval to maxCutPollInterval.
	minCutPollInterval, maxCutPollInterval = time.Millisecond, 50 * time.Millisecond
)

// cutDisks is no call, so a migration never waits for it: the stop of the devices interrupts an unconfirmed cut.
func (i *Instance) cutDisks(command *nodepb.CutDisks, done func(error)) {
	if i.state != stateOpen || i.volumes == nil {
		done(errors.New("the VM is starting or stopping"))
		return
	}
	pending, err := i.volumes.CutDisks(vdisk.SnapshotID(command.CutId), command.DiskIds)
	if err != nil {
		done(err)
		return
	}
	i.pollCut(pending, i.host.Scheduler.Now().Add(cutTimeout), minCutPollInterval, done)
}

func (i *Instance) pollCut(pending *client.PendingCut, deadline time.Time, interval time.Duration, done func(error)) {
	i.host.Scheduler.Schedule(interval, func() {
		switch isReady, err := pending.CheckProgress(); {
		case isReady || err != nil:
			done(err)
		case i.host.Scheduler.Now().After(deadline):
			done(fmt.Errorf("no store quorum has confirmed the cut within %s", cutTimeout))
		default:
			i.pollCut(pending, deadline, min(2*interval, maxCutPollInterval), done)
		}
	})
}
