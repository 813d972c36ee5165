package storetest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// abandonWrite leaves the disk with block 0 at value 1, and above it on the last
// node only an unsettled value 2 of a dead owner.
func (f *fixture) abandonWrite() *owner {
	f.t.Helper()
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	stop := f.hold(f.selectRequests("a", []int{0, 1}))
	f.requirePending(f.submit(o, newWrite(0, 1, 2)))
	stop()
	o.host.Crash()
	return o
}

// coldStartWithout recovers while one node gets nothing from the new owner.
func (f *fixture) coldStartWithout(host string, nodeIndex int) *owner {
	f.t.Helper()
	defer f.hold(f.selectRequests(host, []int{nodeIndex}))()
	o := f.coldStart(host)
	f.RunFor(quietPeriod)
	return o
}

func TestNeverAttachedDiskNeedsNoRecovery(t *testing.T) {
	f := newCustomFixture(t, storetest.Config{}, 16, 4)
	collects := f.recordPackets(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindCollect })
	f.write(f.coldStart("a"), 0, 1)
	require.Empty(t, *collects)
	f.coldStart("a")
	require.NotEmpty(t, *collects)
}

func TestOwnerThatHasOnlyRegisteredForcesRecovery(t *testing.T) {
	f := newFixture(t)
	f.prepare("a")
	collects := f.recordPackets(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindCollect })
	f.coldStart("a")
	require.NotEmpty(t, *collects)
}

func TestRecoveryRewritesAcknowledgedUnsettledWrites(t *testing.T) {
	for missing := range vdisk.ReplicaCount {
		f := newCustomFixture(t, storetest.Config{}, 20000, 20000)
		o := f.coldStart("a")
		f.hold(isRepair)
		f.waitFor(f.submit(o, newWrite(0, 600, 1)))
		f.RunFor(quietPeriod)
		f.hold(f.selectRequests("a", []int{0}))
		f.waitFor(f.submit(o, newWrite(2, 19998, 0)), f.submit(o, newWrite(1, 2, 2)))
		o.host.Crash()
		o = f.coldStartWithout("b", missing)
		f.requireEveryPairReads(o, 0, 1, 2, 2, 0)
		f.requireEveryPairReads(o, 599, 0)
	}
}

func TestRecoveryMakesACollectedWritePermanent(t *testing.T) {
	f := newFixture(t)
	f.abandonWrite()
	f.requireEveryPairReads(f.coldStartWithout("b", 0), 0, 2)
}

func TestSealVoidsAWriteThatRecoveryDidNotSee(t *testing.T) {
	f := newFixture(t)
	f.hold(isRepair)
	f.abandonWrite()
	o := f.coldStartWithout("b", 2)
	require.Equal(t, value(2), f.getStored(2, 0))
	f.hold(f.selectRequests("b", []int{2}, wire.KindFence))
	f.requireEveryPairReads(o, 0, 1)
	require.Equal(t, value(1), f.getStored(2, 0), "the read applies the seal, which uncovers the previous data")
}

func TestSealTravelsWithAHandoffAndSurvivesAnAgentRestart(t *testing.T) {
	f := newFixture(t)
	f.hold(isRepair)
	f.abandonWrite()
	f.Network.Cut("b", "store-2")
	f.Network.Cut("c", "store-2")
	o := f.handOff(f.coldStart("b"), "c")
	o.restartAgent()
	collects := f.recordPackets(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindCollect })
	f.start(o)
	f.Network.Heal()
	f.requireEveryPairReads(o, 0, 1)
	require.Empty(t, *collects)
}

func TestRecoveryInheritsTheHighestSeal(t *testing.T) {
	f := newFixture(t)
	f.hold(isRepair)
	f.abandonWrite()
	f.coldStartWithout("b", 2).host.Crash()
	f.requireEveryPairReads(f.coldStartWithout("c", 0), 0, 1)
}

func TestReplicaThatMissedTwoSealsGetsThemFromAPeerBeforeItServes(t *testing.T) {
	f := newFixture(t)
	f.abandonWrite()
	f.Network.Isolate("store-2")
	f.coldStart("b").host.Crash()
	o := f.handOff(f.coldStart("c"), "d")
	stop := f.hold(isRepair)
	f.Network.Heal()
	f.Nodes[0].Crash()
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	stop()
	f.Network.ReleaseHeld(isRepair)
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
}

func TestRecoveryFinishesAfterTheOnlyHolderOfTheInheritedSealFails(t *testing.T) {
	f := newFixture(t)
	f.hold(isRepair)
	f.write(f.coldStart("a"), 0, 1)
	f.RunFor(quietPeriod)
	interrupted := f.prepare("b")
	f.hold(f.selectRequests("b", []int{1, 2}, wire.KindFence))
	f.start(interrupted)
	f.RunFor(quietPeriod)
	interrupted.host.Crash()

	o := f.prepare("c")
	f.hold(f.selectRequests("c", []int{2}, wire.KindCollect))
	f.hold(f.selectRequests("c", []int{0}, wire.KindFence))
	f.start(o)
	f.waitUntil(o.isHolding)
	require.Equal(t, []value{1}, f.readWithout(o, 0, 0, 1))
}

func TestRecoveryStaysPendingUntilItsSealIsOnTwoReplicas(t *testing.T) {
	f := newFixture(t)
	f.abandonWrite()
	f.hold(isRepair)
	o := f.prepare("b")
	f.hold(f.selectRequests("b", []int{1, 2}, wire.KindFence))
	f.start(o)
	f.RunFor(quietPeriod)
	require.False(t, o.isHolding())

	collects := f.recordPackets(func(packet *storetest.Packet) bool {
		return packet.From == "c" && packet.Message.Kind == wire.KindCollect
	})
	o = f.handOff(o, "c")
	require.NotEmpty(t, *collects)
	f.requireEveryPairReads(o, 0, f.read(o, 0, 1)...)
}

func TestDeviceResetHoldsNewRequestsUntilRecoveryHasSealed(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.hold(f.selectRequests("a", allNodes, wire.KindWrite, wire.KindCollect))
	abandoned := f.submit(o, newWrite(0, 1, 1))
	f.requirePending(abandoned)
	f.startWithoutEndingReplay(o, vdisk.StartRecovery)
	reads := f.recordPackets(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindRead })
	read := f.submit(o, newRead(0, 1))
	f.requirePending(read)
	require.Empty(t, *reads)
	f.releaseAll()
	f.waitFor(read)
	f.requireEveryPairReads(o, 0, parseBlocks(read)...)
	require.False(t, f.finished[abandoned])
}

func TestHandoffFromADeposedOwnerIsRejected(t *testing.T) {
	f := newFixture(t)
	deposed := f.coldStart("a")
	f.RunFor(quietPeriod)
	successor := f.coldStart("b")
	f.RunFor(quietPeriod)
	destination := f.prepare("c")
	f.transferState(deposed, destination)
	write := newWrite(0, 1, 9)
	f.start(destination, write)
	f.requirePending(write)
	require.NotZero(t, destination.deposingEpoch)
	f.requireEveryPairReads(successor, 0, 0)
}

func TestInheritedSealsAreForgottenOnceEveryMemberHasTheCurrentOne(t *testing.T) {
	f := newFixture(t)
	for range 5 {
		f.coldStart("a")
	}
	f.RunFor(scriptTimeout)
	replies := f.recordPackets(func(packet *storetest.Packet) bool { return packet.To == "b" })
	f.prepare("b")
	require.False(t, slices.ContainsFunc(*replies, func(packet storetest.Packet) bool { return len(packet.Message.Body.State.Seals) != 1 }))
}
