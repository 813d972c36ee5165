package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func (f *fixture) runProbe(startProbe func(done func(error))) (err error) {
	f.t.Helper()
	isDone := false
	startProbe(func(probeErr error) { err, isDone = probeErr, true })
	f.waitUntil(func() bool { return isDone })
	return err
}

func TestProbeRaisesNoFenceAndWaitsForNoCommit(t *testing.T) {
	f := newFixture(t)
	source, destination := f.coldStart("a"), f.prepare("b")
	for _, node := range f.Nodes {
		node.SetCommitStalled(true)
	}
	write := f.submit(source, newWrite(0, 1, 1))
	require.NoError(t, f.runProbe(destination.attachment.Probe))
	for _, node := range f.Nodes {
		node.SetCommitStalled(false)
	}
	f.waitFor(write)
	f.write(source, 0, 2)
}

func TestProbeFailsIfLargeMessagesReachNoQuorum(t *testing.T) {
	for _, isReplyLost := range []bool{false, true} {
		f := newFixture(t)
		host, brokenNodes := f.NewHost("a"), map[string]bool{"store-0": true}
		f.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
			if (brokenNodes[packet.To] || brokenNodes[packet.From]) && packet.Message.IsReply() == isReplyLost && packet.Message.GetPayloadBytes() > 8950 {
				return storetest.Drop
			}
			return storetest.Deliver
		}
		startProbe := func(done func(error)) { require.NoError(t, host.Client.ProbeSegments(f.disk.Tokens, done)) }
		require.NoError(t, f.runProbe(startProbe))
		f.RunFor(2 * storetest.LinkTimeout)
		brokenNodes["store-2"] = true
		err := f.runProbe(startProbe)
		require.ErrorIs(t, err, client.ErrUnreachable)
		require.ErrorContains(t, err, "[store-0 store-2]")
	}
}

func TestStallNamesItsCauseUntilItEnds(t *testing.T) {
	for reason, setFault := range map[client.StallReason]func(node *storetest.Node, isFaulty bool){
		client.StallSlow: (*storetest.Node).SetCommitStalled,
		client.StallNoQuorum: func(node *storetest.Node, isFaulty bool) {
			if node.Crash(); !isFaulty {
				node.Start()
			}
		},
	} {
		t.Run(string(reason), func(t *testing.T) {
			f := newFixture(t)
			var reported client.Stall
			attachment, err := f.NewHost("a").Client.Attach(client.Config{
				Grant: f.Authority.IssueGrant(f.disk, "a"), Segments: f.disk.Tokens, State: make([]byte, client.StateBytes),
				OnStall: func(stall client.Stall) { reported = stall },
			})
			require.NoError(t, err)
			o := &owner{attachment: attachment}
			f.start(o)
			f.write(o, 0, 1)
			setFault(f.Nodes[1], true)
			f.write(o, 0, 2)
			f.RunFor(3 * time.Second)
			require.Zero(t, reported)

			setFault(f.Nodes[2], true)
			write := f.submit(o, newWrite(0, 1, 3))
			f.RunFor(5 * time.Second)
			require.Equal(t, reason, reported.Reason)
			require.Regexp(t, `^segment 0 waits for store-1 \(.*\), store-2 \(.*\)$`, reported.Detail)
			stall, duration := attachment.GetStall()
			require.Equal(t, reported, stall)
			require.Equal(t, 5*time.Second, duration)

			setFault(f.Nodes[2], false)
			f.waitFor(write)
			f.waitUntil(func() bool { return reported == client.Stall{} })
		})
	}
}

func TestStallOfADeletedDiskIsADenial(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	for _, node := range f.Nodes {
		require.NoError(t, node.Replica.DeleteDisk(f.disk.GetKey(0).Disk))
	}
	f.submit(o, newWrite(0, 1, 1))
	f.RunFor(2 * time.Second)
	stall, _ := o.attachment.GetStall()
	require.Equal(t, client.StallDenied, stall.Reason)
	require.Contains(t, stall.Detail, "deleted")
}

func TestDenialOfAMinorityDoesNotFailARegistration(t *testing.T) {
	for index := range 3 {
		f := newFixture(t)
		require.NoError(t, f.Nodes[index].Replica.DeleteDisk(f.disk.GetKey(0).Disk))
		f.write(f.coldStart("a"), 0, 1)
		_, err := f.register(f.attach("b"))
		require.NoError(t, err)

		require.NoError(t, f.Nodes[(index+1)%3].Replica.DeleteDisk(f.disk.GetKey(0).Disk))
		_, err = f.register(f.attach("c"))
		require.ErrorContains(t, err, "deleted")
	}
}

func TestCloseSendsTheWatermark(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	o.session.Stop()
	o.attachment.Close()
	f.RunFor(quietPeriod)
	for index := range f.Nodes {
		require.Zero(t, f.getUnsettledCount(index))
	}
}

func TestSettledWritesReachANodeThatWasDownAfterTheOwnerHasExited(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.Nodes[2].Crash()
	f.write(o, 0, 1)
	o.attachment.Settle(o.host.Crash)
	f.RunFor(quietPeriod)
	f.Nodes[2].Start()
	f.waitUntil(func() bool { return f.getStored(2, 0) == 1 })
}

func TestRecoveryKeepsZeroRangesCompact(t *testing.T) {
	const rangeCount, dataBlock = 1024, 3*vdisk.MaxZeroBlocks + 5
	f := newCustomFixture(t, storetest.Config{}, rangeCount*vdisk.MaxZeroBlocks, rangeCount*vdisk.MaxZeroBlocks)
	lost := f.coldStart("a")
	f.waitFor(f.submit(lost, newWrite(dataBlock-1, 3, 1)))
	// The watermark stays below this write, so the 1 TiB of discards stays unsettled.
	stopHold := f.hold(f.selectRequests("a", allNodes, wire.KindWrite))
	f.requirePending(f.submit(lost, newWrite(0, 1, 9)))
	stopHold()
	for index := range uint64(rangeCount) {
		f.waitFor(f.submit(lost, newWrite(index*vdisk.MaxZeroBlocks, vdisk.MaxZeroBlocks, 0)))
	}
	f.write(lost, dataBlock, 2)
	lost.host.Crash()

	requests := f.recordPackets(f.selectRequests("b", []int{0}))
	o := f.coldStart("b")
	require.Less(t, len(*requests), rangeCount+10)
	f.releaseAll()
	f.requireEveryPairReads(o, dataBlock-1, 0, 2, 0)
	f.requireEveryPairReads(o, 0, 0)
}

func TestRecoveryIgnoresAZeroRangeThatIsVoidOrSuperseded(t *testing.T) {
	for _, isVoid := range []bool{false, true} {
		f := newFixture(t)
		f.hold(isRepair)
		first := f.coldStart("a")
		f.write(first, 0, 1)
		f.RunFor(quietPeriod)
		if isVoid {
			f.hold(f.selectRequests("a", []int{0, 1}))
			f.requirePending(f.submit(first, newWrite(0, 1, 0)))
			f.hold(f.selectRequests("b", []int{2}))
			f.coldStart("b").host.Crash()
		} else {
			f.writeWithout(first, 0, 0, 0)
			f.hold(f.selectRequests("a", []int{2}))
			f.write(first, 0, 1)
			f.RunFor(quietPeriod)
		}
		require.Equal(t, 1, f.getUnsettledCount(2))
		f.hold(f.selectRequests("c", []int{0}, wire.KindCollect))
		f.requireEveryPairReads(f.coldStart("c"), 0, 1)
	}
}

func TestResetsFasterThanTheStoreDoNotDelayTheFence(t *testing.T) {
	f := newFixture(t)
	previous, isFenced := f.coldStart("a"), false
	attachment, err := f.NewHost("b").Client.Attach(client.Config{
		Grant: f.Authority.IssueGrant(f.disk, "b"), Segments: f.disk.Tokens, State: make([]byte, client.StateBytes),
		OnFenced: func(uint32) { isFenced = true },
	})
	require.NoError(t, err)
	f.observe = func(packet *storetest.Packet) { packet.Delay = 20 * time.Millisecond }
	for resetting, startTime := (&owner{attachment: attachment}), f.Now(); !isFenced; f.RunFor(time.Millisecond) {
		require.Less(t, f.Now()-startTime, 50*time.Millisecond)
		f.startWithoutEndingReplay(resetting, vdisk.StartRecovery)
		f.RunFor(time.Millisecond)
		resetting.session.Stop()
	}
	f.requirePending(f.submit(previous, newWrite(0, 1, 1)))
	require.NotZero(t, previous.deposingEpoch)
}

func TestRecoveryTurnsALostUnsettledBlockIntoAReadErrorOfThatBlock(t *testing.T) {
	f := newFixture(t)
	lost := f.coldStart("a")
	f.waitFor(f.submit(lost, newWrite(0, 3, 1)))
	f.RunFor(quietPeriod)
	f.hold(f.selectRequests("a", []int{2}))
	f.waitFor(f.submit(lost, newWrite(0, 1, 2)), f.submit(lost, newWrite(1, 1, 3)), f.submit(lost, newWrite(2, 1, 4)))
	lost.host.Crash()
	f.corruptStored(0, 3)
	f.corruptStored(1, 3)

	var o *owner
	for _, host := range []string{"b", "c"} {
		o = f.coldStart(host)
		read := f.submit(o, newRead(1, 1))
		f.waitUntil(func() bool { return f.finished[read] })
		require.ErrorIs(t, read.Err, client.ErrDataLoss)
		f.requireEveryPairReads(o, 0, 2)
		f.requireEveryPairReads(o, 2, 4)
	}
	f.write(o, 1, 5)
	f.requireEveryPairReads(o, 0, 2, 5, 4)
}
