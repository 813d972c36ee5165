package lifecycle

import (
	"cmp"
	"context"
	"errors"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/migration"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

// RegisterGrant implements handoff.Copy. A registration's messages are small, so it
// also proves that the path to the store carries a guest's requests.
func (i *Instance) RegisterGrant(done func(knownHosts []string, err error)) {
	volumes := i.volumes
	volumes.ProbeQuorum(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		volumes.RegisterGrant(func(knownHosts []string, err error) {
			i.isRegistered = err == nil
			done(knownHosts, err)
		})
	})
}

// NotifyReplayed implements handoff.Copy.
func (i *Instance) NotifyReplayed(done func()) { i.volumes.NotifyReplayed(done) }

// QueryFence implements handoff.Copy.
func (i *Instance) QueryFence(done func(grantNumber uint32)) {
	i.useVolumes(func() { i.volumes.QueryFence(done) })
}

// NotifyLaunched implements migration.Incoming.
func (i *Instance) NotifyLaunched(work func() error) {
	i.addCall(&call{needsGuest: true, work: func(context.Context) error { return work() }, done: func(error) {}})
}

// LoadChunk implements migration.Incoming. It is called from work.
func (i *Instance) LoadChunk(chunk []byte) error {
	var guest vmm.Instance
	i.host.Scheduler.RunCallback(func() {
		if i.runningCallCount++; i.state == stateOpen {
			guest = i.guest
		}
	})
	err := errors.New("memory has arrived for a VMM that is not running")
	if guest != nil {
		err = markIncompatible(handoff.SideDestination, guest.LoadChunk(chunk))
	}
	i.host.Scheduler.RunCallback(i.finishCall)
	return err
}

// AcknowledgeChunks implements migration.Incoming.
func (i *Instance) AcknowledgeChunks() (report []byte, err error) {
	if i.state != stateOpen || i.guest == nil {
		return nil, nil
	}
	if i.isRegistered {
		err = i.volumes.CheckQuorum()
	}
	return i.guest.GetLoadReport(), err
}

// ConfirmQuorum implements migration.Incoming. It is called from work. It also waits for a
// VMM whose freeze would otherwise show only after the release.
func (i *Instance) ConfirmQuorum() <-chan error {
	result := make(chan error, 1)
	i.host.Scheduler.RunCallback(func() {
		if i.state != stateOpen || !i.isRegistered || i.hasReceivedState {
			result <- nil
			return
		}
		needsStatus := i.host.Driver.GetCapabilities(i.assignment.Spec).LoadsWithoutProcess
		i.volumes.ConfirmQuorum(func(err error) {
			if err != nil || !needsStatus {
				result <- err
				return
			}
			i.requestStatus(func() bool { return true }, func(_ *apiv1.GuestStatus, err error) { result <- err })
		})
	})
	return result
}

// LoadState implements handoff.Copy.
func (i *Instance) LoadState(disks []*handoff.DiskState, done func(error)) {
	i.hasReceivedState = true
	if len(disks) > 0 && disks[0].Timing != nil {
		i.measuredAttemptID = i.assignment.GetAttemptId()
	}
	i.addCall(&call{timeout: handoff.VMMTimeout, needsGuest: true, isInPause: true, done: done, work: func(ctx context.Context) error {
		if err := i.volumes.ImportState(disks); err != nil {
			return &handoff.AttemptError{Side: handoff.SideDestination, IsPermanent: true, Err: err}
		}
		return markIncompatible(handoff.SideDestination, i.guest.FinishIncoming(ctx))
	}})
}

// outgoing is an attempt of which the instance is the source. It implements handoff.Transfer.
type outgoing struct {
	*migration.Transfer
	instance *Instance
	// isMigrating is true while the transfer may pause or read the guest.
	isMigrating, isStopped bool
}

// StartTransfer implements handoff.Copy. It refuses a VMM that cannot migrate with
// the options or does not answer, before the destination hears of the attempt.
func (i *Instance) StartTransfer(command *nodepb.StartAttempt) handoff.Transfer {
	host := i.host
	i.SampleDisks(i.sampler.isHostMigrating) // The baseline includes the latest requests.
	o := &outgoing{instance: i, Transfer: migration.NewTransfer(i.ctx, migration.TransferConfig{
		Command: command, MaxPause: host.Config.GetMaxPause(command.Options),
		Machine: host.Machine, Scheduler: host.Scheduler, Dial: host.Dial, OnPause: i.RaisePriority,
		DiskBaseline: i.sampler.getBaseline(),
	})}
	attemptID := command.Assignment.AttemptId
	i.requestStatus(i.isOutsideHandoff, func(_ *apiv1.GuestStatus, err error) {
		if optionsErr := host.Driver.GetCapabilities(command.Assignment.Spec).CheckHandoffOptions(command.Options); optionsErr != nil {
			err = &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: optionsErr}
		}
		if err = cmp.Or(err, i.checkSameDisks(command.Assignment.Spec)); err != nil {
			host.Machine.FailTransfer(attemptID, handoff.AttributeError(handoff.SideSource, err))
		} else if !o.isStopped {
			o.startMigration(attemptID)
		}
	})
	return o
}

func (o *outgoing) startMigration(attemptID uint64) {
	i := o.instance
	i.outgoing, o.isMigrating = o, true
	i.beginImpact(attemptID)
	i.addCall(&call{work: func(context.Context) error { return o.Run(i.guest, i.volumes) }, done: func(err error) {
		if o.isMigrating = false; o.isStopped {
			o.endMigration()
		} else if err != nil {
			i.host.Machine.FailTransfer(attemptID, markIncompatible(handoff.SideSource, err))
		}
	}})
}

// Stop implements handoff.Transfer.
func (o *outgoing) Stop() {
	if o.isStopped {
		return
	}
	o.isStopped = true
	o.Transfer.Stop()
	if o.instance.outgoing == o && o.GetMetrics().PauseStartUnixNs == 0 {
		o.instance.scheduleImpactEnd(0) // No Resume follows.
	}
	if o.instance.outgoing == o && !o.isMigrating {
		o.endMigration()
	}
}

// endMigration takes messages to the VMM, so it follows the attempt's outcome. It
// has no timeout, since only bounded calls wait for it.
func (o *outgoing) endMigration() {
	i := o.instance
	i.addCall(&call{
		work: func(ctx context.Context) error {
			return i.retryUntilExit(ctx, "end the migration", i.guest.EndMigration)
		},
		done: func(error) { i.outgoing = nil }, // It fails only if the VMM is gone.
	})
}
