package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
)

// minTermDuration limits how often the false report of a node can end a term.
const minTermDuration = 10 * time.Second

// stalenessSaveInterval is the mean time between the writes for the running VMs of a restored fleet.
const stalenessSaveInterval = time.Millisecond

const outdatedRecordReason = "the controllers' records were outdated, and the VM may have been stopped or deleted since, so it does not start by itself"

// restoreState is the part of Core that deals with records that are older than the hosts' state.
type restoreState struct {
	// unreportedHost has not connected in this term and is not confirmed down. It is nil once no host is so.
	unreportedHost *host
	// staleVMs have had a record.Staleness while there was an unreportedHost.
	staleVMs []*vm
	// unknownVMsByDisk has the ids of the VMs that have shown a grant of a disk, and could not be adopted then.
	unknownVMsByDisk map[uint64][]uint64
	// termError is set once a node has followed a later leader.
	termError error
}

func (h *host) isUnreported() bool { return h.connectTime.IsZero() && !h.IsConfirmedDown }

// advanceUnreportedHost goes through the hosts in the order of their names, so a term visits each once.
func (c *Core) advanceUnreportedHost() {
	if c.unreportedHost == nil {
		return
	}
	firstName := c.unreportedHost.Name
	c.unreportedHost = nil
	c.hostsByName.Ascend(firstName, func(_ string, h *host) bool {
		if h.isUnreported() {
			c.unreportedHost = h
		}
		return c.unreportedHost == nil
	})
	if c.unreportedHost == nil {
		for _, v := range c.staleVMs {
			if v.isStale() {
				c.vmQueue.Push(v)
			}
		}
		c.staleVMs = nil
	}
}

func (v *vm) isStale() bool { return v.Staleness != record.Staleness_STALENESS_UNSPECIFIED }

func (v *vm) isOwnerSuperseded() bool { return v.IsActive && ownership.IsStopped(v.Vm, v.Owner) }

// lacksGrant reports whether no leader has issued grantNumber under the records of v.
func (v *vm) lacksGrant(grantNumber uint32) bool {
	return slices.ContainsFunc(v.disks, func(d *disk) bool { return grantNumber > d.getRecordedGrantNumber() })
}

// markHandedOn is for a VM that has left its owner in an attempt that the records lack.
func (c *Core) markHandedOn(v *vm) {
	v.edit().Staleness, c.staleVMs = record.Staleness_STALENESS_CERTAIN, append(c.staleVMs, v)
	v.isMeantToRun = v.isMeantToRun && v.Start != nil
	c.requireManualStart(v)
	c.distrustRecords(v.disks...)
}

// requireManualStart follows a proof that the record of v is outdated.
func (c *Core) requireManualStart(v *vm) {
	if !v.isMeantToRun && !v.NeedsManualStart {
		v.edit().NeedsManualStart = true
	}
}

// allowStart follows a proof that no stop of v is missing from its record.
func (c *Core) allowStart(v *vm) {
	// Any other VM needs no write: an operator's start of it sets the field again.
	if v.NeedsManualStart && v.AutoRestart {
		c.save(v.Vm)
	}
	v.isMeantToRun, v.NeedsManualStart = true, false
}

// updateStaleness trusts the record again once its owner runs the VM, or no host can.
func (c *Core) updateStaleness(v *vm) {
	switch {
	case c.getOwnerReport(v).GetState() == copyRunning && !v.isOwnerSuperseded():
		c.allowStart(v)
		if v.isStale() {
			// The writes are spread out, since all at once would delay all others.
			v.stalenessSaveTime = c.clock.Now().Add(time.Duration(1+v.Spec.Id%uint64(len(c.vms))) * stalenessSaveInterval)
			v.Staleness = record.Staleness_STALENESS_UNSPECIFIED
			for _, d := range v.disks {
				d.IsRestored = false
			}
			if v.AutoRestart {
				// The grant of an attempt that has failed since the backup would look like a stop to a later leader.
				c.reopenAccounts(v.disks...)
			}
		}
	case !v.isStale() || c.unreportedHost != nil:
	case v.Staleness == record.Staleness_STALENESS_POSSIBLE || v.Stop.GetForce() || c.haveAllHoldersAnswered(v):
		v.Staleness = record.Staleness_STALENESS_UNSPECIFIED
		c.save(v.Vm)
	}
	if !v.stalenessSaveTime.IsZero() && c.clock.IsDeadlineReached(v.stalenessSaveTime) {
		v.stalenessSaveTime = time.Time{}
		if v.attempt == nil { // An open attempt writes the VM when it closes.
			c.save(v.Vm)
		}
	}
	c.scheduleReconcile(v, v.stalenessSaveTime)
}

// applyUnrecordedStop keeps `vm start-lost` from booting a VM that only outdated records call lost.
// A mark follows the end of a boot, so it is not about one that this term has seen run.
func (c *Core) applyUnrecordedStop(v *vm) {
	if v.IsLost && !v.isMeantToRun && v.attempt == nil && v.Start == nil && v.unrecordedStopNumber > v.Owner.GetGrantNumber() {
		v.edit().IsLost, v.edit().Reason = false, "the controllers' records were outdated, and the VM was stopped or deleted since, or its disk was copied, so it does not start by itself"
	}
}

// haveAllHoldersAnswered reports whether the replicas exclude that a host which the records lack runs v.
func (c *Core) haveAllHoldersAnswered(v *vm) bool {
	isAnswered := !c.isAwaitingHolders(v, checkForStop)
	c.scheduleReconcile(v, c.clock.Now().Add(holderSurveyLifetime))
	return isAnswered && slices.ContainsFunc(v.disks, func(d *disk) bool {
		return d.IsDeleted() || d.GetAvailableCoverage() > segments.NoQuorum && (d.isAccounted() || d.lastSurvey.Coverage > segments.NoQuorum)
	})
}

// findUnrecordedHolder returns a host that might run v under a grant which its record lacks, or "".
func (c *Core) findUnrecordedHolder(v *vm) string {
	for _, d := range v.disks {
		if d == nil || d.lastSurvey == nil {
			continue
		}
		for _, grant := range d.lastSurvey.Grants {
			h := c.hosts[grant.Host]
			if !grant.IsForOperator() && grant.Number > d.getRecordedGrantNumber() && (h == nil || !h.isConnected() && !h.IsConfirmedDown) {
				return grant.Host
			}
		}
	}
	return ""
}

// explainStaleness says why a VM with a stale record and no known copy might still run.
func (c *Core) explainStaleness(v *vm) (reason, remedy string) {
	if h := c.unreportedHost; h != nil {
		return fmt.Sprintf("the records were restored, and %s has not reported since and might run the VM", h.Name), describeReturnOrConfirmation(h.Name)
	}
	reason = fmt.Sprintf("the VM left %s in a migration that the restored records lack, and %s",
		v.Owner.GetHost(), cmp.Or(v.wait.Message, "a host that they also lack might run it"))
	remedy = fmt.Sprintf("`vm stop %s --force` finds that host or records the VM as stopped", v.Spec.Name)
	if v.Stop == nil {
		remedy += fmt.Sprintf(", and `vm start %s` finds it or starts the VM", v.Spec.Name)
	}
	return reason, remedy
}

// withdrawConfirmation is for a host that has a grant, for bootID, which the records lack. A confirmation
// covers that grant only if it is from this term, and for that boot or for a host without a known one.
func (c *Core) withdrawConfirmation(h *host, bootID uint64) {
	isOtherBoot := h.BootId != 0 && h.BootId != bootID && h.connectTime.IsZero()
	if !h.IsConfirmedDown || h.isConfirmedInTerm && !isOtherBoot {
		return
	}
	c.config.Logger.Warn("a host that was confirmed down has a grant that the confirmation does not cover", "host", h.Name, "boot_id", formatID(bootID))
	if isOtherBoot {
		h.BootId = 0 // The recorded boot has ended, and no longer keeps its successor out.
	}
	h.IsRemoved, h.isConfirmedInTerm = false, false
	updateFlag(&h.IsConfirmedDown, false, &c.counts.confirmedDownHosts)
	c.hostsByName.Set(h.Name, h)
	c.save(h.Host)
	c.queueHostAndVMs(h)
}

// noteNodeTerm handles the highest term that a node enforces. No new term could exceed one that is ahead of the
// clock, so that is adopted. A deposed leader cannot commit the write, so its commands never get the term.
func (c *Core) noteNodeTerm(nodeName string, getNode func() record.Record, term uint64) {
	switch {
	case term > max(c.config.Term, uint64(c.clock.Now().UnixMilli())):
		c.config.Logger.Warn("a node enforces a term from the future; using it for commands", "name", nodeName, "term", term)
		c.config.Term = term
		c.save(getNode())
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
