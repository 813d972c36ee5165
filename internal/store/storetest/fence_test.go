package storetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func TestFenceRejectsReadsAndWritesOfADeposedOwner(t *testing.T) {
	for name, request := range map[string]*vdisk.Request{"read": newRead(0, 1), "write": newWrite(0, 1, 9), "zero": newWrite(0, 1, 0)} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			deposed := f.coldStart("a")
			f.write(deposed, 0, 1)
			f.RunFor(quietPeriod)
			successor := f.coldStart("b")
			f.requirePending(f.submit(deposed, request))
			require.Equal(t, successor.heldEpoch, deposed.deposingEpoch)
			_, err := deposed.attachment.Start(vdisk.StartReplay, nil)
			require.ErrorContains(t, err, "with its fence at 2.1")
			f.requireEveryPairReads(successor, 0, 1)
		})
	}
}

func TestDeposedOwnersWriteOnAnUnfencedReplicaIsNeverAcknowledgedOrRead(t *testing.T) {
	f := newFixture(t)
	deposed := f.coldStart("a")
	f.write(deposed, 0, 1)
	f.hold(isRepair)
	stop := f.hold(f.selectRequests("b", []int{2}))
	successor := f.coldStart("b")
	f.requirePending(f.submit(deposed, newWrite(0, 1, 9)))
	require.Equal(t, value(9), f.getStored(2, 0))
	stop()
	f.requireEveryPairReads(successor, 0, 1)
}

func TestDeposedOwnersWriteOnTwoReplicasThatMissedAPromotionIsNeverAcknowledgedOrRead(t *testing.T) {
	f := newMoveFixture(t)
	deposed := f.coldStart("a")
	f.startMove(2)
	f.waitForCopy()
	f.write(deposed, 0, 1)
	f.RunFor(quietPeriod)

	// Only the successor's requests carry the promotion, and they reach nodes 0 and 3.
	f.Authority.SetDown(true)
	isPartitioned := map[string]bool{"a": true, "store-1": true, "store-2": true}
	f.hold(func(packet *storetest.Packet) bool { return isPartitioned[packet.From] != isPartitioned[packet.To] })
	config := &f.disk.Configs[0]
	config.Version++
	config.Members[2], config.Learner, config.LearnerSlot = config.Learner, vdisk.Member{}, 0
	f.disk.Tokens[0] = vdisk.SignToken(storetest.Sign, *config)
	successor := f.coldStart("b")

	lateWrite := f.submit(deposed, newWrite(0, 1, 9))
	f.requirePending(lateWrite)
	require.Equal(t, []value{9, 9}, []value{f.getStored(1, 0), f.getStored(2, 0)})
	f.releaseAll()
	for _, nodeIndex := range []int{0, 3, 1} {
		require.Equal(t, []value{1}, f.readWithout(successor, nodeIndex, 0, 1), "without node %d", nodeIndex)
	}
	f.requirePending(lateWrite)
	require.Equal(t, successor.heldEpoch, deposed.deposingEpoch)
	successor.host.Crash()
	require.Equal(t, []value{1}, f.read(f.coldStartWithout("c", 0), 0, 1))
}

func TestNoReplyLeavesBeforeTheFenceIsDurable(t *testing.T) {
	f := newFixture(t)
	source := f.coldStart("a")
	destination := f.prepare("b")
	f.RunFor(quietPeriod)
	for _, node := range f.Nodes {
		node.SetCommitStalled(true)
	}
	replies := f.recordPackets(func(packet *storetest.Packet) bool { return packet.To == "b" })
	f.transferState(source, destination)
	f.start(destination)
	read := f.submit(destination, newRead(0, 1))
	f.requirePending(read)
	require.Empty(t, *replies)

	f.Nodes[0].SetCommitStalled(false)
	f.Nodes[1].SetCommitStalled(false)
	f.waitFor(read)
	destination.host.Crash()
	for index := range f.Nodes {
		f.restartNode(index)
	}
	f.start(source)
	f.waitUntil(func() bool { return source.deposingEpoch == vdisk.NewEpoch(2, 1) })
}

func TestWriteIsAcknowledgedOnlyWhenDurableOnTwoReplicas(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.Nodes[1].SetCommitStalled(true)
	f.Nodes[2].SetCommitStalled(true)
	write := f.submit(o, newWrite(0, 1, 1))
	f.requirePending(write)
	f.Nodes[2].SetCommitStalled(false)
	f.waitFor(write)
}

// historyLog is a replica.Recorder.
type historyLog []string

func (l *historyLog) RecordFence(state vdisk.RecordedReplica) {
	*l = append(*l, fmt.Sprintf("fence %s", vdisk.Epoch(state.Fence)))
}

func (l *historyLog) RecordWrite(state vdisk.RecordedReplica, write vdisk.RecordedWrite) {
	*l = append(*l, fmt.Sprintf("write %s at fence %s: %t", vdisk.Epoch(write.Epoch), vdisk.Epoch(state.Fence), write.IsAccepted))
}

func TestReplicaRecordsFencesAndWritesInLogOrder(t *testing.T) {
	var log historyLog
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		if config.Name == "store-0" {
			config.Recorder = &log
		}
	}}, 16, 16)
	source := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.write(source, 0, 1)
	f.hold(f.selectRequests("a", allNodes))
	f.requirePending(f.submit(source, newWrite(0, 1, 2)))
	f.handOff(source, "b")
	f.RunFor(quietPeriod)
	f.releaseAll()
	f.RunFor(quietPeriod)
	require.Equal(t, historyLog{"fence 1.1", "write 1.1 at fence 1.1: true", "fence 2.1", "write 1.1 at fence 2.1: false"}, log)
	require.Equal(t, replica.Counters{AcceptedWriteCount: 1, StaleWriteCount: 1, FenceCount: 2}, f.Nodes[0].Replica.GetCounters())
}

func TestReplicaRecordsTheFenceThatItsNewIncarnationInherits(t *testing.T) {
	var log historyLog
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) {
		if config.Name == "store-1" {
			config.Recorder = &log
		}
	}}, 16, 16)
	f.rollBackAfterWrite(f.coldStart("a"), true)
	log = nil
	f.Nodes[1].Start()
	f.waitUntil(func() bool { return f.hasDetectedRollback(1) })
	f.releaseAll()
	f.waitForRebuild()
	require.Equal(t, historyLog{"fence 1.1"}, log)
	require.Zero(t, f.Nodes[1].Replica.GetCounters().FenceCount)
}

func TestAnyReplyAcknowledgesTheFence(t *testing.T) {
	f := newFixture(t)
	source := f.coldStart("a")
	f.hold(f.selectRequests("b", allNodes, wire.KindFence))
	f.handOff(source, "b", newRead(0, 1))
}

func TestDiskIsHeldWhenTwoReplicasOfEverySegmentHaveTheFence(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 16, 4)
	source := f.coldStart("a")
	destination := f.prepare("b")
	f.hold(func(packet *storetest.Packet) bool {
		return packet.From == "b" && packet.Message.Segment == 3 && packet.To != "store-0"
	})
	f.transferState(source, destination)
	f.start(destination)
	f.write(destination, 0, 1)
	f.RunFor(quietPeriod)
	require.False(t, destination.isHolding())
	f.Network.ReleaseHeld(f.selectRequests("b", []int{1}))
	f.waitUntil(destination.isHolding)
}

func TestFenceIsRetriedUntilTheThirdReplicaHasIt(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 16, 4)
	source := f.coldStart("a")
	f.hold(isRepair)
	f.Nodes[2].Crash()
	f.handOff(source, "b")
	f.RunFor(quietPeriod)
	f.Nodes[2].Start()
	fences := f.recordPackets(func(packet *storetest.Packet) bool {
		return packet.From == "store-2" && packet.To == "b" && packet.Message.Kind == wire.KindFence && packet.Message.Status == wire.StatusOK
	})
	f.waitUntil(func() bool { return len(*fences) == len(f.disk.Configs) })
}

func TestReplayTakesOneRoundTripOnAReplicaThatMissedTheRegistration(t *testing.T) {
	const latency = 30 * time.Second
	f := newFixture(t)
	f.coldStart("a")
	source := f.coldStart("a") // Requests now name a seal.
	f.hold(isRepair)
	f.hold(f.selectRequests("b", []int{2}, wire.KindRegister))
	destination := f.prepare("b")
	f.hold(f.selectRequests("b", allNodes, wire.KindFence))
	f.hold(f.selectRequests("b", []int{0}))
	requestCount := 0
	f.observe = func(packet *storetest.Packet) {
		if packet.From == "b" && packet.Message.Kind.IsData() {
			packet.Delay = latency
			requestCount++
		}
	}
	f.transferState(source, destination)
	replay, startTime := []*vdisk.Request{newWrite(0, 2, 1), newRead(4, 2)}, f.Now()
	f.start(destination, replay...)
	f.waitFor(replay...)
	require.Less(t, f.Now()-startTime, latency+time.Millisecond)
	require.Equal(t, len(replay)*vdisk.ReplicaCount, requestCount, "a slow request was resent")
}

func TestRegistrationNeedsAGrantAboveEveryKnownOne(t *testing.T) {
	f := newFixture(t)
	lower := f.attach("a")
	first := f.prepare("b")
	_, err := f.register(first)
	require.NoError(t, err, "a repeated registration is idempotent")

	f.disk.LastGrantNumber-- // As after a restore of etcd.
	for _, rejected := range []*owner{lower, f.attach("b")} {
		_, err = f.register(rejected)
		require.Equal(t, &client.GrantTooLowError{Highest: 2}, err)
	}
	f.prepare("c")
	_, err = f.register(first)
	require.Equal(t, &client.GrantTooLowError{Highest: 3}, err)
}

func TestRegistrationIsDurableAndNeverRaisesTheFence(t *testing.T) {
	f := newFixture(t)
	f.coldStart("a")
	running := f.coldStart("b")
	f.prepare("c")
	for index := range f.Nodes {
		f.restartNode(index)
	}
	f.write(running, 0, 1)
	candidate := f.attach("d")
	registration, err := f.register(candidate)
	require.NoError(t, err)
	var hosts []string
	for _, grant := range registration.KnownGrants {
		hosts = append(hosts, grant.Host)
	}
	require.Equal(t, []string{"b", "c", "d"}, hosts)

	var fence vdisk.Epoch
	f.Nodes[0].Crash()
	candidate.attachment.QueryFence(func(highest vdisk.Epoch) { fence = highest })
	f.waitUntil(func() bool { return fence == running.heldEpoch })
}

func TestRegistrationFailsForDeadLinksButNotForASlowStore(t *testing.T) {
	f := newFixture(t)
	f.observe = func(packet *storetest.Packet) { packet.Delay = 20 * time.Second }
	f.Nodes[0].Crash()
	o := f.prepare("a")
	require.True(t, o.attachment.HasQuorum())
	f.Nodes[1].Crash()
	_, err := f.register(o)
	require.ErrorIs(t, err, client.ErrUnreachable)
	require.False(t, o.attachment.HasQuorum())
}

func TestGrantServesOnlyItsHost(t *testing.T) {
	f := newFixture(t)
	o := newOwner(f.Cluster, f.NewHost("b"), f.Authority.IssueGrant(f.disk, "a"), f.disk.Tokens)
	_, err := f.register(o)
	require.ErrorContains(t, err, "does not cover host")
}

// The source's write stays on the wire while the guest moves and overwrites the block.
func TestHeldWriteOfTheSourceNeverWins(t *testing.T) {
	for _, route := range [][]string{{"b"}, {"b", "a"}} {
		for _, isFenceMissed := range []bool{false, true} {
			t.Run(fmt.Sprintf("route %v, fence missed %t", route, isFenceMissed), func(t *testing.T) {
				f := newFixture(t)
				o := f.coldStart("a")
				f.write(o, 0, 1)
				f.RunFor(quietPeriod)
				f.hold(isRepair)
				sourceEpoch := o.heldEpoch
				isLateWrite := func(packet *storetest.Packet) bool {
					return packet.From == "a" && packet.Message.Kind == wire.KindWrite && packet.Message.Epoch == sourceEpoch
				}
				stop := f.hold(isLateWrite)
				f.requirePending(f.submit(o, newWrite(0, 1, 2)))
				stop()
				stop = f.hold(func(packet *storetest.Packet) bool { return isFenceMissed && packet.To == "store-2" })
				o = f.handOff(o, route[0], newWrite(0, 1, 2))
				for _, host := range route[1:] {
					o = f.handOff(o, host)
				}
				f.write(o, 0, 3)
				f.RunFor(quietPeriod)

				require.Equal(t, vdisk.ReplicaCount, f.Network.ReleaseHeld(isLateWrite))
				f.RunFor(quietPeriod)
				for index, node := range f.Nodes {
					if isFenceMissed && index == 2 {
						require.Equal(t, value(2), f.getStored(index, 0))
					} else {
						require.Equal(t, uint64(1), node.Replica.GetCounters().StaleWriteCount)
					}
				}
				stop()
				f.requireEveryPairReads(o, 0, 3)
				f.releaseAll()
				f.waitUntil(func() bool { return checkConvergence(f.Cluster, f.disk) == nil })
				f.requireEveryPairReads(o, 0, 3)
			})
		}
	}
}
