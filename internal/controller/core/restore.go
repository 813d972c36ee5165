package core

import (
	"fmt"

	"drainless/internal/controller/record"
)

// restoreState is the part of Core that deals with records that are older than the hosts' state.
type restoreState struct {
	// unreportedHost has not connected in this term and is not confirmed down. It is nil once no host is so.
	unreportedHost *host
	// staleVMs have had a record.Staleness while there was an unreportedHost.
	staleVMs []*vm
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
				c.vmQueue.push(v)
			}
		}
		c.staleVMs = nil
	}
}

func (v *vm) isStale() bool { return v.Staleness != record.Staleness_STALENESS_UNSPECIFIED }

// updateStaleness trusts the record again once its owner runs the VM, or no known host can.
func (c *Core) updateStaleness(v *vm) {
	switch {
	case c.getOwnerReport(v).GetState() == copyRunning:
		// A write for every VM of a restored fleet would delay all others. The host reports this again.
		v.Staleness = record.Staleness_STALENESS_UNSPECIFIED
		for _, d := range v.disks {
			d.IsRestored, d.holderSurvey = false, nil
		}
	case !v.isStale():
	case c.unreportedHost == nil && (v.Staleness == record.Staleness_STALENESS_POSSIBLE || v.Stop.GetForce()):
		v.Staleness = record.Staleness_STALENESS_UNSPECIFIED
		c.save(v.Vm)
	}
}

// explainStaleness says why a VM with a stale record and no known copy might still run.
func (c *Core) explainStaleness(v *vm) (reason, remedy string) {
	if h := c.unreportedHost; h != nil {
		return fmt.Sprintf("the records were restored, and %s has not reported since and might run the VM", h.Name), describeReturnOrConfirmation(h.Name)
	}
	return fmt.Sprintf("the VM left %s in a migration that the restored records lack, and a host that they also lack might run it", v.Owner.GetHost()),
		fmt.Sprintf("`vm start %s` finds that host or starts the VM, and `vm stop %s --force` finds it or records the VM as stopped", v.Spec.Name, v.Spec.Name)
}

// adoptFutureTerm keeps nodes from refusing this leader after a restore, if the clock that numbered an
// earlier term was ahead. A deposed leader cannot commit the write, so its commands never get the term.
func (c *Core) adoptFutureTerm(nodeName string, node record.Record, term uint64) {
	if c.isFutureTerm(term) {
		c.config.Logger.Warn("a node enforces a term from the future; using it for commands", "name", nodeName, "term", term)
		c.config.Term = term
		c.save(node)
	}
}

func (c *Core) isFutureTerm(term uint64) bool {
	return term > max(c.config.Term, uint64(c.now.UnixMilli()))
}
