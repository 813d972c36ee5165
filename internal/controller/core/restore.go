package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// minTermDuration limits how often the false report of a node can end a term.
const minTermDuration = 10 * time.Second

const outdatedRecordReason = "the controllers' records were confirmed or restored, and may lack a stop or a deletion of the VM, so it does not start by itself"

// restoreState is the part of Core that deals with records that are older than the hosts' state.
type restoreState struct {
	// unknownVMsByDisk has the ids of the VMs that have shown a grant of a disk, and could not be adopted then.
	unknownVMsByDisk map[uint64][]uint64
	// shownCopies has the latest of each VM and host. listShownDisks ignores those that have ended.
	shownCopies map[copyKey]*shownCopy
	// fleetSurvey is nil until a start needs it.
	fleetSurvey *fleetSurvey
	// termError is set once a node has followed a later leader.
	termError error
}

// updateStaleness trusts the record again once its owner runs the VM, or no host can.
func (c *Core) updateStaleness(v *vm) {
	if c.getOwnerReport(v).GetState() == copyRunning && !v.hasUnrecordedCopy(c.getOwner(v)) {
		v.grants.ConfirmRunning(len(c.vms))
	}
	c.waitForGrants(v, v.grants.UpdateStaleness())
}

// waitForGrants makes v wait and retry, unless err is nil. It reports whether v waits.
func (c *Core) waitForGrants(v *vm, err error) bool {
	if err != nil {
		v.wait = lifecycle.Wait{Reason: lifecycle.WaitForGrants, Message: status.Convert(err).Message()}
		c.schedulePoll(v, c.scheduler.GetHolderRetryInterval(&v.schedule, blockedStartInterval))
	}
	return err != nil
}

// waitForMigrationGrant is waitForGrants for a migration.
func (c *Core) waitForMigrationGrant(v *vm) bool {
	_, err := v.grants.AuthorizeMigration()
	if err == nil && v.isChangingDisks() {
		err = errors.New("a disk is being attached or detached")
	}
	return c.waitForGrants(v, err)
}

// waitForUnreportedHosts precedes the grant of a cold start, and reports whether that must wait. Release 0.4.0
// could replace a VM's first disk, so under its backups the replicas of that disk may not know the VM's host.
func (c *Core) waitForUnreportedHosts(v *vm) bool {
	// A confirmation by a leader of that release does not set MayLackDisks.
	isUnmarked := v.grants.IsStale() && !c.Features.WasEnabledInBackup(feature.Records5) && len(v.disks) > 0 && v.disks[0].MayLackRecoveries
	if !v.grants.MayLackDisks() && !isUnmarked {
		return false
	}
	hostName, waitReason := c.grants.GetUnreportedHost(), ""
	if hostName == "" {
		hostName, waitReason = c.surveyHolders()
	}
	switch {
	case waitReason != "":
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, waitReason)
	case hostName != "":
		v.wait = lifecycle.NewWait(lifecycle.WaitForHost, fmt.Sprintf(
			"the records were restored from an earlier release, and %s has not reported since and might run the VM on another first disk; %s", hostName, machine.DescribeRemedy(hostName)))
	default:
		return false
	}
	c.schedulePoll(v, blockedStartInterval)
	return true
}

// explainStaleness says why a VM with a stale record and no known copy might still run.
func (c *Core) explainStaleness(v *vm) (reason, remedy string) {
	if name := c.grants.GetUnreportedHost(); name != "" {
		return fmt.Sprintf("the records were restored, and %s has not reported since and might run the VM", name), machine.DescribeRemedy(name)
	}
	reason = fmt.Sprintf("the VM left %s in a migration that the restored records lack, and %s",
		v.Owner.GetHost(), cmp.Or(v.wait.Message, "a host that they also lack might run it"))
	remedy = fmt.Sprintf("`vm stop %s --force` finds that host or records the VM as stopped", v.Spec.Name)
	if v.Stop == nil {
		remedy += fmt.Sprintf(", and `vm start %s` finds it or starts the VM", v.Spec.Name)
	}
	return reason, remedy
}

// withdrawConfirmation is for a host that has a grant, for bootID, which the records lack.
func (c *Core) withdrawConfirmation(h *host, bootID uint64) {
	if h.WithdrawConfirmation(bootID) {
		c.hostsByName.Set(h.Name, h)
		c.scheduler.QueueHostAndVMs(h.schedule)
	}
}

// applyNodeTerm handles the highest term that a node enforces. No new term could exceed one that is ahead of the
// clock, so that is adopted. A deposed leader cannot commit the write, so its commands never get the term.
func (c *Core) applyNodeTerm(nodeName string, getNode func() record.Record, term uint64) {
	switch {
	case term > max(c.config.Term, uint64(c.clock.Now().UnixMilli())):
		c.config.Logger.Warn("a node enforces a term from the future; using it for commands", "name", nodeName, "term", term)
		c.config.Term = term
		c.writes.Create(getNode())
	case term > c.config.Term:
		c.termError = fmt.Errorf("%s has followed a leader with the higher term %d, so these records may be outdated", nodeName, term)
	}
}

// CheckTerm returns why the term must end. Only a new term compares the records with the nodes again.
func (c *Core) CheckTerm() error {
	if c.clock.Now().Sub(c.startTime) < minTermDuration {
		return nil
	}
	return c.termError
}
