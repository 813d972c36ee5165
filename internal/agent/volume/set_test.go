package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/virtioblk"
)

func TestForbiddenFirstStartIsPostponedOnlyIfDisksCanStayStopped(t *testing.T) {
	f := newFixture(t, Config{CanStayStopped: true})
	f.set.ForbidStarts()
	require.ErrorIs(t, f.startDevice(), blk.ErrStartPostponed)
	require.Empty(t, f.getStorage().GetSessions())

	f = newFixture(t, Config{})
	f.set.ForbidStarts()
	require.ErrorIs(t, f.startDevice(), ErrStartForbidden)
	require.NotErrorIs(t, f.startDevice(), blk.ErrStartPostponed)
}

func TestStallEndsTheWaitForReplays(t *testing.T) {
	f := newFixture(t, Config{CanStayStopped: true})
	f.publishRead()
	require.NoError(t, f.startDevice())
	require.NoError(t, f.startDevice())
	doneCount := 0
	f.set.NotifyReplayed(func() { doneCount++ })
	f.runFor(time.Minute)
	require.Zero(t, doneCount)

	f.attachments[0].config.OnStall(client.Stall{Reason: client.StallNoQuorum})
	f.runFor(0)
	require.Equal(t, 1, doneCount)
	f.set.NotifyReplayed(func() { doneCount++ })
	f.runFor(time.Second)
	require.Equal(t, 2, doneCount, "a disk that is stalled already")
	f.getStorage().CompleteAll()
	f.runFor(time.Second)
	require.Equal(t, 2, doneCount)
}

func TestLaterFenceOfOneDiskEndsTheQuery(t *testing.T) {
	f := newFixture(t, Config{})
	var grantNumbers []uint32
	f.set.QueryFence(func(grantNumber uint32) { grantNumbers = append(grantNumbers, grantNumber) })
	f.attachments[1].queries[0](vdisk.NewEpoch(testGrantNumber+1, 1))
	f.runFor(0)
	require.Equal(t, []uint32{testGrantNumber + 1}, grantNumbers)
	f.attachments[0].queries[0](vdisk.NewEpoch(testGrantNumber, 1))
	f.runFor(0)
	require.Len(t, grantNumbers, 1)
}

func TestConfirmQuorumWaitsForARecentEcho(t *testing.T) {
	f := newFixture(t, Config{})
	var results []error
	confirmQuorum := func() { f.set.ConfirmQuorum(func(err error) { results = append(results, err) }) }
	confirmQuorum()
	for _, attachment := range f.attachments {
		attachment.probes[0](nil)
	}
	f.runFor(maxProbeAge / 2)
	confirmQuorum()
	require.Equal(t, []error{nil, nil}, results)

	f.runFor(maxProbeAge)
	confirmQuorum()
	f.runFor(6 * time.Second)
	require.Len(t, results, 2)
	f.attachments[0].probes[1](client.ErrUnreachable)
	f.runFor(0)
	require.ErrorIs(t, results[2], client.ErrUnreachable)
}

func TestPollingRecoversALostKickAndALostInterrupt(t *testing.T) {
	f := newFixture(t, Config{CanLoseNotifications: true})
	require.NoError(t, f.startDevice())
	f.publishRead()
	f.publishRead()
	f.runFor(time.Second)
	operations := f.getStorage().GetPending()
	require.Len(t, operations, 2)

	// The driver has not advanced used_event past the first completion.
	f.getStorage().Complete(operations[0])
	previousCount := f.interruptCount
	f.getStorage().Complete(operations[1])
	require.Equal(t, previousCount, f.interruptCount)
	f.runFor(time.Second)
	require.Equal(t, previousCount+1, f.interruptCount)
}

func TestReadLimitPacesReadsUntilItIsRemoved(t *testing.T) {
	f := newFixture(t, Config{})
	require.NoError(t, f.startDevice())
	f.set.LimitReads(2 * vdisk.BlockBytes)
	for range 10 {
		f.publishRead()
	}
	f.set.listVolumes()[0].device.KickAll()
	f.runFor(2*time.Second - readCreditInterval)
	require.Len(t, f.getStorage().GetPending(), 4)
	require.Equal(t, 10, f.set.listVolumes()[0].device.GetPendingCount(), "a handoff carries the waiting reads")

	f.set.LimitReads(0)
	f.runFor(0)
	require.Len(t, f.getStorage().GetPending(), 10)
	f.runFor(time.Second)
	require.Empty(t, f.callbacks)
}

func TestConfirmQuorumRenewsTheEchoWithoutWaiting(t *testing.T) {
	f := newFixture(t, Config{})
	f.set.ConfirmQuorum(func(error) {})
	for index := range 8 {
		for _, attachment := range f.attachments {
			require.Len(t, attachment.probes, index+1)
			attachment.probes[index](nil)
		}
		confirmedCount := 0
		for range 2 {
			f.runFor(probeRefreshAge)
			f.set.ConfirmQuorum(func(err error) {
				require.NoError(t, err)
				confirmedCount++
			})
		}
		require.Equal(t, 2, confirmedCount)
	}
}

func TestColdStartTakesNoRequestUntilEveryDiskIsFenced(t *testing.T) {
	f := newFixture(t, Config{OnHeld: func(uint64) {}})
	f.set.BlockIntakeUntilHeld()
	requireNoCompletionUntilFenced(t, f)
}

func TestAdoptionAndHandoffContinueTheWaitOfAColdStart(t *testing.T) {
	for name, openDisks := range map[string]func(t *testing.T, isRecoveryPending bool) *fixture{
		"adoption": func(t *testing.T, isRecoveryPending bool) *fixture {
			return newFixtureWithRecovery(t, Config{IsAdoptedBeforeHold: true, OnHeld: func(uint64) {}}, isRecoveryPending)
		},
		"handoff": func(t *testing.T, isRecoveryPending bool) *fixture {
			states, _ := newFixtureWithRecovery(t, Config{}, isRecoveryPending).set.ExportState()
			f := newFixtureWithRecovery(t, Config{OnHeld: func(uint64) {}}, true)
			require.NoError(t, f.set.ImportState(states))
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireNoCompletionUntilFenced(t, openDisks(t, true))

			f := openDisks(t, false)
			f.publishRead()
			require.NoError(t, f.startDevice())
			require.Len(t, f.getStorage().GetPending(), 1, "a boot that has had its fence must not wait")
		})
	}
}

func requireNoCompletionUntilFenced(t *testing.T, f *fixture) {
	f.publishRead()
	_, err := f.guest.Submit(&blktest.Request{Type: virtioblk.TypeFlush})
	require.NoError(t, err)
	require.NoError(t, f.startDevice())
	for _, attachment := range f.attachments {
		f.getStorage().CompleteAll()
		completed, err := f.guest.Reap()
		require.NoError(t, err)
		require.Empty(t, completed)
		attachment.config.OnFenced(testGrantNumber)
		f.runFor(0)
	}
	f.getStorage().CompleteAll()
	completed, err := f.guest.Reap()
	require.NoError(t, err)
	require.Len(t, completed, 2)
}

func TestHandoffCarriesTheRangeOfAPendingWrite(t *testing.T) {
	source, destination := newFixture(t, Config{}), newFixture(t, Config{})
	write := blktest.NewWrite(0, 0, make([]byte, vdisk.BlockBytes))
	_, err := source.guest.Submit(write)
	require.NoError(t, err)
	require.NoError(t, source.startDevice())
	source.guest.OverwriteHeader(write, virtioblk.Header{Type: virtioblk.TypeWrite, Sector: 8})
	states, _ := source.set.ExportState()
	require.NoError(t, destination.set.ImportState(states))
	destination.guest = source.guest
	require.NoError(t, destination.startDevice())
	require.Empty(t, destination.getStorage().GetPending())
}

func TestStoppedDiskHasASessionOnlyWhileStartsArePermitted(t *testing.T) {
	f := newFixture(t, Config{CanStayStopped: true, OnHeld: func(uint64) {}})
	v := f.set.listVolumes()[0]
	require.NoError(t, f.startDevice())
	f.attachments[0].config.OnFenced(testGrantNumber)
	f.set.HoldStoppedDisks()
	f.runFor(stoppedCheckInterval - time.Millisecond)
	v.device.Suspend()
	f.runFor(stoppedCheckInterval)
	require.Nil(t, v.holdSession, "the stop may be the beginning of a pause")
	f.runFor(time.Minute)
	require.NotNil(t, v.holdSession)

	f.set.Suspend()
	f.runFor(time.Minute)
	require.Nil(t, v.holdSession)
	f.set.PermitStarts()
	f.runFor(time.Minute)
	require.NotNil(t, v.holdSession)
	require.Len(t, f.getStorage().GetSessions(), 3)
}

func TestDeferredHoldRaisesNoFence(t *testing.T) {
	f := newFixture(t, Config{CanStayStopped: true})
	f.set.DeferHolds(true)
	f.set.HoldStoppedDisks()
	f.runFor(time.Minute)
	require.Empty(t, f.getStorage().GetSessions())
	f.set.DeferHolds(false)
	f.runFor(stoppedCheckInterval)
	require.Len(t, f.getStorage().GetSessions(), 1)
}

func TestReplayThatLacksSpaceIsRepeatedAfterARecovery(t *testing.T) {
	f := newFixture(t, Config{})
	f.publishRead()
	require.NoError(t, f.startDevice())
	f.attachments[0].config.OnStall(client.Stall{Reason: client.StallNoSpace, NeedsRecovery: true})
	f.runFor(0)
	require.Equal(t, vdisk.StartRecovery, f.getStorage().GetSessions()[1].Mode)
	require.Error(t, f.set.CheckStopped())
	f.getStorage().CompleteAll()
	completed, err := f.guest.Reap()
	require.NoError(t, err)
	require.Len(t, completed, 1)
}

func TestAStoppedDiskCanBeCutOnlyWithoutPendingRequests(t *testing.T) {
	for _, hasRequest := range []bool{false, true} {
		f := newFixture(t, Config{CanStayStopped: true})
		v := f.set.listVolumes()[0]
		if hasRequest {
			f.publishRead()
		}
		require.NoError(t, f.startDevice())
		v.device.Suspend()
		f.set.HoldStoppedDisks()
		f.runFor(time.Minute)
		require.Equal(t, hasRequest, v.endEmptyReplay() != nil)
		require.Equal(t, !hasRequest, v.holdSession.(*blktest.Session).IsReplayEnded())
	}
}
