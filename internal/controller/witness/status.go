package witness

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// Remedy follows the cause for which a node or a witness refuses the records.
const Remedy = "put back the controllers' current data, or run `drainless cluster reconcile` to continue with these records"

func (t *Tracker) isUnwitnessed() bool {
	return len(t.lineage.Witnesses) > 0 && !slices.ContainsFunc(t.lineage.Witnesses, t.canRelease)
}

// GetState returns what the leader may answer.
func (t *Tracker) GetState() apiv1.RecordsState {
	switch {
	case t.lineage.RecordsId != t.config.Lineage.RecordsId:
		return apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES
	case t.lineage.Dispute != "" || t.rollbackProof != nil || slices.ContainsFunc(t.lineage.Witnesses, t.hasDisagreed):
		return apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION
	case t.phase != phaseOpen:
		return apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES
	case t.isUnwitnessed():
		return apiv1.RecordsState_RECORDS_STATE_UNWITNESSED
	}
	return apiv1.RecordsState_RECORDS_STATE_OPEN
}

func (t *Tracker) getWitnessState(w *record.Witness) apiv1.WitnessState {
	switch {
	case t.hasDisagreed(w):
		return apiv1.WitnessState_WITNESS_STATE_DISAGREES
	case t.isAgreeing(w) && t.isAvailable(w):
		return apiv1.WitnessState_WITNESS_STATE_AGREES
	case t.isAgreeing(w):
		return apiv1.WitnessState_WITNESS_STATE_UNRESPONSIVE
	case slices.ContainsFunc(t.sessions.Values(), func(s *session) bool { return s.node.Name == w.Name }):
		return apiv1.WitnessState_WITNESS_STATE_EMPTY
	}
	return apiv1.WitnessState_WITNESS_STATE_ABSENT
}

var witnessProblems = map[apiv1.WitnessState]string{
	apiv1.WitnessState_WITNESS_STATE_ABSENT:       "is absent",
	apiv1.WitnessState_WITNESS_STATE_UNRESPONSIVE: "does not save their position",
	apiv1.WitnessState_WITNESS_STATE_EMPTY:        "has lost its data",
}

// Describe returns the state as the operator API shows it.
func (t *Tracker) Describe() *apiv1.Reconciliation {
	result := &apiv1.Reconciliation{State: t.GetState(), Generation: t.committed.RecordsId, WriteCount: t.committed.WriteCount, ConfirmationCode: t.getConfirmationCode()}
	dispute := t.lineage.Dispute
	var problems []string
	for _, w := range t.lineage.Witnesses {
		state := t.getWitnessState(w)
		result.Witnesses = append(result.Witnesses, &apiv1.WitnessStatus{Name: w.Name, State: state})
		if problem := witnessProblems[state]; problem != "" {
			problems = append(problems, fmt.Sprintf("store node %s %s", w.Name, problem))
		} else if dispute == "" && t.hasDisagreed(w) {
			dispute = t.refusals[getKey(w)].cause.Error()
		}
	}
	if dispute == "" && t.rollbackProof != nil {
		dispute = t.rollbackProof.Error()
	}
	witnessRemedy := strings.Join(problems, ", ") + "; start %s with its data, or run `drainless cluster reconcile`"
	switch {
	case result.State == apiv1.RecordsState_RECORDS_STATE_OPEN:
	case result.State == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION:
		result.Cause = dispute + "; " + Remedy
	case result.State == apiv1.RecordsState_RECORDS_STATE_UNWITNESSED:
		result.Cause = "the controllers change nothing without a witness of their records: " + fmt.Sprintf(witnessRemedy, "one")
	case len(problems) > 0:
		result.Cause = "the controllers' records are closed until every witness has checked them: " + fmt.Sprintf(witnessRemedy, "each")
	default:
		result.Cause = "the controllers' records are about to open"
	}
	return result
}
