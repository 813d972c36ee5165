package standin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/hugepage"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
	"drainless/internal/vmm/standin/spec"
)

func TestMigrationsKeepEveryRequest(t *testing.T) {
	for name, editSpec := range map[string]func(*apiv1.VmSpec){
		"open loop with bursts": func(vmSpec *apiv1.VmSpec) {
			vmSpec.GetStandin().Burst = &apiv1.Burst{EveryNs: 50e6, LengthNs: 10e6, Factor: 3}
		},
		"closed loop": func(vmSpec *apiv1.VmSpec) { vmSpec.GetStandin().Iops = 0 },
		"depth 1, sequential": func(vmSpec *apiv1.VmSpec) {
			vmSpec.Disks[0].QueueCount, vmSpec.Disks[0].QueueDepth, vmSpec.Disks[1].QueueDepth = 1, 1, 3
			vmSpec.GetStandin().Iops, vmSpec.GetStandin().AccessPattern = 0, apiv1.AccessPattern_ACCESS_PATTERN_SEQUENTIAL
		},
		"too few buffers": func(vmSpec *apiv1.VmSpec) {
			vmSpec.MemoryBytes, vmSpec.GetStandin().Iops = 2*mebibyte, 0
			vmSpec.GetStandin().BlockSizes[1] = &apiv1.BlockSizeWeight{SizeBytes: mebibyte, Weight: 0.02}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			vmSpec := newTestSpec()
			editSpec(vmSpec)
			vm := newTestVM(t, vmSpec)
			vm.shuffleCompletions()
			current := vm.bootCopy()
			for range 5 {
				current.waitForCompletions(50)
				current = current.migrate()
			}
			status := current.finishWorkload()
			require.Zero(t, status.ErrorCount)
			require.Equal(t, status.SubmittedCount, status.CompletedCount)
			report := vm.requireCleanHistory()
			require.EqualValues(t, 6, report.IncarnationCount)
			require.Equal(t, status.SubmittedCount, report.RequestCount)
			require.Empty(t, report.LostGuests)
		})
	}
}

func TestMigrationInEveryPhase(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.Disks[0].SizeBytes = 16 * mebibyte
	vmSpec.GetStandin().Prefill, vmSpec.GetStandin().WaitForStart = true, true
	vm := newTestVM(t, vmSpec)
	vm.holdStorage()
	current := vm.launchCopy(false).migrate() // Before its first step.
	current.waitForPending(1)
	current = current.migrate()
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_PREFILLING, current.getStatus().Phase)
	vm.releaseStorage()
	current.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_WAITING)
	current = current.migrate()
	const prefillRequestCount = (16 + 2) * mebibyte / spec.BlockBytes / spec.BulkRequestBlocks
	require.EqualValues(t, prefillRequestCount, current.getStatus().SubmittedCount)

	current.controlGuest(apiv1.GuestAction_GUEST_ACTION_START_WORKLOAD)
	current.waitForCompletions(20)
	vm.shuffleCompletions()
	current.controlGuest(apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD)
	for status := current.getStatus(); status.Phase != apiv1.GuestPhase_GUEST_PHASE_FINISHED; {
		current = current.migrate()
		// Each migration replays what is pending. Without this wait, replays could
		// arrive faster than a slow test machine completes them.
		expectedCount := current.getStatus().CompletedCount + 16
		vm.waitUntil("the guest has made progress", func() bool {
			status = current.getStatus()
			return status.CompletedCount >= expectedCount || status.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
		})
	}
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_FINISHED, current.migrate().getStatus().Phase)
	require.GreaterOrEqual(t, vm.requireCleanHistory().ReadBlockCount, uint64(prefillRequestCount*spec.BulkRequestBlocks))
}

func TestSmallGuestCarriesFullQueues(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	vm.holdStorage()
	source := vm.bootCopy()
	source.waitForPending(1024)
	destination := source.migrate()
	require.EqualValues(t, 1024, vm.readRecords(1, history.KindSuspend)[0].CarriedCount)

	firstStepCount := destination.getStatus().StepCount
	vm.waitUntil("the guest has run", func() bool { return destination.getStatus().StepCount > firstStepCount+100 })
	require.Zero(t, destination.getStatus().CompletedCount)
	require.Zero(t, destination.finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}

func TestMemoryIsEqualAtPauseAndLateRepliesChangeNothing(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.MemoryBytes, vmSpec.Disks = 48*mebibyte, vmSpec.Disks[:1]
	vmSpec.Disks[0].SizeBytes, vmSpec.Disks[0].QueueDepth = 8*mebibyte, 4
	standin := vmSpec.GetStandin()
	standin.Iops, standin.ReadRatio, standin.Prefill = 0, 0.9, true
	standin.BlockSizes = []*apiv1.BlockSizeWeight{{SizeBytes: mebibyte, Weight: 1}, {SizeBytes: 260 * kibibyte, Weight: 1}}
	vm := newTestVM(t, vmSpec)
	storage := vm.storages[0]
	source := vm.bootCopy()
	source.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_RUNNING)
	stopCompletions := vm.shuffleCompletions()

	migration := source.startMigration()
	for range 3 {
		migration.sendRound()
		source.waitForCompletions(20)
	}
	stopCompletions()
	source.waitForPending(32)
	// With the vCPU stopped and its pages sent, only the device's own marks can
	// bring the data of these reads to the destination.
	require.NoError(t, source.guest.Pause(vm.ctx, func() error {
		migration.sendRound()
		for migration.outgoing.GetRemainingBytes() < mebibyte {
			vm.waitUntil("a request is in storage", func() bool { return len(storage.GetPending()) > 0 })
			storage.Complete(storage.GetPending()[0])
		}
		return nil
	}))
	migration.loadState()
	migration.requireEqualMemory()

	pausedMemory := bytes.Clone(source.guest.memory.Guest)
	lateReadCount := 0
	for _, operation := range storage.GetPending() {
		if operation.Kind == vdisk.OperationRead {
			lateReadCount++
		}
	}
	require.Positive(t, lateReadCount)
	storage.CompleteAll()
	source.getStatus()
	requireEqualPages(t, pausedMemory, source.guest.memory.Guest)
	require.Zero(t, migration.outgoing.GetRemainingBytes())

	require.Zero(t, migration.commit().finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}

func TestLostDirtyPageIsDetected(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	source := vm.bootCopy()
	migration := source.startMigration()
	migration.sendRound()
	staleMemory := bytes.Clone(migration.destination.guest.memory.Guest)
	data := source.getLayout().Data
	var lostAddress uint64
	vm.waitUntil("a data page has changed", func() bool {
		for lostAddress = data.Address; lostAddress < data.Address+data.SizeBytes; lostAddress += spec.PageBytes {
			if !bytes.Equal(staleMemory[lostAddress:][:spec.PageBytes], source.guest.memory.Guest[lostAddress:][:spec.PageBytes]) {
				return true
			}
		}
		return false
	})
	migration.pauseSource()
	migration.loadState()
	copy(migration.destination.guest.memory.Guest[lostAddress:][:spec.PageBytes], staleMemory[lostAddress:])

	require.EqualValues(t, 1, migration.commit().finishWorkload().ErrorCount)
	require.EqualValues(t, 1, vm.checkHistory().Violations[check.MemoryMismatch])
	require.Equal(t, lostAddress, vm.readRecords(2, history.KindMemoryMismatch)[0].Address)
}

func TestRollbackResumesPendingRequests(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.shuffleCompletions()
	source := vm.bootCopy()
	for range 3 {
		migration := source.startMigration()
		migration.sendRound()
		migration.pauseSource()
		migration.loadState()
		require.NoError(t, source.guest.Resume(vm.ctx))
		require.NoError(t, migration.outgoing.Close())
		migration.destination.destroy()
		source.waitForCompletions(50)
	}
	source.migrate().finishWorkload()
	require.EqualValues(t, 2, vm.requireCleanHistory().IncarnationCount)
}

func TestResumeRestartsDevicesAfterAPauseThatWasNeverSent(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.shuffleCompletions()
	source := vm.bootCopy()
	source.waitForCompletions(50)
	ctx, cancel := context.WithCancel(vm.ctx)
	cancel()
	require.ErrorIs(t, source.guest.SuspendAndPause(ctx, source.suspendDevices), context.Canceled)
	require.NoError(t, source.guest.Resume(vm.ctx))
	source.waitForCompletions(50)
	require.Zero(t, source.finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}

func TestDrainCarriesNothing(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	vm.holdStorage()
	source := vm.bootCopy()
	source.waitForPending(1024)
	migration := source.startMigration()
	migration.sendRound()

	drainErr := errors.New("drain failed")
	require.ErrorIs(t, source.guest.Pause(vm.ctx, func() error { return drainErr }), drainErr)
	require.Error(t, migration.outgoing.SendFinal(vm.ctx))
	require.NoError(t, source.guest.Resume(vm.ctx))
	require.NoError(t, source.guest.Pause(vm.ctx, func() error {
		drained := make(chan struct{})
		source.devices[0].Drain(func() { close(drained) })
		vm.releaseStorage()
		<-drained
		return nil
	}))
	require.Zero(t, source.getStatus().CompletedCount, "the stopped vCPU must not see the completions")
	migration.loadState()
	migration.requireEqualMemory()
	migration.commit().finishWorkload()
	require.Zero(t, vm.readRecords(1, history.KindSuspend)[0].CarriedCount)
	vm.requireCleanHistory()
}

func TestCancelledRoundLosesNoPage(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	migration := vm.bootCopy().startMigration()
	ctx, cancel := context.WithCancel(vm.ctx)
	migration.editChunk = func([]byte) { cancel() }
	require.ErrorIs(t, migration.outgoing.SendRound(ctx), context.Canceled)
	require.GreaterOrEqual(t, migration.outgoing.GetRemainingBytes(), vm.spec.MemoryBytes-64*spec.PageBytes)
	require.ErrorContains(t, migration.destination.guest.FinishIncoming(vm.ctx), "last memory chunk")
	require.ErrorContains(t, migration.destination.guest.Resume(vm.ctx), "incoming migration")
	_, err := migration.source.guest.StartOutgoing(migration)
	require.ErrorContains(t, err, "already has an outgoing migration")

	migration.pauseSource()
	migration.loadState()
	migration.requireEqualMemory()
	require.ErrorContains(t, migration.destination.guest.LoadChunk(migration.chunk), "no open incoming migration")
}

// The edit makes the chunks claim a source clock that is an hour ahead. The
// guest's memory still has the true clock, so to the destination the pause has
// lasted an hour, if and only if it converts times by the chunks' clock.
func TestGuestTimeFollowsSourceClock(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.GetStandin().Iops = 0.1
	vm := newTestVM(t, vmSpec)
	migration := vm.bootCopy().startMigration()
	migration.editChunk = func(chunk []byte) {
		if chunk[0] != pagesChunkVersion {
			byteOrder.PutUint64(chunk[16:], byteOrder.Uint64(chunk[16:])+uint64(time.Hour))
		}
	}
	migration.pauseSource()
	migration.loadState()
	migration.commit().finishWorkload()

	var delays []time.Duration
	for _, record := range vm.readRecords(2, history.KindSubmission) {
		if delay := record.Time - record.Submission.ScheduledTime; delay > 10*time.Minute {
			delays = append(delays, delay)
		}
	}
	require.InDelta(t, 300, len(delays), 70, "arrivals in the first 50 minutes of the pause")
	require.InDelta(t, time.Hour, delays[0], float64(5*time.Minute))
}

func TestThrottleSlowsStepsUntilClose(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.GetStandin().DirtyBytesPerSecond = 0 // Idle steps do not depend on the machine's load.
	vm := newTestVM(t, vmSpec)
	source := vm.bootCopy()
	// getStepRateBounds returns bounds on the steps per second.
	getStepRateBounds := func() (low, high float64) {
		outerStart, startCount, innerStart := time.Now(), source.getStatus().StepCount, time.Now()
		source.waitForCompletions(200)
		innerTime, stepCount, outerTime := time.Since(innerStart), source.getStatus().StepCount-startCount, time.Since(outerStart)
		return float64(stepCount-1) / outerTime.Seconds(), float64(stepCount+1) / innerTime.Seconds()
	}
	requireStepRate := func(expected float64) {
		t.Helper()
		low, high := getStepRateBounds()
		require.True(t, low <= expected*1.01 && expected*0.99 <= high, "expected %v steps per second, got %v to %v", expected, low, high)
	}
	requireStepRate(10000)
	migration := source.startMigration()
	require.Error(t, migration.outgoing.SetThrottle(vm.ctx, 1))
	require.NoError(t, migration.outgoing.SetThrottle(vm.ctx, 0.9))
	requireStepRate(1000)
	require.NoError(t, migration.outgoing.Close())
	requireStepRate(10000)

	migration = source.startMigration()
	require.NoError(t, migration.outgoing.SetThrottle(vm.ctx, 0.5))
	requireStepRate(5000)
	source.restartAgent()
	requireStepRate(10000)
}

func TestSaturatedGuestObeysCommands(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.GetStandin().DirtyBytesPerSecond, vmSpec.GetStandin().Iops = 1<<40, 200
	vm := newTestVM(t, vmSpec)
	source := vm.bootCopy()
	source.waitForCompletions(5)
	source.restartAgent()
	source.waitForCompletions(20)
	require.Zero(t, source.migrate().finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}

func TestLaunchLeavesNoPageFaultOnGuestMemory(t *testing.T) {
	vm := newTestVM(t, newTestSpec())
	migration := vm.bootCopy().startMigration()
	migration.pauseSource()
	requireResident := func(pid int, headerPattern, description string) {
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
		require.NoError(t, err)
		match := regexp.MustCompile(`(?ms)` + headerPattern + `.*?Rss: +(\d+) kB`).FindSubmatch(mappings)
		require.NotNil(t, match, description)
		require.Equal(t, strconv.Itoa(int(vm.spec.MemoryBytes)/kibibyte), string(match[1]), description)
	}
	// A count of the thread's faults would include those of Go's heap.
	requireResident(os.Getpid(), fmt.Sprintf("^%x-", &migration.source.guest.memory.Guest[0]), "memory mapped in the source's agent")
	requireResident(os.Getpid(), fmt.Sprintf("^%x-", &migration.destination.guest.memory.Guest[0]), "memory mapped in the destination's agent")
	requireResident(migration.destination.getPID(), "memfd:guest-memory", "memory mapped in the guest process")
	require.NoError(t, migration.outgoing.SendFinal(vm.ctx))
}

func TestGuestWithHugePagesMovesTwice(t *testing.T) {
	vmSpec := newTestSpec()
	vmSpec.MemoryBytes = hugepage.MinMemoryBytes + 3*spec.PageBytes
	vm := newTestVM(t, vmSpec)
	current := vm.bootCopy()
	for range 2 {
		current.waitForCompletions(20)
		current = current.migrate()
	}
	require.Zero(t, current.finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}
