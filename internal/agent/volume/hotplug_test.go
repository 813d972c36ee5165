package volume

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/client"
)

func TestAddedVolumeTakesRequestsOnceItIsHeld(t *testing.T) {
	f := newFixture(t, Config{OnHeld: func(uint64) {}})
	for _, attachment := range f.attachments {
		attachment.config.OnFenced(testGrantNumber)
	}
	f.runFor(0)
	_, err := f.set.AddVolume(2, newDiskSpec(3), &nodepb.DiskAssignment{})
	require.NoError(t, err)
	added, err := f.set.findVolume(3)
	require.NoError(t, err)
	f.publishRead()
	require.ErrorIs(t, added.device.Start(f.guest.GetStartConfig()), ErrStartForbidden)
	f.set.PermitVolumeStart(3)
	require.NoError(t, added.device.Start(f.guest.GetStartConfig()))
	require.Empty(t, f.attachments[2].storage.GetPending())

	f.attachments[2].config.OnFenced(testGrantNumber)
	f.runFor(0)
	require.Len(t, f.attachments[2].storage.GetPending(), 1)
	f.set.Suspend()
	states, carriedCount := f.set.ExportState()
	require.Len(t, states, 3)
	require.Equal(t, 1, carriedCount)
}

func TestRemovedVolumeNeitherStartsNorDelaysTheOthers(t *testing.T) {
	heldCount, stallReason := 0, ""
	f := newFixture(t, Config{CanStayStopped: true, OnHeld: func(uint64) { heldCount++ }})
	f.set.config.OnStall = func(reason string) { stallReason = reason }
	f.set.HoldStoppedDisks()
	f.attachments[1].config.OnFenced(testGrantNumber)
	f.attachments[0].config.OnStall(client.Stall{Reason: client.StallNoQuorum})
	f.runFor(0)
	require.NotEmpty(t, stallReason)
	removed, sessionCount := f.set.listVolumes()[0], len(f.getStorage().GetSessions())

	storeState, err := f.set.RemoveVolume(1)
	require.NoError(t, err)
	require.Equal(t, f.attachments[0].ExportState(), storeState)
	require.Equal(t, []int{0}, f.removedSlots)
	f.runFor(time.Second)
	require.Equal(t, 1, heldCount)
	require.Empty(t, stallReason)
	require.ErrorIs(t, removed.device.Start(f.guest.GetStartConfig()), ErrStartForbidden)
	require.Len(t, f.getStorage().GetSessions(), sessionCount)
	require.ErrorContains(t, f.set.UpdateSegments(1, nil), "has no disk")
}

func TestInvalidChangesLeaveTheVolumes(t *testing.T) {
	f := newFixture(t, Config{})
	_, err := f.set.AddVolume(1, newDiskSpec(3), &nodepb.DiskAssignment{})
	require.ErrorContains(t, err, "is in slot 1")
	_, err = f.set.AddVolume(2, newDiskSpec(1), &nodepb.DiskAssignment{})
	require.ErrorContains(t, err, "is in slot 0")
	_, err = f.set.RemoveVolume(3)
	require.ErrorContains(t, err, "has no disk")
	require.Len(t, f.set.listVolumes(), 2)

	_, err = f.set.RemoveVolume(2)
	require.NoError(t, err)
	_, err = f.set.RemoveVolume(1)
	require.ErrorContains(t, err, "last one")
	require.Equal(t, []int{1}, f.removedSlots)
}

func TestRemovedSlotIsEmptyAndOthersRemain(t *testing.T) {
	directory := NewDirectory(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	defer func() { require.NoError(t, directory.Close()) }()
	var socketPaths []string
	for slot, v := range newFixture(t, Config{}).set.listVolumes() {
		log, err := directory.MapLog(slot, 1)
		require.NoError(t, err)
		log[0] = 1
		socketPath, err := directory.ServeDevice(slot, v.device)
		require.NoError(t, err)
		socketPaths = append(socketPaths, socketPath)
	}
	require.NoError(t, directory.RemoveSlot(0))
	require.NoFileExists(t, socketPaths[0])
	connection, err := net.Dial("unix", socketPaths[1])
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	for slot, expected := range []byte{0, 1} {
		log, err := directory.MapLog(slot, 1)
		require.NoError(t, err)
		require.Equal(t, expected, log[0])
	}
}
