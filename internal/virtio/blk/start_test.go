package blk_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

// observedStorage calls its functions before the wrapped methods.
type observedStorage struct {
	vdisk.Storage
	vdisk.Session
	onStart, onSubmit func()
}

func (s observedStorage) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	if s.onStart != nil {
		s.onStart()
	}
	var err error
	s.Session, err = s.Storage.Start(mode, complete)
	return s, err
}

func (s observedStorage) Submit(requests []*vdisk.Request) {
	if s.onSubmit != nil {
		s.onSubmit()
	}
	s.Session.Submit(requests)
}

func TestRequestIsLoggedBeforeDispatch(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	loggedCount := 0
	f.config.Storage = observedStorage{Storage: f.storage, onSubmit: func() {
		successor, err := blk.New(f.config)
		require.NoError(t, err)
		loggedCount = successor.GetPendingCount()
	}}
	f.createDevice()
	f.startDevice()
	f.submitWrite(0, 0, blockBytes, 1)
	require.Equal(t, 1, loggedCount)
}

func TestEveryStartReplaysInCounterOrderThenScansThenInterrupts(t *testing.T) {
	for name, restartDevice := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// The first request frees head 0 for the last, so head order differs
			// from counter order, and the counters are more than 2,048 apart.
			first := f.submitWrite(0, 9*blockBytes, blockBytes, 9)
			requests := []*blktest.Request{f.submitWrite(1, 0, blockBytes, 1), f.submitWrite(0, blockBytes, blockBytes, 1)}
			f.storage.Complete(f.getOperations()[0])
			f.requireCompleted(first)
			for range 3000 {
				read := f.submitRead(1, 9*blockBytes, sectorBytes)
				f.storage.Complete(f.getOperations()[2])
				f.requireCompleted(read)
			}
			requests = append(requests, f.submitWrite(1, 2*blockBytes, blockBytes, 1), f.submitWrite(0, 3*blockBytes, blockBytes, 1))
			f.device.Suspend()
			requests = append(requests, f.submitWrite(1, 4*blockBytes, blockBytes, 1))
			previous := f.getSession()

			for range 2 {
				clear(f.interruptCounts)
				restartDevice(f)
				var blocks []uint64
				for _, operation := range f.getOperations() {
					blocks = append(blocks, operation.FirstBlock)
				}
				require.Equal(t, []uint64{0, 1, 2, 3, 4}, blocks)
				require.Equal(t, []int{1, 1}, f.interruptCounts)
			}
			require.Greater(t, f.getSession().Epoch, previous.Epoch)
			require.Equal(t, vdisk.StartReplay, f.getSession().Mode)
			f.storage.CompleteAll()
			f.requireCompleted(requests...)
		})
	}
}

func TestOutOfOrderCompletionsAreNotReplayed(t *testing.T) {
	for name, restartDevice := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			slow, fast := f.submitRead(0, 0, blockBytes), f.submitRead(0, blockBytes, blockBytes)
			f.storage.Complete(f.getOperations()[1])
			f.requireCompleted(fast)
			restartDevice(f)
			f.storage.CompleteAll()
			f.requireCompleted(slow)
		})
	}
}

func TestHeadZeroSurvivesACrashAfterAHandoff(t *testing.T) {
	guestConfig := getDefaultGuestConfig()
	guestConfig.FirstIndex = 3
	f := newStoppedFixture(t, guestConfig)
	f.startDevice()
	f.migrateGuest()
	write := f.submitWrite(0, 0, blockBytes, 1)
	require.Zero(t, write.Head)
	f.createDevice()
	f.startDevice()
	f.storage.CompleteAll()
	f.requireCompleted(write)
}

func TestLateWriteOfAnEarlierStartDoesNotUndoNewerData(t *testing.T) {
	for name, restartDevice := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			write := f.submitWrite(0, 0, blockBytes, 1)
			lateWrite := f.getOperations()[0]
			restartDevice(f)
			f.storage.Complete(f.getOperations()...)
			f.requireCompleted(write)
			overwrite := f.submitWrite(0, 0, blockBytes, 2)
			f.storage.Complete(f.getOperations()...)
			f.storage.Complete(lateWrite)
			f.requireCompleted(overwrite)
			require.Equal(t, overwrite.Data, f.storage.ReadBytes(0, blockBytes))
		})
	}
}

func TestRefusedStartTouchesNothing(t *testing.T) {
	for expected, breakStart := range map[string]func(*fixture, *blk.StartConfig){
		"not the owner":            func(f *fixture, _ *blk.StartConfig) { f.storage.SetStartError(errors.New("not the owner")) },
		"base 2 does not match":    func(_ *fixture, c *blk.StartConfig) { c.Queues[1].Base = 2 },
		"and 0 requests in the in": func(f *fixture, _ *blk.StartConfig) { f.createDeviceWithEmptyLog() },
		"not part of the start":    func(_ *fixture, c *blk.StartConfig) { c.Queues = c.Queues[:1] },
		"is for a ring of size 8":  func(_ *fixture, c *blk.StartConfig) { c.Queues[1].Layout.Size = 4 },
		"size 16 exceeds":          func(_ *fixture, c *blk.StartConfig) { c.Queues[1].Layout.Size = 16 },
		"index 0 is repeated":      func(_ *fixture, c *blk.StartConfig) { c.Queues[1].Index = 0 },
		"has no queue":             func(_ *fixture, c *blk.StartConfig) { c.Queues = nil },
		"used.idx is 9":            func(f *fixture, _ *blk.StartConfig) { f.guest.Drivers[0].SetIndexes(9) },
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			f.submitWrite(1, 0, blockBytes, 1)
			config := f.moveToNewHost()
			breakStart(f, &config)
			memory, log := slices.Clone(f.guest.Bytes), slices.Clone(f.config.Log)
			clear(f.interruptCounts)

			require.ErrorContains(t, f.device.Start(config), expected)
			f.device.KickAll()
			require.Len(t, f.storage.GetSessions(), 1)
			require.True(t, slices.Equal(memory, f.guest.Bytes))
			require.Equal(t, log, f.config.Log)
			require.Equal(t, []int{0, 0}, f.interruptCounts)
		})
	}
}

func TestSuspendOvertakesAStart(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	f.config.Storage = observedStorage{Storage: f.storage, onStart: func() { f.device.Suspend() }}
	f.createDevice()
	require.ErrorIs(t, f.device.Start(f.getStartConfig()), blk.ErrStartInterrupted)
	require.True(t, f.getSession().IsStopped())
}

func TestResetAbandonsRequestsAndRunsRecoveryOnce(t *testing.T) {
	for name, continueAfterReset := range map[string]func(*fixture){
		"same process":  func(*fixture) {},
		"agent restart": (*fixture).createDevice,
		"handoff":       func(f *fixture) { f.moveToNewHost() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submitWrite(1, 0, blockBytes, 1)
			f.device.Reset()
			require.Zero(t, f.device.GetPendingCount())
			continueAfterReset(f)

			// The next driver uses fewer and smaller queues.
			f.bootGuest(blktest.GuestConfig{QueueCount: 1, QueueSize: 2, MaxDataBytes: blockBytes})
			f.startDevice()
			require.Equal(t, vdisk.StartRecovery, f.getSession().Mode)
			require.Empty(t, f.getOperations())
			f.runRequest(blktest.NewRead(0, 0, blockBytes))
			f.startDevice()
			require.Equal(t, vdisk.StartReplay, f.getSession().Mode)
		})
	}
}

func TestResetOnTheSourceIsDetectedOnTheDestination(t *testing.T) {
	for _, expectedMode := range []vdisk.StartMode{vdisk.StartReplay, vdisk.StartRecovery} {
		f := newFixture(t)
		f.runRequest(blktest.NewRead(0, 0, blockBytes))
		if expectedMode == vdisk.StartRecovery {
			f.submitWrite(1, 0, blockBytes, 1)
		}
		f.moveToNewHost()
		f.bootGuest(blktest.GuestConfig{QueueCount: 1, QueueSize: 8, MaxDataBytes: blockBytes})
		f.startDevice()
		require.Equal(t, expectedMode, f.getSession().Mode)
		require.Empty(t, f.getOperations())
		f.runRequest(blktest.NewRead(0, 0, blockBytes))
	}
}

func TestRunningDeviceRefusesAnImport(t *testing.T) {
	require.ErrorContains(t, newFixture(t).device.ImportLog(newFixture(t).device.ExportLog()), "running device")
}

func TestDrainTakesUnkickedRequestsAndWaitsForAll(t *testing.T) {
	f := newFixture(t)
	_, err := f.guest.Submit(blktest.NewRead(1, 0, blockBytes))
	require.NoError(t, err)
	drainedCount := 0
	f.device.Drain(func() { drainedCount++ })
	require.Zero(t, drainedCount)
	f.storage.CompleteAll()
	require.Equal(t, 1, drainedCount)
	f.device.Drain(func() { drainedCount++ })
	require.Equal(t, 2, drainedCount)
}

func TestNotifyReplayedWaitsOnlyForReplays(t *testing.T) {
	f := newFixture(t)
	f.submitWrite(0, 0, blockBytes, 1)
	f.device.Suspend()
	isReplayed := false
	f.device.NotifyReplayed(func() { isReplayed = true })
	f.startDevice()
	f.submitRead(0, blockBytes, blockBytes)
	require.False(t, isReplayed)
	f.storage.Complete(f.getOperations()[0])
	require.True(t, isReplayed)
	require.Equal(t, 1, f.device.GetPendingCount())
}

func TestLongReplayAndTheRequestsBehindItWaitForTheirTurn(t *testing.T) {
	const replayCount = 200
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 256, MaxDataBytes: blockBytes, Features: blk.Features})
	var replay func()
	f.config.ScheduleReplay = func(task func()) { replay = task }
	f.createDevice()
	f.startDevice()
	require.Nil(t, replay)
	for range replayCount {
		f.submitRead(0, 0, blockBytes)
	}
	f.startDevice()
	f.submitRead(0, 0, blockBytes)
	require.Equal(t, replayCount, f.device.GetPendingCount())
	replay()
	require.Equal(t, replayCount+1, f.device.GetPendingCount())
	f.storage.CompleteAll()
	require.Zero(t, f.device.GetPendingCount())
}

func TestBusyHostDefersAStartWithoutReplays(t *testing.T) {
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 256, MaxDataBytes: blockBytes, Features: blk.Features})
	var replay func()
	f.config.ScheduleReplay, f.config.IsHostBusy = func(task func()) { replay = task }, func() bool { return true }
	f.createDevice()
	f.startDevice()
	f.submitRead(0, 0, blockBytes)
	require.Zero(t, f.device.GetPendingCount())
	replay()
	require.Equal(t, 1, f.device.GetPendingCount())
}
