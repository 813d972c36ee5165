package witness

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
)

const (
	maxWitnessCount = 5
	// minWitnessCount keeps a failed witness in the set, so that any two of three store nodes have one among them.
	minWitnessCount = 2
)

// UpdateWitnesses makes at most one change to the witnesses, and none before the last one is witnessed.
// isEligible reports whether the records have that incarnation of a store node in service, with no permit to reboot.
func (t *Tracker) UpdateWitnesses(isEligible func(name string, incarnation uint64) bool) {
	if t.phase != phaseOpen || t.isStopped() {
		return
	}
	t.settle() // A witness on another machine may have timed out.
	witnesses := t.lineage.Witnesses
	if t.lineage.IsUnused && t.isUnwitnessed() {
		// The first store nodes of a new cluster may be replaced together.
		t.editLineage().Witnesses = nil
		return
	}
	if t.witnessed.GetWriteCount() < t.editWriteCount {
		return
	}
	isHealthy := func(w *record.Witness) bool { return t.isAvailable(w) && isEligible(w.Name, w.Incarnation) }
	if index := slices.IndexFunc(witnesses, (*record.Witness).GetIsJoining); index >= 0 {
		t.editLineage().Witnesses[index].IsJoining = false
	} else if index := t.findRemovableWitness(isHealthy); index >= 0 {
		lineage := t.editLineage()
		lineage.Witnesses = slices.Delete(lineage.Witnesses, index, index+1)
	} else if len(witnesses) < maxWitnessCount {
		t.addWitnesses(isHealthy)
	}
}

// addWitnesses adds one. The first ones join together, so that the loss of one never needs an operator.
func (t *Tracker) addWitnesses(isHealthy func(*record.Witness) bool) {
	witnesses := slices.Clone(t.lineage.Witnesses)
	expectedCount := max(len(witnesses)+1, minWitnessCount)
	for len(witnesses) < expectedCount {
		candidate := t.findCandidate(witnesses, isHealthy)
		if candidate == nil || candidate.savedCount == 0 {
			// A recorded witness without a position would keep the records closed after a restart.
			t.candidate = candidate
			return
		}
		joined := proto.CloneOf(candidate.node)
		joined.IsJoining = len(t.lineage.Witnesses) > 0
		witnesses = append(witnesses, joined)
	}
	lineage := t.editLineage()
	lineage.Witnesses = append(lineage.Witnesses, witnesses[len(lineage.Witnesses):]...)
}

// findRemovableWitness returns the index of an unhealthy witness whose removal another can save, or -1.
func (t *Tracker) findRemovableWitness(isHealthy func(*record.Witness) bool) int {
	witnesses := t.lineage.Witnesses
	if len(witnesses) <= minWitnessCount || t.isUnwitnessed() {
		return -1
	}
	if index := slices.IndexFunc(witnesses, func(w *record.Witness) bool { return !t.isAvailable(w) }); index >= 0 {
		return index
	}
	return slices.IndexFunc(witnesses, func(w *record.Witness) bool { return !isHealthy(w) })
}

// findCandidate returns a store node in a failure domain without a healthy witness, or nil.
// It prefers a machine without a witness, and then one without a controller.
func (t *Tracker) findCandidate(witnesses []*record.Witness, isHealthy func(*record.Witness) bool) (best *session) {
	healthy := slices.DeleteFunc(slices.Clone(witnesses), func(w *record.Witness) bool { return !isHealthy(w) })
	bestPenalty := 0
	t.sessions.Scan(func(_ Session, s *session) bool {
		isWitness := slices.ContainsFunc(witnesses, func(w *record.Witness) bool { return getKey(w) == getKey(s.node) })
		if isWitness || sharesFailureDomain(healthy, s.node) || !t.isResponsive(s) || t.hasDisagreed(s.node) || !isHealthy(s.node) {
			return true
		}
		penalty := 2 * countFunc(healthy, func(w *record.Witness) bool { return w.MachineId == s.node.MachineId })
		if t.controllerMachines[s.node.MachineId] {
			penalty++
		}
		if best == nil || penalty < bestPenalty {
			best, bestPenalty = s, penalty
		}
		return true
	})
	return best
}

func sharesFailureDomain(witnesses []*record.Witness, node *record.Witness) bool {
	return slices.ContainsFunc(witnesses, func(w *record.Witness) bool {
		return w.Name == node.Name || w.FailureDomain != "" && w.FailureDomain == node.FailureDomain
	})
}
