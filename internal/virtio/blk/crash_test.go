//go:build testhooks

package blk_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/inflight"
	"drainless/internal/virtio/virtioblk"
)

type simulatedCrash string

// runUntilCrash runs action and interrupts it at the crash point with index
// crashIndex. It returns the name of that point, or "" if action finished.
func runUntilCrash(crashIndex int, action func()) (name string) {
	testhook.SetCrashHandler(func(name string) {
		if crashIndex--; crashIndex < 0 {
			panic(simulatedCrash(name))
		}
	})
	defer func() {
		testhook.SetCrashHandler(nil)
		recovered := recover()
		crash, isCrash := recovered.(simulatedCrash)
		if recovered != nil && !isCrash {
			panic(recovered)
		}
		name = string(crash)
	}()
	action()
	return ""
}

func TestCrashAtEveryStepOfTakeAndComplete(t *testing.T) {
	reachedPoints := map[string]bool{}
	for _, firstIndex := range []uint16{0, 65533, 65534, 65535} {
		for crashIndex := 0; runCrashScenario(t, firstIndex, crashIndex, reachedPoints); {
			crashIndex++
		}
	}
	for _, name := range []string{
		"inflight.counter-stored", "inflight.marked", "blockdev.submit", "blockdev.status-written", "inflight.linked", "inflight.batch-head-stored",
		"inflight.batch-begun", "inflight.unmark", "inflight.unmarked", "inflight.used-index-stored",
	} {
		require.True(t, reachedPoints[name], name)
	}
}

// runCrashScenario crashes at crashIndex, and again at each of the first steps
// of the following start, on the same host and on another. It returns false
// once crashIndex is beyond the last crash point.
func runCrashScenario(t *testing.T, firstIndex uint16, crashIndex int, reachedPoints map[string]bool) bool {
	for variant := range 16 {
		secondCrashIndex, isMoved := variant/2, variant%2 == 1
		guestConfig := getDefaultGuestConfig()
		guestConfig.FirstIndex, guestConfig.MaxDataBytes = firstIndex, blockBytes
		f := newStoppedFixture(t, guestConfig)
		f.startDevice()
		requests := []*blktest.Request{
			blktest.NewWrite(0, 0, fillBytes(blockBytes, 1)),
			blktest.NewRead(0, blockBytes, blockBytes),
			blktest.NewRead(0, blockBytes, blockBytes),
			{Queue: 1, Type: virtioblk.TypeGetID, ReadBytes: virtioblk.SerialBytes},
			blktest.NewWrite(1, 0, fillBytes(blockBytes, 2)),
		}
		for _, request := range requests {
			_, err := f.guest.Submit(request)
			require.NoError(t, err)
		}
		name := runUntilCrash(crashIndex, func() {
			f.device.KickAll()
			f.storage.CompleteAll()
		})
		if name == "" {
			return false
		}
		reachedPoints[name] = true
		description := fmt.Sprintf("first index %d, crash %d at %s, variant %d", firstIndex, crashIndex, name, variant)

		// The guest runs on while the agent is down, and reuses the completed heads.
		_, err := f.guest.Reap()
		require.NoError(t, err, description)
		require.False(t, requests[4].IsDone && !requests[0].IsDone, description)
		f.createDevice()
		requests = append(requests, f.submitRead(0, blockBytes, blockBytes), f.submitRead(1, blockBytes, blockBytes))
		if isMoved {
			f.moveToNewHost()
		}
		runUntilCrash(secondCrashIndex, f.startDevice)
		f.createDevice()
		f.startDevice()
		f.storage.CompleteAll()

		_, err = f.guest.Reap()
		require.NoError(t, err, description)
		for _, request := range requests {
			require.True(t, request.IsDone && request.Status == virtioblk.StatusOK, description)
		}
		require.Equal(t, vdisk.StartReplay, f.getSession().Mode, description)
		require.Equal(t, requests[4].Data, f.storage.ReadBytes(0, blockBytes), description)
		f.device.Suspend()
		require.Zero(t, f.device.GetPendingCount(), description)
	}
	return true
}

func TestInterruptedImportRefusesToStartUntilRepeated(t *testing.T) {
	for crashIndex := 0; ; crashIndex++ {
		f := newFixture(t)
		requests := []*blktest.Request{f.submitRead(0, 0, blockBytes), f.submitRead(1, 0, blockBytes)}
		exported := f.device.ExportLog()
		f.createDeviceWithEmptyLog()
		if runUntilCrash(crashIndex, func() { require.NoError(t, f.device.ImportLog(exported)) }) == "" {
			require.Positive(t, crashIndex)
			return
		}
		f.createDevice()
		require.ErrorIs(t, f.device.Start(f.getStartConfig()), inflight.ErrIncompleteImport)
		require.ErrorIs(t, f.device.ImportLog(f.device.ExportLog()), inflight.ErrIncompleteImport)
		require.NoError(t, f.device.ImportLog(exported))
		f.startDevice()
		f.storage.CompleteAll()
		f.requireCompleted(requests...)
	}
}

func TestCrashInTheStartAfterAResetReplaysNothing(t *testing.T) {
	for crashIndex := 0; ; crashIndex++ {
		f := newFixture(t)
		f.submitWrite(0, 0, blockBytes, 1)
		f.submitWrite(1, 0, blockBytes, 2)
		f.device.Reset()
		f.bootGuest(getDefaultGuestConfig())
		if runUntilCrash(crashIndex, f.startDevice) == "" {
			require.Positive(t, crashIndex)
			return
		}
		require.Equal(t, vdisk.StartRecovery, f.getSession().Mode)
		f.createDevice()
		f.startDevice()
		require.Empty(t, f.getOperations())
	}
}

func TestDeviceMatchesByteArrayModelWithCrashes(t *testing.T) {
	for seed := range uint64(150) {
		m := newModel(t, seed)
		m.runStep = func(step func()) {
			sourceLog := m.config.Log
			if runUntilCrash(m.random.IntN(60), step) == "" {
				return
			}
			m.createDevice()
			if errors.Is(m.device.Start(m.getStartConfig()), inflight.ErrIncompleteImport) {
				// The destination crashed during the import, so the handoff rolls back.
				m.config.Log = sourceLog
			}
			m.createDevice()
			m.startDevice()
			m.device.KickAll()
		}
		require.NoError(t, m.checkRun(), "seed %d", seed)
	}
	branchCounts := testhook.GetBranchCounts()
	for _, name := range []string{"inflight.repair", "blockdev.late-reply", "blockdev.deferred-write", "blockdev.read-waits", "blockdev.read-modify-write"} {
		require.Positive(t, branchCounts[name], name)
	}
}

func TestModelDetectsEachMutation(t *testing.T) {
	t.Cleanup(func() { testhook.SetMutation("") })
	for mutation, expected := range map[testhook.Mutation]string{
		testhook.SkipReplay:       "missing completion",
		testhook.CompleteTwice:    "duplicate completion",
		testhook.DropOverlapOrder: "overlap order",
	} {
		testhook.SetMutation(mutation)
		isDetected := false
		for seed := uint64(0); seed < 100 && !isDetected; seed++ {
			err := newModel(t, seed).checkRun()
			isDetected = err != nil && strings.HasPrefix(err.Error(), expected)
		}
		require.True(t, isDetected, mutation)
	}
}
