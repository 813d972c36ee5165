package lifecycle

import (
	"context"
	"time"

	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
)

// forwardingTimeout bounds the time for which a source keeps its attachments for a
// destination that is silent, or cannot hold the disks.
const forwardingTimeout = 10 * time.Second

// startForwarding precedes the destruction of an instance that has released the VM. Its
// call keeps the volumes open, and does not delay the kill of the VMM.
func (i *Instance) startForwarding() {
	o := i.outgoing
	if o == nil || !i.isDropped() {
		return
	}
	i.addCall(&call{
		ctx: context.Background(), timeout: forwardingTimeout, work: o.ForwardCompletions,
		done: func(error) {}, // The destination's replays complete whatever was not forwarded.
	})
}

// AcceptCompletions implements migration.Incoming. It is called from work, and needs no
// call, because closed volumes ignore it.
func (i *Instance) AcceptCompletions(completions *handoff.Completions) {
	var volumes *volume.Set
	i.host.Scheduler.RunCallback(func() { volumes = i.volumes })
	if volumes != nil {
		volumes.AcceptCompletions(completions)
	}
}

// NotifyForwardingEnded implements migration.Incoming.
func (i *Instance) NotifyForwardingEnded(done func()) {
	if i.onForwardingEnded = done; i.isForwardingEnded {
		i.endForwarding()
	}
}

func (i *Instance) endForwarding() {
	if i.isForwardingEnded = true; i.onForwardingEnded != nil {
		i.onForwardingEnded()
		i.onForwardingEnded = nil
	}
}

func (i *Instance) handleHeld(forwardedCount uint64) {
	i.host.Machine.RecordForwardedCount(i, forwardedCount)
	i.host.Machine.HandleHeld(i)
	i.endForwarding()
}
