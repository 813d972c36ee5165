package volume

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume/flash"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/virtualtime"
)

var testFlashImage = bytes.Repeat([]byte{1}, vdisk.BlockBytes)

func (*fixture) mapFlashImage(sizeBytes int) ([]byte, error)     { return make([]byte, sizeBytes), nil }
func (*fixture) serveFlash(device *flash.Device) (*Flash, error) { return &Flash{Device: device}, nil }

// newFlashDestination returns a Set with flash memory that has resumed the guest of source.
func newFlashDestination(t *testing.T, source *fixture, onHeld func(uint64)) *fixture {
	f := newFixtureWithRecovery(t, Config{OnHeld: onHeld}, true)
	assignment := f.set.config.Assignment
	assignment.Spec.UefiVariablesDisk = &apiv1.DiskSpec{Id: 3, SizeBytes: apiv1.UEFIVariablesDiskBytes}
	assignment.Disks, f.attachments = append(assignment.Disks, &nodepb.DiskAssignment{}), nil
	var err error
	f.set, err = Open(f.set.config, false)
	require.NoError(t, err)
	require.NoError(t, f.set.GetFlash().Initialize(make([]byte, len(testFlashImage)), true))
	source.set.Suspend()
	states, _ := source.set.ExportState()
	source.set.AddTimings(states, 0)
	require.NoError(t, f.set.ImportState(states))
	f.set.PermitStarts()
	_, err = f.set.GetFlash().WriteAt(testFlashImage, 0)
	require.NoError(t, err)
	require.Empty(t, f.attachments[2].storage.GetSessions(), "a fence before the guest's first step would rule out a rollback")
	f.set.HoldStoppedDisks()
	return f
}

func TestHandoffFillsANewFlashDiskBeforeItIsHeld(t *testing.T) {
	isHeld := false
	f := newFlashDestination(t, newFixture(t, Config{}), func(uint64) { isHeld = true })
	f.publishRead()
	require.NoError(t, f.startDevice())
	require.Len(t, f.getStorage().GetPending(), 1, "the recovery of the new disk must not delay the others")
	for _, attachment := range f.attachments {
		attachment.config.OnFenced(testGrantNumber)
	}
	f.runFor(0)
	require.False(t, isHeld)
	f.attachments[2].storage.CompleteAll()
	f.runFor(0)
	require.True(t, isHeld)
	require.Equal(t, testFlashImage, f.attachments[2].storage.ReadBytes(vdisk.BlockBytes, vdisk.BlockBytes))

	_, err := f.set.RemoveVolume(3)
	require.ErrorContains(t, err, "UEFI variables")
	newFlashDestination(t, f, nil)
	require.True(t, f.attachments[2].storage.GetSessions()[0].IsStopped())
}

func TestFlashWriteThatDelaysTheStopFailsThePause(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFlashDestination(t, newFixture(t, Config{}), nil)
		stopStartTime, result := time.Now(), make(chan error)
		go func() {
			_, err := f.set.GetFlash().WriteAt([]byte{0}, 0)
			result <- err
		}()
		time.Sleep(time.Second)
		f.attachments[2].storage.Release()
		require.NoError(t, <-result)
		require.ErrorContains(t, f.set.CheckFlashWait(stopStartTime, 80*time.Millisecond), "delayed its stop by 1s")
		require.NoError(t, f.set.CheckFlashWait(stopStartTime, time.Second))
		require.NoError(t, f.set.CheckFlashWait(time.Now(), 80*time.Millisecond))
	})
}
