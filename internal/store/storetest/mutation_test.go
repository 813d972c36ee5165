//go:build testhooks

package storetest_test

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
)

// newFocusedSimulation makes the faults more frequent that some of the mutations
// need in combination. The plain mix takes hundreds of seeds to find them.
func newFocusedSimulation(seed uint64, mutation testhook.Mutation) *simulation {
	s := newSimulation(seed)
	switch mutation {
	case testhook.DropSealInheritance:
		s.addAction(s.coldStart, 8)
		s.addAction(s.submitWrite, 20)
	case testhook.DropConfigurationRule:
		s.addAction(s.replaceMember, 10)
		s.addAction(s.handOff, 5)
	case testhook.DropOldMajority, testhook.DropNewMajority, testhook.CopyFromOneSource, testhook.DropUnsettledCopy, testhook.KeepEarlierCopy:
		s.addAction(s.replaceMember, 6)
		s.addAction(s.submitWrite, 10)
	}
	return s
}

func TestSimulationDetectsEveryMutation(t *testing.T) {
	const maxSeedCount = 5000
	for _, mutation := range []testhook.Mutation{
		testhook.DropFence, testhook.DropVersions, testhook.DropSeal, testhook.DropSealInheritance,
		testhook.DropRecoveryRewrite, testhook.DropPreviousData, testhook.VoteBeforeRebuild, testhook.DropConfigurationRule,
		testhook.DropOldMajority, testhook.DropNewMajority, testhook.CopyFromOneSource, testhook.DropUnsettledCopy, testhook.KeepEarlierCopy,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			testhook.SetMutation(mutation)
			defer testhook.SetMutation("")
			for seed := *firstSeed; seed < *firstSeed+maxSeedCount; seed++ {
				// A timeout or a difference between replicas is not yet a wrong answer.
				if err := newFocusedSimulation(seed, mutation).run(); errors.Is(err, errWrongAnswer) {
					t.Logf("seed %d: %v", seed, err)
					testhook.SetMutation("")
					require.NotErrorIs(t, newFocusedSimulation(seed, mutation).run(), errWrongAnswer, "without the mutation")
					return
				}
			}
			t.Fatalf("none of %d seeds gave a wrong answer", maxSeedCount)
		})
	}
}

func TestSimulationReachesRareBranches(t *testing.T) {
	branches := []string{
		"client.configuration-changed", "client.deposed", "client.hedged-read", "client.never-attached",
		"client.payload-stale", "client.recovery-rewrite", "replica.copied-settled", "replica.copied-unsettled",
		"replica.not-voting", "replica.rebuilt", "replica.request-deferred", "replica.rollback-detected",
		"replica.seal-missing", "replica.seals-pruned", "replica.stale-configuration", "replica.stale-write",
		"replica.owner-awaited", "engine.read-corrupt",
	}
	before := testhook.GetBranchCounts()
	for seed := range uint64(60) {
		require.NoError(t, newSimulation(seed).run(), "seed %d", seed)
	}
	after := testhook.GetBranchCounts()
	for _, branch := range branches {
		require.Greater(t, after[branch], before[branch], branch)
	}
}

// failureRecorder ends a scenario at its first failed assertion, without failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }
func (r *failureRecorder) FailNow()              { runtime.Goexit() }

func TestEachMembershipScenarioFailsWithoutItsRule(t *testing.T) {
	defer testhook.SetMutation("")
	for mutation, checkRule := range membershipRules {
		testhook.SetMutation(mutation)
		recorder := &failureRecorder{TB: t}
		var scenario sync.WaitGroup
		scenario.Go(func() { checkRule(recorder) })
		if scenario.Wait(); !recorder.hasFailed {
			t.Errorf("the scenario passes with the mutation %s", mutation)
		}
	}
}
