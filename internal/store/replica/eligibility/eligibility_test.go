package eligibility

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each input matches exactly one row. Its columns are the role, the action, and the bits of IsBootConfirmed,
// IsVerified, NeedsNoWitness, a checked owner, IsWitnessed and IsFromAllVoters.
func TestDecideMatchesTheTableForEveryInput(t *testing.T) {
	rows := map[Decision]*regexp.Regexp{
		NotMember:       regexp.MustCompile(`none`),
		Incomplete:      regexp.MustCompile(`rebuilding|seed (vote|reject)|learner (catch-up|copy)`),
		BootUnconfirmed: regexp.MustCompile(`(learner (vote|reject)|voter \S+) 0`),
		OwnerAwaited:    regexp.MustCompile(`(seed copy .|voter copy 1).00`),
		WitnessAwaited:  regexp.MustCompile(`(seed copy .|voter copy 1).010`),
		Unverified:      regexp.MustCompile(`(learner|voter) vote 10|(seed copy .|voter copy 1)00110`),
		Eligible: regexp.MustCompile(`(learner|voter) (vote 11|reject 1)|seed catch-up|voter catch-up 1|` +
			`(seed copy .|voter copy 1)(.1|1011|00111)`),
	}
	for role, roleName := range []string{"none", "rebuilding", "seed", "learner", "voter"} {
		for action, actionName := range []string{"vote", "reject", "catch-up", "copy"} {
			for bits := range uint32(64) {
				state := State{Role: Role(role), IsBootConfirmed: bits&32 != 0, IsVerified: bits&16 != 0, CheckedGrant: bits & 4}
				purpose := Purpose{Action: Action(action), OwnerGrant: 4, NeedsNoWitness: bits&8 != 0, IsWitnessed: bits&2 != 0, IsFromAllVoters: bits&1 != 0}
				input := fmt.Sprintf("%s %s %06b", roleName, actionName, bits)
				for decision, row := range rows {
					require.Equal(t, row.MatchString(input), Decide(state, purpose) == decision, "input %q, decision %d", input, decision)
				}
			}
		}
	}
}

func TestApplyVerifiesOnlyWithSufficientEvidence(t *testing.T) {
	voter := Membership{Role: RoleVoter, Peers: []uint64{1, 2}}
	for name, test := range map[string]struct {
		evidence   []Evidence
		isVerified bool
	}{
		"witnesses and owner":         {[]Evidence{voter, BootConfirmation{}, OwnerCheck{1}}, false},
		"exact position":              {[]Evidence{voter, ExactPosition{}}, true},
		"position of a former member": {[]Evidence{ExactPosition{}, voter}, false},
		"one peer twice":              {[]Evidence{voter, PeerCheck{1, false}, PeerCheck{1, true}}, false},
		"both peers":                  {[]Evidence{voter, PeerCheck{1, false}, PeerCheck{2, true}}, true},
		"replaced peer":               {[]Evidence{voter, PeerCheck{1, false}, Membership{Role: RoleVoter, Peers: []uint64{2, 3}}, PeerCheck{2, false}}, false},
		"finished copy":               {[]Evidence{Membership{Role: RoleLearner, HasNoEarlierVotes: true}, voter}, true},
		"removal":                     {[]Evidence{Membership{HasNoEarlierVotes: true}, voter}, false},
	} {
		var state State
		for _, evidence := range test.evidence {
			state = Apply(state, evidence)
		}
		require.Equal(t, test.isVerified, state.IsVerified, name)
	}
}

func TestEarlierOwnerDoesNotLowerTheCheckedGrant(t *testing.T) {
	require.EqualValues(t, 2, Apply(Apply(State{}, OwnerCheck{2}), OwnerCheck{1}).CheckedGrant)
}
