package apiv1

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// The two ListProblems methods alone decide whether a drain or a wave has succeeded.
// They read only the message, so they also serve one from a controller that sets no problems.

// ListProblems returns why a plain drain has not succeeded, or nil.
func (d *Drain) ListProblems() (problems []string) {
	if d.LostVmCount > 0 {
		var names []string
		for _, lost := range d.LostVms {
			names = append(names, lost.Name+" on "+lost.Host)
		}
		problems = append(problems, fmt.Sprintf("%s lost during the drain: %s; 'drainless vm show' has the cause, and 'drainless vm start' boots a lost VM",
			english.Plural(int(d.LostVmCount), "VM was", "VMs were"), strings.Join(names, ", ")))
	}
	problems = append(problems, d.listSharedProblems()...)
	switch remainingCount := d.HostCount - d.EmptiedHostCount; {
	case d.EndUnixNs == 0:
		problems = append(problems, "the drain has not ended")
	case remainingCount > 0:
		problems = append(problems, fmt.Sprintf(
			"%d of %d hosts were uncordoned or moved to another drain before they were empty, or a confirmation of the records aborted the drain; see 'drainless host list'",
			remainingCount, d.HostCount))
	}
	return problems
}

// listSharedProblems returns those that a drain and a wave can both have.
func (d *Drain) listSharedProblems() (problems []string) {
	if d.BrokenNetworkCount > 0 {
		problems = append(problems, fmt.Sprintf("the guest's frames did not reach its new host after %s; see 'drainless vm list --state disconnected'",
			english.Plural(int(d.BrokenNetworkCount), "migration", "")))
	}
	for _, unresolved := range d.Unresolved {
		if unresolved.VmName == "" {
			problems = append(problems, fmt.Sprintf("host %s: %s", unresolved.Host, unresolved.Reason))
		} else {
			problems = append(problems, fmt.Sprintf("VM %s on %s: %s", unresolved.VmName, unresolved.Host, unresolved.Reason))
		}
	}
	return problems
}

// ListProblems returns why the wave has not succeeded, or nil.
func (w *Wave) ListProblems() (problems []string) {
	id := fmt.Sprintf("%016x", w.Id)
	remedy := fmt.Sprintf("'drainless vm start-lost --wave %s' starts those that are still down", id)
	if w.LostVmCount > 0 {
		problems = append(problems, fmt.Sprintf("VMs lost: %s; %s", w.DescribeLostVMs(false), remedy))
	}
	if w.UntouchedLostVmCount > 0 {
		problems = append(problems, fmt.Sprintf("VMs lost on hosts that the wave had not touched: %s; %s", w.DescribeLostVMs(true), remedy))
	}
	problems = append(problems, w.Drain.listSharedProblems()...)
	switch remainingCount := w.Drain.HostCount - w.DoneCount; {
	case w.State == WaveState_WAVE_STATE_HALTED:
		problems = append(problems, fmt.Sprintf("the wave has halted; see 'drainless wave report %s', then 'wave resume' or 'wave abort'", id))
	case remainingCount > 0:
		problems = append(problems, fmt.Sprintf("%d of %d hosts are not done; see 'drainless wave report %s'", remainingCount, w.Drain.HostCount, id))
	case w.State == WaveState_WAVE_STATE_ABORTED:
		problems = append(problems, "the wave was aborted")
	case w.State != WaveState_WAVE_STATE_FINISHED:
		problems = append(problems, "the wave has not ended")
	case w.Reason != "":
		// Release 0.4.0 ends a halted wave that has no host left.
		problems = append(problems, "the wave had halted: "+w.Reason)
	}
	return problems
}

// DescribeLostVMs counts and names the lost VMs of one kind. It returns "" if there are none.
func (w *Wave) DescribeLostVMs(isUntouched bool) string {
	lostCount := w.LostVmCount
	if isUntouched {
		lostCount = w.UntouchedLostVmCount
	}
	if lostCount == 0 {
		return ""
	}
	var names []string
	for _, lost := range w.LostVms {
		if lost.IsUntouched == isUntouched {
			names = append(names, lost.Name)
		}
	}
	if len(names) < int(lostCount) {
		names = append(names, "...")
	}
	return fmt.Sprintf("%d (%s)", lostCount, strings.Join(names, ", "))
}
