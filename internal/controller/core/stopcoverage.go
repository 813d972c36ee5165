package core

import "drainless/internal/controller/core/segments"

// A stop may meet a copy whose grant the records lack. If the stop was ordered after a restore, it applies to that
// copy. If it was restored itself, it has ended and the copy is a later boot. Its record tells a later leader which.

// beginStopCoverage follows an operator's order of v.Stop.
func (c *Core) beginStopCoverage(v *vm) {
	if c.getOwnerReport(v).GetState() == copyRunning {
		return
	}
	v.edit().Stop.CoversAllGrants = v.isStale()
	c.surveyUnaccountedDisks(v)
}

func (c *Core) surveyUnaccountedDisks(v *vm) {
	for _, d := range v.disks {
		if !d.isAccounted() {
			c.sendHolderSurvey(d, noVM)
		}
	}
}

// extendStopCoverage records that the grants of survey predate a stop that was ordered in this term.
func (c *Core) extendStopCoverage(v *vm, survey *segments.Survey) {
	stop := v.Stop
	if stop == nil || stop != v.orderedStop {
		return
	}
	if survey.HighestGrantNumber > stop.CoveredGrantNumber && v.lacksGrant(survey.HighestGrantNumber) {
		v.edit().Stop.CoveredGrantNumber = survey.HighestGrantNumber
	}
	if stop.CoversAllGrants && survey.Coverage > segments.NoQuorum {
		v.edit().Stop.CoversAllGrants = false
	}
}

// isStopOlderThan reports whether v.Stop has ended, under records that are lost, before
// grantNumber was issued. No leader issues a grant during a stop.
func (v *vm) isStopOlderThan(grantNumber uint32) bool {
	stop := v.Stop
	return stop != nil && stop != v.orderedStop && !stop.CoversAllGrants && grantNumber > stop.CoveredGrantNumber && v.lacksGrant(grantNumber)
}

func (c *Core) dropObsoleteStop(v *vm) {
	c.config.Logger.Warn("dropping a stop that may predate the running boot", "vm", v.Spec.Name, "grant", v.Owner.GrantNumber)
	c.withdrawStop(v, "a stop was dropped: the controllers' records were outdated, and the VM may have been started again since")
}
