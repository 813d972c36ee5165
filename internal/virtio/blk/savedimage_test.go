package blk_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

// saveKinds return the saved state of the device.
var saveKinds = map[string]func(*fixture) []byte{
	"after a stop": func(f *fixture) []byte {
		f.device.EnableSaves(func() {})
		f.device.SuspendForFrontEnd()
		return f.device.ExportSavedState()
	},
	"after a stop and a crash of the agent": func(f *fixture) []byte {
		f.device.EnableSaves(func() {})
		f.device.SuspendForFrontEnd()
		f.device.RecordPause()
		f.createDevice()
		return f.device.ExportSavedState()
	},
	"after a crash of the agent": func(f *fixture) []byte {
		f.createDevice()
		return f.device.ExportSavedState()
	},
}

// restoreGuest starts a new device with state, and counts its calls of onOutdated.
func (f *fixture) restoreGuest(state []byte) (outdatedCount int, err error) {
	f.createDeviceWithEmptyLog()
	f.device.EnableSaves(func() { outdatedCount++ })
	require.NoError(f.t, f.device.ImportSavedState(state))
	err = f.device.Start(f.getStartConfig())
	return outdatedCount, err
}

func (f *fixture) requireOutdated(state []byte) {
	f.t.Helper()
	memory, sessionCount := slices.Clone(f.guest.Bytes), len(f.storage.GetSessions())
	outdatedCount, err := f.restoreGuest(state)
	require.ErrorIs(f.t, err, blk.ErrOutdatedImage)
	require.Equal(f.t, 1, outdatedCount)
	require.ErrorIs(f.t, f.device.Start(f.getStartConfig()), blk.ErrOutdatedImage)
	require.Equal(f.t, memory, f.guest.Bytes)
	require.Len(f.t, f.storage.GetSessions(), sessionCount)
}

func TestARestoreReplaysTheRequestsThatWerePendingAtTheSave(t *testing.T) {
	for name, save := range saveKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			earlier, later := f.submitWrite(0, 0, blockBytes, 1), f.submitWrite(0, blockBytes, blockBytes, 2)
			f.storage.Complete(f.getOperations()[1])
			f.requireCompleted(later)
			outdatedCount, err := f.restoreGuest(save(f))
			require.NoError(t, err)
			require.Zero(t, outdatedCount)
			require.Len(t, f.getOperations(), 1)
			f.storage.Complete(f.getOperations()...)
			f.requireCompleted(earlier)
			require.Equal(t, fillBytes(blockBytes, 1), f.storage.ReadBytes(0, blockBytes))
			f.device.Suspend()
			f.startDevice()
		})
	}
}

func TestARestoreRefusesOlderMemory(t *testing.T) {
	for name, save := range saveKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runRequest(blktest.NewRead(1, 0, blockBytes))
			olderMemory := slices.Clone(f.guest.Bytes)
			f.runRequest(blktest.NewWrite(1, 0, fillBytes(blockBytes, 1)))
			state := save(f)
			copy(f.guest.Bytes, olderMemory)
			f.requireOutdated(state)
		})
	}
}

func TestARestoreRefusesAnotherBootWithTheSameRingPositions(t *testing.T) {
	for _, name := range []string{"after a stop", "after a stop and a crash of the agent"} {
		older, latest := newFixture(t), newFixture(t)
		older.runRequest(blktest.NewRead(0, 0, blockBytes))
		latest.runRequest(blktest.NewWrite(0, 0, fillBytes(2*blockBytes, 1)))
		older.requireOutdated(saveKinds[name](latest))
	}
}

func TestRingChecksumsEndWithTheNextStart(t *testing.T) {
	f := newFixture(t)
	f.runRequest(blktest.NewRead(0, 0, blockBytes))
	saveKinds["after a stop"](f)
	f.startDevice()
	f.runRequest(blktest.NewRead(0, 0, blockBytes))
	_, err := f.restoreGuest(saveKinds["after a crash of the agent"](f))
	require.NoError(t, err)
}

func TestTheNextAgentChecksTheRingsOfAPausedRestore(t *testing.T) {
	older, latest := newFixture(t), newFixture(t)
	older.runRequest(blktest.NewRead(0, 0, blockBytes))
	latest.runRequest(blktest.NewWrite(0, 0, fillBytes(2*blockBytes, 1)))
	older.createDeviceWithEmptyLog()
	require.NoError(t, older.device.ImportSavedState(saveKinds["after a stop"](latest)))
	older.createDevice()
	require.ErrorIs(t, older.device.Start(older.getStartConfig()), blk.ErrOutdatedImage)
	var outdatedCount int
	older.device.EnableSaves(func() { outdatedCount++ })
	require.Equal(t, 1, outdatedCount)
}

func TestAReplacedAgentChecksTheRingsAtTheResumeOfARestore(t *testing.T) {
	older, latest := newFixture(t), newFixture(t)
	latest.runRequest(blktest.NewWrite(0, 0, fillBytes(blockBytes, 1)))
	older.createDeviceWithEmptyLog()
	require.NoError(t, older.device.ImportSavedState(saveKinds["after a stop"](latest)))
	older.createDevice()
	older.device.SetHandshake(true)
	older.device.BeginResume()
	require.ErrorIs(t, older.device.Start(older.getStartConfig()), blk.ErrOutdatedImage)
}

func TestARestoreRefusesUsedRingsForAGuestWithoutADriver(t *testing.T) {
	older := newFixture(t)
	older.runRequest(blktest.NewRead(0, 0, blockBytes))
	older.requireOutdated(newStoppedFixture(t, getDefaultGuestConfig()).device.ExportSavedState())
}

func TestARestoreAcceptsADriverThatStartsAfterwards(t *testing.T) {
	f := newFixture(t)
	f.runRequest(blktest.NewRead(0, 0, blockBytes))
	state := saveKinds["after a stop"](f)
	f.bootGuest(getDefaultGuestConfig())
	f.createDeviceWithEmptyLog()
	require.NoError(t, f.device.ImportSavedState(state))
	f.device.BeginResume()
	f.device.FinishResume()
	f.startDevice()
	f.runRequest(blktest.NewRead(0, 0, blockBytes))
}

func TestARestoreAsksWhetherUnusedRingsHaveStartedWithTheGuest(t *testing.T) {
	for _, hasGuestRun := range []bool{true, false} {
		f := newFixture(t)
		f.runRequest(blktest.NewRead(0, 0, blockBytes))
		state := saveKinds["after a stop"](f)
		f.bootGuest(getDefaultGuestConfig())
		f.createDeviceWithEmptyLog()
		require.NoError(t, f.device.ImportSavedState(state))
		f.device.BeginResume()
		config := f.getStartConfig()
		config.WaitForResume = func() error {
			if hasGuestRun {
				f.device.FinishResume()
			}
			return nil
		}
		if err := f.device.Start(config); hasGuestRun {
			require.NoError(t, err)
			f.runRequest(blktest.NewRead(0, 0, blockBytes))
		} else {
			require.ErrorIs(t, err, blk.ErrOutdatedImage)
		}
	}
}

func TestARestoreRefusesUnusedRingsThatStartWithTheGuest(t *testing.T) {
	older, latest := newFixture(t), newFixture(t)
	latest.runRequest(blktest.NewWrite(0, 0, fillBytes(blockBytes, 1)))
	older.requireOutdated(saveKinds["after a stop"](latest))

	unused := newFixture(t)
	_, err := unused.restoreGuest(saveKinds["after a stop"](unused))
	require.NoError(t, err)
}

func TestARestoreAcceptsRingsThatAGuestHasChangedWithoutItsDevice(t *testing.T) {
	for name, runGuest := range map[string]func(*fixture){
		"after a resume":         func(f *fixture) { f.device.RecordPause(); f.createDevice(); f.device.BeginResume() },
		"while no agent has run": (*fixture).createDevice,
	} {
		f := newFixture(t)
		f.runRequest(blktest.NewRead(0, 0, blockBytes))
		saveKinds["after a stop"](f)
		runGuest(f)
		f.submitWrite(0, 0, blockBytes, 1)
		_, err := f.restoreGuest(f.device.ExportSavedState())
		require.NoError(t, err, name)
	}
}

func TestATruncatedSavedStateIsRefused(t *testing.T) {
	f := newFixture(t)
	state := saveKinds["after a stop"](f)
	for length := range state {
		require.Error(t, f.device.ImportSavedState(state[:length]), length)
	}
}
