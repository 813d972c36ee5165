package grants

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecide(t *testing.T) {
	// surveyed has a current survey of a quorum, before which every holder had answered.
	surveyed := func(edit func(*Facts)) Facts {
		facts := Facts{HasSynced: true, Survey: SurveyWithQuorum, ExcludedScope: AnyVM, ExcludedScopeAtSurvey: AnyVM}
		edit(&facts)
		return facts
	}
	var (
		permitted  = Decision{}
		reconciled = Decision{CanReconcile: true}
		pending    = Decision{Blocker: AnswersPending}
		survey     = Decision{Blocker: AnswersPending, NeedsSurvey: true}
		unresolved = Decision{Blocker: HolderUnresolved}
		noQuorum   = Decision{Blocker: NoQuorum}
	)
	repeat := func(decision Decision) [4]Decision { return [4]Decision{decision, decision, decision, decision} }
	exceptRecovery := func(decision, recovery Decision) [4]Decision {
		return [4]Decision{decision, decision, decision, recovery}
	}
	purposes := [4]Purpose{ForStop, ForDeletion, ForGrant, forRecovery}
	for name, test := range map[string]struct {
		facts Facts
		// expected is in the order of purposes.
		expected [4]Decision
	}{
		"reconciled without a quorum": {Facts{IsReconciled: true, Quorum: QuorumMissing}, exceptRecovery(permitted, unresolved)},
		"no survey":                   {Facts{}, exceptRecovery(survey, unresolved)},
		"complete survey":             {surveyed(func(*Facts) {}), exceptRecovery(reconciled, permitted)},
		"expired survey":              {surveyed(func(f *Facts) { f.IsSurveyExpired = true }), exceptRecovery(survey, permitted)},
		"deleted": {
			surveyed(func(f *Facts) { f.IsDeleted = true }),
			[4]Decision{permitted, permitted, {Blocker: DiskDeleted}, {Blocker: DiskDeleted}},
		},
		"possibly discarded quorum": {
			surveyed(func(f *Facts) { f.MayLackRecovery = true }),
			[4]Decision{permitted, permitted, {Blocker: RecoveryUnknown}, {Blocker: RecoveryUnknown}},
		},
		"possibly discarded quorum before the sync": {
			surveyed(func(f *Facts) { f.MayLackRecovery, f.HasSynced = true, false }),
			[4]Decision{permitted, permitted, pending, pending},
		},
		"absent holder":                 {surveyed(func(f *Facts) { f.ExcludedScope = NoVM }), repeat(unresolved)},
		"absent holder before the sync": {surveyed(func(f *Facts) { f.ExcludedScope, f.HasSynced = NoVM, false }), exceptRecovery(pending, unresolved)},
		"holder answered after the survey began": {
			surveyed(func(f *Facts) { f.ExcludedScopeAtSurvey = NoVM }), exceptRecovery(survey, permitted),
		},
		"holder has a VM without a record": {
			surveyed(func(f *Facts) { f.ExcludedScope = RecordedVM }), [4]Decision{permitted, unresolved, unresolved, unresolved},
		},
		"survey timed out": {
			surveyed(func(f *Facts) { f.Survey = SurveyTimedOut }), exceptRecovery(Decision{Blocker: StoreUnresponsive}, permitted),
		},
		"quorum is changing": {surveyed(func(f *Facts) { f.Quorum = QuorumExpected }), exceptRecovery(pending, permitted)},
		"no quorum": {
			surveyed(func(f *Facts) { f.Quorum, f.Survey = QuorumMissing, SurveyWithoutQuorum }),
			[4]Decision{permitted, permitted, noQuorum, permitted},
		},
		"no quorum, and a voter may return": {
			surveyed(func(f *Facts) { f.Quorum, f.Survey, f.AwaitsVoter = QuorumMissing, SurveyWithoutQuorum, true }),
			[4]Decision{{Blocker: VoterAbsent}, {Blocker: VoterAbsent}, noQuorum, permitted},
		},
		"quorum has returned since the survey": {surveyed(func(f *Facts) { f.Survey = SurveyWithoutQuorum }), exceptRecovery(survey, permitted)},
	} {
		t.Run(name, func(t *testing.T) {
			for index, purpose := range purposes {
				require.Equal(t, test.expected[index], test.facts.Decide(purpose), "purpose %d", purpose)
			}
		})
	}
}
