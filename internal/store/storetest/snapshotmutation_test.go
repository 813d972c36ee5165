//go:build testhooks

package storetest_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
)

func TestSnapshotSimulationDetectsEveryMutation(t *testing.T) {
	const maxSeedCount = 2000
	for _, mutation := range []testhook.Mutation{
		testhook.CutBeforeSeal, testhook.ConfirmCutOnOneSegment, testhook.SkipCutLearning,
		testhook.SettleSealWatermark, testhook.DropPeerCuts, testhook.DropRetainedVersions, testhook.DropRetainedCopy,
		testhook.DiscardDeletedLayer, testhook.ReadUnlistedSnapshot, testhook.ListChangesFromOne,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			testhook.SetMutation(mutation)
			defer testhook.SetMutation("")
			for seed := *firstSeed; seed < *firstSeed+maxSeedCount; seed++ {
				if err := newSnapshotSimulation(seed).runWithSnapshots(); errors.Is(err, errWrongAnswer) {
					t.Logf("seed %d: %v", seed, err)
					testhook.SetMutation("")
					require.NoError(t, newSnapshotSimulation(seed).runWithSnapshots(), "without the mutation")
					return
				}
			}
			t.Fatalf("none of %d seeds gave a wrong answer", maxSeedCount)
		})
	}
}

func TestEachSnapshotScenarioFailsWithoutItsRule(t *testing.T) {
	defer testhook.SetMutation("")
	for mutation, checkRule := range snapshotRules {
		testhook.SetMutation(mutation)
		recorder := &failureRecorder{TB: t}
		var scenario sync.WaitGroup
		scenario.Go(func() { checkRule(recorder) })
		if scenario.Wait(); !recorder.hasFailed {
			t.Errorf("the scenario passes with the mutation %s", mutation)
		}
	}
}
