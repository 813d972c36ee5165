package core

import (
	"slices"
	"time"

	"drainless/internal/controller/core/attempts"
	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/wave"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	migrationInProgress   = apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS
	migrationInDoubt      = apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT
	migrationUnresolvable = apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	migrationFinishing    = apiv1.MigrationState_MIGRATION_STATE_FINISHING
	migrationCompleted    = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
	migrationAbandoned    = apiv1.MigrationState_MIGRATION_STATE_ABANDONED

	// silentSourceTimeout is how long a connected source may show no trace of an
	// attempt. Only an etcd restored from backup, whose attempt ended long ago, reaches it.
	silentSourceTimeout = 15 * time.Second
	// arrivalDelay is how long the destination's report may trail the source's result.
	arrivalDelay = 3 * time.Second
)

type attempt struct {
	*apiv1.Migration
	stored *record.Attempt
	writes *writes.Group
	// destination is nil for an attempt that this controller did not start.
	source, destination *host
	schedule            wave.Attempt
	// isReopened is set if the attempt has been final before.
	isReopened bool
}

func (a *attempt) edit() *record.Attempt { return writes.Edit(a.writes, a.stored) }

func (a *attempt) isInDoubt() bool { return ownership.IsInDoubt(a.State) }

// isSourceSettled reports whether the source has reported its result, or has lost its memory.
func (a *attempt) isSourceSettled() bool {
	return a.Result != nil || a.source.hasLostBoot(a.stored.SourceBootId)
}

// GetRecord returns nil for a nil attempt.
func (a *attempt) GetRecord() *record.Attempt {
	if a == nil {
		return nil
	}
	return a.stored
}

func (c *Core) addAttempt(stored *record.Attempt) *attempt {
	a := &attempt{Migration: stored.Migration, stored: stored, writes: c.writes, schedule: c.scheduler.NewAttempt(stored)}
	c.attempts.Add(a)
	if !ownership.IsFinal(a.State) {
		c.openAttempt(c.vms[a.VmId], a)
	}
	return a
}

func (c *Core) openAttempt(v *vm, a *attempt) {
	a.source = c.getOrAddHost(a.Source)
	if a.Destination != "" {
		a.destination = c.getOrAddHost(a.Destination)
	}
	v.attempt = a
	c.attempts.MarkOpen(a)
	c.scheduler.OnAttemptOpened(&a.schedule, a.source.getSchedule(), a.destination.getSchedule())
	c.updateIndexes(v)
	c.vmQueue.Push(v)
}

// startAttempt issues the grant of a handoff to destination. migration names what asked for it.
func (c *Core) startAttempt(v *vm, destination *host, migration *apiv1.Migration) {
	permit, _ := v.grants.AuthorizeMigration() // The caller has waited for it, and IssueGrant accepts no other.
	c.ensureVariablesDisk(v)
	holder := v.grants.IssueGrant(permit, destination.GetRecord(), c.newID())
	migration.Id, migration.Destination, migration.GrantNumber = holder.AttemptId, holder.Host, holder.GrantNumber
	v.applyMaxPause(migration)
	c.createAttempt(v, migration).edit().DestinationBootId = holder.BootId
}

func (c *Core) createAttempt(v *vm, migration *apiv1.Migration) *attempt {
	migration.Sequence = c.attempts.GetNextSequence()
	migration.VmId, migration.VmName, migration.Source = v.Spec.Id, v.Spec.Name, v.Owner.Host
	migration.AttemptNumber, migration.Options = v.FailedAttemptCount+1, v.limitThrottle(migration.Options)
	migration.State, migration.StartUnixNs = migrationInProgress, c.clock.Now().UnixNano()
	a := c.addAttempt(writes.Edit(c.writes, &record.Attempt{Migration: migration, SourceBootId: v.Owner.BootId}))
	c.attempts.Trim()
	return a
}

// handleUnexpectedAttempt deals with an attempt that the owner has open and the
// record does not: the source was wrongly confirmed down, or etcd was restored.
func (c *Core) handleUnexpectedAttempt(v *vm, source *host, report *nodepb.CopyReport) {
	a := c.attempts.Get(report.OutgoingAttemptId)
	switch {
	case a != nil && (a.Result != nil || a.VmId != v.Spec.Id):
	case a == nil && c.attempts.IsArchived(report.OutgoingAttemptId):
	case report.State != copyReleased:
		v.calls.EnsureCancellation(&source.link, report.OutgoingAttemptId)
	case a == nil:
		testhook.MarkBranch("controller.adopted_attempt")
		c.createAttempt(v, &apiv1.Migration{Id: report.OutgoingAttemptId, GrantNumber: report.GrantNumber + 1})
	default:
		testhook.MarkBranch("controller.reopened_attempt")
		a.edit().Migration.State, a.edit().Migration.EndUnixNs, a.edit().Migration.Reason, a.isReopened = migrationInDoubt, 0, "", true
		c.openAttempt(v, a)
	}
}

// applyResult keeps a source's result. The source repeats it until the attempt is final.
func (c *Core) applyResult(h *host, result *apiv1.AttemptResult) {
	if v := c.vms[result.VmId]; v != nil {
		if a := v.attempt; a != nil && a.Id == result.AttemptId && a.source == h && a.Result == nil {
			v.grants.ApplyRefusal(a.GrantNumber, result.HighestGrantNumber)
		}
		c.applyReportedGrant(v, h, max(result.GrantNumber, result.HighestGrantNumber))
		c.vmQueue.Push(v)
	}
	if a := c.attempts.Get(result.AttemptId); a != nil && a.Source == h.Name {
		if a.Result == nil {
			migration := a.edit().Migration
			migration.Result, migration.SentBytes = newStoredResult(result), max(a.SentBytes, result.Metrics.GetSentBytes())
			a.correctPause()
		}
		if !ownership.IsFinal(a.State) {
			return
		}
	}
	c.acknowledgeResult(h, result)
	c.writes.Flush()
}

// newStoredResult bounds the size of result, since a record that etcd refuses ends every term.
func newStoredResult(result *apiv1.AttemptResult) *apiv1.AttemptResult {
	stored := proto.CloneOf(result)
	if stored.ProtoReflect().SetUnknown(nil); stored.Metrics != nil {
		stored.Metrics.ProtoReflect().SetUnknown(nil)
	}
	stored.Reason, stored.Destination = text.TruncateReason(result.Reason), text.TruncateReason(result.Destination)
	return stored
}

// correctPause extends the pause to the guest's first step, if the source may have ended it at a disk's
// start, or at the discard of its copy, instead. The destination measures from Loaded, which precedes the release.
func (a *attempt) correctPause() {
	metrics, delayNs := a.Result.GetMetrics(), a.stored.ResumeDelayNs
	if metrics.GetCommitNs() == 0 || delayNs <= 0 || !a.Result.WasInDoubt && delayNs <= metrics.PauseNs {
		return
	}
	if missingNs := delayNs - metrics.CommitNs; missingNs > 0 {
		edited := a.edit().Migration.Result.Metrics
		edited.PauseNs, edited.CommitNs = metrics.PauseNs+missingNs, delayNs
	}
	if ownership.IsHandedOver(a.stored) && a.Result.Reason != "" { // Only a fence completes an attempt with a reason.
		writes.Set(a.writes, a.stored, &a.Result.Reason, "a replica's fence is at the destination's grant; the destination has reported the end of the pause")
	}
}

func (c *Core) acknowledgeResult(source *host, result *apiv1.AttemptResult) {
	source.link.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_Acknowledge{
		Acknowledge: &nodepb.AcknowledgeResult{VmId: result.VmId, AttemptId: result.AttemptId},
	}})
}

// advanceAttempt closes the open attempt once neither side can still act on it.
func (c *Core) advanceAttempt(v *vm) {
	a := v.attempt
	if report := c.getOwnerReport(v); report.GetAttemptId() == a.Id && hasCopy(report) {
		writes.Set(c.writes, a.stored, &a.stored.IsFirstStepPending, report.IsFirstStepPending)
		a.stored.ResumeDelayNs = report.ResumeDelayNs
		a.correctPause()
		if report.IsHeld {
			writes.Set(c.writes, a.stored, &a.stored.IsHeld, true)
			a.HoldNs, a.ForwardedCompletionCount = report.HoldNs, report.ForwardedCompletionCount
		}
	}
	if c.canSupersedeAttempt(v) && c.scheduler.GetDrainingWave(&v.schedule) != nil {
		c.supersedeAttempt(v)
		return
	}
	isSourceSettled := a.isSourceSettled()
	if !isSourceSettled {
		isSourceSettled = c.advanceSource(v, a)
	}
	if isSourceSettled {
		if c.settleDestination(v, a); ownership.IsFinal(a.State) {
			return
		}
	}
	c.scheduleReconcile(v, c.getAttemptDeadline(a))
	for _, h := range []*host{a.source, a.destination} {
		if h != nil && !h.IsConnected() {
			c.scheduleReconcile(v, h.GetUnreachableTime())
		}
	}
	state := ownership.GetOpenState(v.Vm, a.stored, a.source.getFacts(v), isSourceSettled)
	if writes.Set(c.writes, a.stored, &a.State, state) && a.isInDoubt() {
		c.config.Logger.Warn("a VM is paused by a handoff in doubt",
			"vm", a.VmName, "migration_id", text.FormatID(a.Id), "state", a.State.String())
		// A source that merely has not answered yet has paused nothing.
		if !isSourceSettled || !v.IsActive {
			c.scheduler.CountLongPause(&a.schedule)
		}
	}
	c.scheduler.UpdateSlot(&a.schedule, c.hasTimedOut(a))
}

// advanceSource drives a source that has reported no result, and reports whether it never will.
func (c *Core) advanceSource(v *vm, a *attempt) bool {
	source := a.source
	report := source.reports[v.Spec.Id]
	isReported := report.GetOutgoingAttemptId() == a.Id
	if isReported {
		a.Phase, a.SentBytes = report.OutgoingPhase, report.OutgoingSentBytes
	}
	k := v.calls.Ensure(calls.Key{Link: &source.link, Kind: calls.Migrate, Number: a.Id})
	if isReported {
		k.MarkSent()
	} else if a.destination == nil {
		return source.IsConnected()
	}
	if !k.IsSent() {
		isObsolete := v.Stop != nil || a.stored.IsCancelRequested || slices.ContainsFunc(v.disks, func(d *disk) bool { return d.IsDeleted() })
		canStart := !source.IsConnected() || hasCopy(report) && report.GrantNumber < a.GrantNumber && !isObsolete
		if permit, err := v.grants.Authorize(grants.ForGrant); err != nil && !canStart {
			// Restored records have an attempt that ended long ago, or that must not begin. Its end must not wait for a grant.
			k.MarkSent()
		} else if !c.waitForGrants(v, err) {
			k.SendOnce(func() *nodepb.HostCommand {
				return &nodepb.HostCommand{Body: &nodepb.HostCommand_Migrate{Migrate: &nodepb.StartAttempt{
					Assignment: v.buildAssignment(permit, ownership.GetDestinationHolder(a.stored), a.Source), Options: a.Options,
					Destination: a.Destination, DestinationAddress: a.destination.HandoffAddress,
				}}}
			})
		}
	}
	if a.stored.IsCancelRequested || v.Stop != nil || isReported && a.Phase <= apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED && c.hasTimedOut(a) {
		v.calls.EnsureCancellation(&source.link, a.Id)
	}
	if report.GetState() == copyReleased && (a.stored.IsDiscardRequested || v.Stop.GetForce()) {
		v.calls.EnsureRevocation(&source.link, a.GrantNumber, true, 0)
	}
	if isReported && a.Phase == apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED && a.BarrierUnixNs != 0 {
		v.ensureBarrierCall(a).SendOnce(func() *nodepb.HostCommand { return c.newBarrierCommand([]uint64{a.Id}, a.BarrierUnixNs) })
	}
	if isReported || !k.IsSent() {
		return false
	}
	deadline := k.SendTime.Add(silentSourceTimeout)
	c.scheduleReconcile(v, deadline)
	return c.clock.IsDeadlineReached(deadline)
}

// hasTimedOut reports whether an attempt has been open for Config.AttemptTimeout, and its pre-copy does not advance.
func (c *Core) hasTimedOut(a *attempt) bool {
	return c.config.AttemptTimeout > 0 && c.clock.IsDeadlineReached(c.getAttemptDeadline(a)) && !attempts.IsAdvancing(a.getProgress())
}

// getProgress returns nil unless the source reports the attempt's pre-copy.
func (a *attempt) getProgress() *apiv1.PrecopyProgress {
	if a.State != migrationInProgress || a.source == nil || a.source.reports[a.VmId].GetOutgoingAttemptId() != a.Id {
		return nil
	}
	return a.source.reports[a.VmId].OutgoingProgress
}

func (c *Core) getAttemptDeadline(a *attempt) time.Time {
	return time.Unix(0, a.StartUnixNs).Add(c.config.AttemptTimeout)
}

// requestCancellation ends an open attempt unless its source has released the VM.
func (c *Core) requestCancellation(a *attempt) {
	a.edit().IsCancelRequested = true
	c.vmQueue.Push(c.vms[a.VmId])
}

// settleDestination closes an attempt with a settled source once its destination is settled too.
func (c *Core) settleDestination(v *vm, a *attempt) {
	var destination *record.Host
	if a.destination != nil {
		destination = a.destination.GetRecord()
	}
	outcome := ownership.FindOutcome(v.Vm, a.stored, destination)
	if outcome.NeedsRevocation {
		var delay time.Duration
		if ownership.IsHandedOver(a.stored) {
			delay = arrivalDelay
		}
		if revocation := v.calls.EnsureRevocation(&a.destination.link, a.GrantNumber+1, false, delay); !revocation.HasSucceeded() {
			return
		}
	}
	if outcome.IsUndelivered && !v.IsActive {
		v.edit().Reason = outcome.Reason
	}
	if ownership.IsFinal(outcome.State) {
		c.closeAttempt(v, a, outcome.State, outcome.Reason)
	}
}

func (c *Core) closeAttempt(v *vm, a *attempt, state apiv1.MigrationState, reason string) {
	a.edit().Migration.State, a.edit().Migration.Reason, a.edit().Migration.EndUnixNs = state, reason, c.clock.Now().UnixNano()
	a.edit().Migration.Phase = apiv1.HandoffPhase_HANDOFF_PHASE_UNSPECIFIED
	v.attempt = nil
	c.recordFailedGrant(v, a)
	c.attempts.MarkFinal(a)
	if outgoingID := c.getOwnerReport(v).GetOutgoingAttemptId(); outgoingID != 0 && outgoingID != a.Id || v.hasUnsavedSettings() || v.getDiskRevision() != 0 {
		// The owner's unexpected attempt, and the settings of the VM and its disks, wait while an attempt is open.
		c.vmQueue.Push(v)
	}
	v.edit().HasUnconfirmedCopy = v.HasUnconfirmedCopy || a.source.IsConfirmedDown || a.destination != nil && a.destination.IsConfirmedDown
	if c.config.OnAttemptEnded != nil && !a.isReopened {
		ended := proto.CloneOf(a.Migration)
		c.writes.RunAfterWrite(func() { c.config.OnAttemptEnded(ended) })
	}
	if a.Result != nil {
		c.acknowledgeResult(a.source, a.Result)
	}
	switch {
	case state == migrationCompleted:
		v.edit().MigrationCount++
		v.edit().Move = nil
		c.reportIfLost(v, a) // The copy may have ended before the source's result came.
	case v.IsActive:
		c.config.Logger.Info("an attempt has failed", "vm", a.VmName, "migration_id", text.FormatID(a.Id), "reason", reason)
		c.recordMoveFailure(v, a)
	default:
		c.reportIfLost(v, a)
	}
	c.scheduler.OnAttemptClosed(&v.schedule, &a.schedule)
}

func (v *vm) ensureBarrierCall(a *attempt) *calls.Call {
	return v.calls.Ensure(calls.Key{Link: &a.source.link, Kind: calls.ReleaseBarrier, Number: a.Id})
}

// newBarrierCommand states the pause time also as a delay, since a host's clock may differ from the leader's.
func (c *Core) newBarrierCommand(attemptIDs []uint64, pauseUnixNs int64) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_ReleaseBarrier{
		ReleaseBarrier: &nodepb.ReleaseBarrier{AttemptIds: attemptIDs, PauseUnixNs: pauseUnixNs, DelayNs: max(0, pauseUnixNs-c.clock.Now().UnixNano())},
	}}
}

// limitThrottle returns options, or a copy with the VM's lower limit.
func (v *vm) limitThrottle(options *apiv1.HandoffOptions) *apiv1.HandoffOptions {
	if v.MaxThrottle == nil || *v.MaxThrottle >= options.GetMaxThrottleOrDefault() {
		return options
	}
	limited := &apiv1.HandoffOptions{}
	proto.Merge(limited, options)
	limited.MaxThrottle = v.MaxThrottle
	return limited
}
