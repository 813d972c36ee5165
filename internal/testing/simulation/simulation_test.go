//go:build testhooks

package simulation

import (
	"io"
	"os"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
)

const quickSeedCount = 300

// requiredBranches must each run within the quick seeds.
var requiredBranches = []string{
	"blockdev.deferred-write", "blockdev.read-modify-write", "blockdev.read-waits", "inflight.repair",
	"client.configuration-changed", "client.deposed", "client.hedged-read", "client.never-attached",
	"client.payload-stale", "client.recovery-rewrite",
	"controller.adopted_configuration", "controller.corrected_owner", "controller.ended_before_first_report",
	"controller.replace_member", "controller.stop_superseded", "controller.store_rolled_back", "controller.uncleared_hosts",
	"controller.share_group", "controller.split_group", "controller.summed_hello", "controller.rebalance",
	"engine.checkpoint", "engine.commit-restored", "engine.read-corrupt", "engine.retire-file",
	"handoff.abort_loaded", "handoff.undo_commit", "handoff.aborted_after_release", "handoff.deposed", "handoff.discard_released",
	"handoff.in_doubt", "handoff.pause_deadline", "handoff.repeated_commit", "handoff.resolved_by_fence",
	"handoff.uncleared_hosts", "handoff.unknown_attempt",
	"blockdev.late-reply", "client.outcome-before-stop", "client.outcome-before-replay", "client.outcome-local", "client.outcome-spans-segments",
	"client.outcome-of-changed-payload", "client.outcome-of-other-boot", "client.outcome-of-other-configuration", "client.outcome-in-joint-configuration",
	"handoff.abort_resume", "handoff.unrecorded_pause", "volume.hold_stopped_disk",
	"client.recovery-zero-range", "controller.abandon_move", "controller.adopted_successor", "controller.promote_learner",
	"engine.commit-lost", "replica.ballot-rejected", "replica.generation-discarded", "replica.owner-awaited", "replica.peer-seal-behind",
	"replica.copied-settled", "replica.copied-unsettled", "replica.not-voting", "replica.rebuilt", "replica.request-deferred",
	"client.inconclusive-read",
	"replica.rollback-detected", "replica.seal-missing", "replica.seals-pruned", "replica.stale-configuration", "replica.stale-write",
}

// requiredCounts must each be positive within the quick seeds, as must every kind of fault.
var requiredCounts = []string{
	"crash.record.before-save", "crash.record.after-save", "crash.client.state", "crash.blockdev.status-written",
	"crash.blockdev.submit", "crash.inflight.initialize", "crash.inflight.counter-stored", "crash.inflight.marked",
	"crash.inflight.linked", "crash.inflight.batch-head-stored", "crash.inflight.batch-begun", "crash.inflight.unmark",
	"crash.inflight.unmarked", "crash.inflight.used-index-stored", "crash.inflight.import",
	"outcome.completed", "outcome.rolled_back", "outcome.refused", "outcome.cancelled", "outcome.abandoned",
	"request.forwarded", "forwarding.fault-at-start", "forwarding.fault-at-send", "forwarding.fault-at-delivery",
	"records.confirmed", "records.refused-node", "wave.started", "wave.hook", "rebalance",
	"message.lost", "message.duplicated", "request.carried", "disk-recovery", "restore.across-stop", "restore.reused-disk", "record.refused", "report.discarded-store-states",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(GCPercent)
	os.Exit(m.Run())
}

func requireNoViolation(t *testing.T, seed uint64, result Result) {
	t.Helper()
	if result.Violation != nil {
		t.Fatalf("%v\nreplay it with: make simulate SIMULATE_FLAGS='-trace %d'", result.Violation, seed)
	}
}

func TestQuickSeedsKeepThePromisesAndReachTheRareBranches(t *testing.T) {
	branchCountsBefore, totals := testhook.GetBranchCounts(), map[string]uint64{}
	for seed := uint64(1); seed <= quickSeedCount; seed++ {
		result := Run(seed, nil)
		requireNoViolation(t, seed, result)
		require.GreaterOrEqual(t, result.Counts["handoff"], uint64(HandoffsPerSeed))
		var faultCount uint64
		for _, kind := range faultKinds {
			if !kind.isDeferred {
				faultCount += result.Counts[kind.name]
			}
		}
		require.GreaterOrEqual(t, faultCount, result.Counts["handoff"], "seed %d", seed)
		for name, count := range result.Counts {
			totals[name] += count
		}
	}
	branchCounts := testhook.GetBranchCounts()
	for _, name := range requiredBranches {
		require.Greater(t, branchCounts[name], branchCountsBefore[name], "branch %s", name)
	}
	for _, name := range requiredCounts {
		require.Positive(t, totals[name], name)
	}
	for _, kind := range faultKinds {
		require.Positive(t, totals[kind.name], kind.name)
	}
}

// Too few ordinary seeds reach this branch for the quick ones to include one, so these draw only its fault.
func TestRefusedWritesKeepThePromisesAndReachAFullUnverifiedVoter(t *testing.T) {
	const seedCount, branch = 20, "replica.refused-version"
	scenario := detection{property: Membership, faults: []string{"refused-writes"}, adjustProfile: func(p *profile) { p.hasCorruption, p.maxSealCount = false, 0 }}
	countBefore := testhook.GetBranchCounts()[branch]
	for seed := uint64(1); seed <= seedCount; seed++ {
		require.Nil(t, runWithProfile(seed, nil, scenario.createProfile).Violation, "seed %d", seed)
	}
	require.Greater(t, testhook.GetBranchCounts()[branch], countBefore)
}

func TestSeedReplaysExactlyWithAndWithoutATrace(t *testing.T) {
	hashes := map[uint64]bool{}
	for seed := uint64(1); seed <= 20; seed++ {
		first, second := Run(seed, nil), Run(seed, io.Discard)
		require.Equal(t, first, second, "seed %d", seed)
		hashes[first.TraceHash] = true
	}
	require.Len(t, hashes, 20, "different seeds have different hashes")
}
