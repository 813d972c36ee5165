package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// refusalLifetime exceeds the time between two attempts of a refused node.
const refusalLifetime = 10 * time.Second

// maxParentTermCount bounds Lineage.Parent, which every transaction stores.
const maxParentTermCount = 8

// getConfirmationCode returns "" if the records are open, and have lately refused no node.
func (t *Tracker) getConfirmationCode() string {
	if t.GetState() == apiv1.RecordsState_RECORDS_STATE_OPEN && t.now.Sub(t.refusalTime) >= refusalLifetime {
		return ""
	}
	return fmt.Sprintf("%08x", getCurrentTerm(t.config.Lineage).Id>>32)
}

// Confirm starts a new generation from the records as they are. isApplied is false until
// a later term, which has marked the records as restored, gets the same code.
func (t *Tracker) Confirm(code string) (isApplied bool, err error) {
	switch expected := t.getConfirmationCode(); {
	case code == "":
		return false, errors.New("the confirmation code is empty")
	case code == t.config.Lineage.ConfirmationCode && (t.config.Lineage.IsNewGeneration || t.phase == phaseOpen):
		return true, nil
	case t.lineage.RecordsId != t.config.Lineage.RecordsId:
		return false, nil
	case expected == "":
		return false, errors.New("the records are open and refuse no node, so there is nothing to confirm")
	case code != expected:
		return false, fmt.Errorf("the confirmation code %.20q is not the current one; run `drainless cluster reconcile` again", code)
	}
	witnesses, term := t.listPresentWitnesses(), getCurrentTerm(t.lineage)
	parent := &record.Lineage{RecordsId: t.lineage.RecordsId, TermStarts: t.lineage.TermStarts[max(0, len(t.lineage.TermStarts)-maxParentTermCount):]}
	unchecked := t.listUncheckedWitnesses()
	t.editLineage()
	t.lineage = &record.Lineage{
		RecordsId: newGenerationID(t.lineage.RecordsId, t.config.Random), AcceptedTerm: max(term.Term+1, uint64(t.now.UnixMilli())), NeedsRestoreMarks: true, IsNewGeneration: true,
		ConfirmationCode: code, Witnesses: witnesses, TermStarts: []*record.TermStart{{Term: term.Term, Id: term.Id}}, Parent: parent,
		UncheckedWitnesses: unchecked,
	}
	return false, nil
}

// listUncheckedWitnesses returns the absent witnesses, if only their absence keeps the records closed.
func (t *Tracker) listUncheckedWitnesses() []*record.Witness {
	if t.phase != phaseClosed || t.lineage.Dispute != "" || t.lineage.IsNewGeneration || slices.ContainsFunc(t.lineage.Witnesses, t.hasDisagreed) || t.rollbackProof != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.lineage.Witnesses), t.isAgreeing)
}

// containsPosition is stricter than CheckPosition: position must be in one of the terms of lineage, which may be nil.
func containsPosition(lineage *record.Lineage, position *nodepb.LogPosition) bool {
	isOwnTerm := func(start *record.TermStart) bool { return start.Id != 0 && start.Id == position.GetTermId() }
	return slices.ContainsFunc(lineage.GetTermStarts(), isOwnTerm) && position.RecordsId == lineage.RecordsId && CheckPosition(lineage, position, time.Time{}) == nil
}

// checkReturnedWitnesses completes the check that a confirmation has cut short.
func (t *Tracker) checkReturnedWitnesses() {
	hasAgreed := func(w *record.Witness) bool {
		return slices.ContainsFunc(t.sessionsByNode[getKey(w)], func(s *session) bool { return s.agreesWithParent })
	}
	if slices.ContainsFunc(t.lineage.UncheckedWitnesses, hasAgreed) {
		lineage := t.editLineage()
		lineage.UncheckedWitnesses = slices.DeleteFunc(lineage.UncheckedWitnesses, hasAgreed)
		lineage.NeedsStartPermits = len(lineage.UncheckedWitnesses) == 0
	}
}

// listPresentWitnesses returns the witnesses of a new generation: those that are running, and
// other store nodes in place of the rest. Records without witnesses get theirs once they are open.
func (t *Tracker) listPresentWitnesses() (witnesses []*record.Witness) {
	var present []*record.Witness
	for _, s := range t.sessions.Values() {
		if t.isResponsive(s) {
			present = append(present, s.node)
		}
	}
	for _, refused := range t.refusals {
		if t.now.Sub(refused.time) < refusalLifetime {
			present = append(present, refused.node)
		}
	}
	countRecords := func(node *record.Witness) int {
		return countFunc(t.lineage.Witnesses, func(w *record.Witness) bool { return getKey(w) == getKey(node) })
	}
	slices.SortStableFunc(present, func(a, b *record.Witness) int {
		return cmp.Or(countRecords(b)-countRecords(a), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	for _, node := range present {
		if len(witnesses) < len(t.lineage.Witnesses) && !sharesFailureDomain(witnesses, node) {
			witnesses = append(witnesses, proto.CloneOf(node))
		}
	}
	return witnesses
}
