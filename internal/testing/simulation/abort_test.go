//go:build testhooks

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
)

// The destination kills a VMM that is frozen after Commit. Its second save from then on is that of Aborted.
func TestAgentCrashAfterTheKillOfAFrozenDestinationKeepsTheGuest(t *testing.T) {
	checkCrashWithFrozenDestination(t, "record.before-save", 2, 2*handoff.VMMTimeout, false)
}

// The first save is that of the forbidden step. Without it the next agent sends Running, so the guest must run.
func TestAgentCrashBeforeTheKillOfAFrozenDestinationKeepsTheGuest(t *testing.T) {
	checkCrashWithFrozenDestination(t, "record.before-save", 1, 2*handoff.VMMTimeout, true)
}

// The VMM thaws before the next agent times out. Its Resume raises the fence, which rules out Aborted, so the guest must run.
func TestAgentCrashAfterTheRecordOfAForbiddenStepKeepsTheGuest(t *testing.T) {
	checkCrashWithFrozenDestination(t, "record.after-save", 1, handoff.VMMTimeout*3/2, true)
}

func checkCrashWithFrozenDestination(t *testing.T, crashPoint string, saveNumber int, freezeDuration time.Duration, isMoveExpected bool) {
	for seed := uint64(1); seed <= 2; seed++ {
		w := &world{seed: seed, result: Result{Counts: map[string]uint64{}}, faults: faultState{isSettling: true, firstPhase: phaseNone}}
		w.startCluster(func(*storetest.Scheduler) profile {
			return profile{hostCount: 2, storeCount: 3, maxStepDelay: 20 * time.Microsecond}
		})
		w.waitUntil("the VM is created", w.createVM)
		w.waitUntil("the VM is running", w.isMigratable)
		source, destination := w.hosts[0], w.hosts[1]
		if w.getVM().Host != source.name {
			source, destination = destination, source
		}
		w.migrateVM()
		require.True(t, w.RunUntil(time.Second, func() bool { return destination.loadRecord().State == nodepb.CopyState_COPY_STATE_RUNNING }))
		destination.directories[0].guest.thawTime = w.Now() + freezeDuration
		destination.crashPrefix, destination.crashCountdown = crashPoint, saveNumber
		w.waitUntilSettled()

		requireNoViolation(t, seed, w.result)
		require.EqualValues(t, 1, w.result.Counts["crash."+crashPoint])
		expectedHost := source
		if isMoveExpected {
			expectedHost = destination
		}
		require.Equal(t, expectedHost.name, w.getVM().Host)
		source.agent.stopCoroutines()
		destination.agent.stopCoroutines()
	}
}
