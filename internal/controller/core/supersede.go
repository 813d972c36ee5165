package core

import "drainless/internal/platform/sliceset"

// An attempt is open until its destination holds the disks, which a host without the store
// never does. A request to move the VM on therefore ends the attempt.

// canSupersedeAttempt reports whether the open attempt waits only for the fence of a destination whose disks have stalled.
func (c *Core) canSupersedeAttempt(v *vm) bool {
	a, report := v.attempt, c.getOwnerReport(v)
	return a != nil && v.Stop == nil && a.isSourceSettled() && a.stored.HasArrived && !a.stored.IsHeld &&
		report.GetAttemptId() == a.Id && report.State == copyRunning && !report.IsHeld && report.DiskStallReason != ""
}

// supersedeAttempt requires canSupersedeAttempt.
func (c *Core) supersedeAttempt(v *vm) {
	a := v.attempt
	v.edit().Move, v.edit().UnfencedSources = nil, sliceset.Add(v.UnfencedSources, a.Source)
	c.indexUnfencedSources(v)
	a.edit().Migration.IsSuperseded = true
	c.closeAttempt(v, a, migrationAbandoned, "the VM has moved to "+a.Destination+", and was told to leave it before a storage quorum had its fence")
}

func (c *Core) indexUnfencedSources(v *vm) {
	for _, name := range v.UnfencedSources {
		h := c.getOrAddHost(name)
		h.unfencedVMs = sliceset.Add(h.unfencedVMs, v)
	}
}

// releaseUnfencedSources ends their wait if the owner's fence excludes them, or the VM has ended.
func (c *Core) releaseUnfencedSources(v *vm) {
	hasEnded := !v.IsActive && v.attempt == nil
	if len(v.UnfencedSources) == 0 || !hasEnded && !c.getOwnerReport(v).GetIsHeld() {
		return
	}
	c.unindexUnfencedSources(v)
	v.edit().UnfencedSources = nil
}

func (c *Core) unindexUnfencedSources(v *vm) {
	for _, name := range v.UnfencedSources {
		if h := c.hosts[name]; h != nil {
			h.unfencedVMs = sliceset.Remove(h.unfencedVMs, v)
			h.schedule.Queue()
		}
	}
}
