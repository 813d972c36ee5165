package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

const (
	replayCapacityBytes, replayWriteBlocks = 96 * fullNodeFileBytes, 32
	// capacityWriteCount is the number of writes that fill Statistics.CapacityBytes.
	capacityWriteCount = 91 * fullNodeFileBytes / (replayWriteBlocks * vdisk.BlockBytes)
)

// newFilledFixture returns an owner that has written 1 to usedPercent of the nodes' capacity.
func newFilledFixture(t *testing.T, usedPercent int) (*fixture, *owner) {
	f := newCustomFixture(t, storetest.Config{FileBytes: fullNodeFileBytes}, 16384, 16384)
	f.setCapacities(replayCapacityBytes)
	o := f.coldStart("a")
	for index := range uint64(capacityWriteCount * usedPercent / 100) {
		f.waitFor(f.submit(o, newWrite(index*replayWriteBlocks, replayWriteBlocks, 1)))
	}
	return f, o
}

func (f *fixture) setCapacities(capacityBytes int64) {
	for _, node := range f.Nodes {
		node.FileSystem.SetCapacity(capacityBytes)
	}
}

func (f *fixture) submitOverwrites(o *owner, capacityPercent int) (writes []*vdisk.Request) {
	for index := range uint64(capacityWriteCount * capacityPercent / 100) {
		writes = append(writes, f.submit(o, newWrite(index*replayWriteBlocks, replayWriteBlocks, 2)))
	}
	return writes
}

func (f *fixture) holdWriteReplies(o *owner) (stop func()) {
	return f.hold(func(packet *storetest.Packet) bool { return packet.To == o.host.Name && packet.Message.Kind.IsWrite() })
}

func (f *fixture) interruptRecoveries(o *owner, recoveryCount int) {
	defer f.holdWriteReplies(o)()
	for range recoveryCount {
		f.startWithoutEndingReplay(o, vdisk.StartRecovery)
		f.RunFor(time.Second)
	}
}

// finishReplay does what an agent does: it repeats the pending writes after a recovery if the client asks for that.
func (f *fixture) finishReplay(o *owner, writes []*vdisk.Request, injectFault func()) {
	f.t.Helper()
	isFinished := func(write *vdisk.Request) bool { return f.finished[write] }
	f.waitUntil(func() bool {
		writes = slices.DeleteFunc(writes, isFinished)
		stall, _ := o.attachment.GetStall()
		return stall.NeedsRecovery || len(writes) == 0
	})
	if len(writes) > 0 {
		injectFault()
		f.startWithoutEndingReplay(o, vdisk.StartRecovery)
		o.session.Submit(writes)
		f.waitFor(writes...)
	}
}

func TestFullNodesFreeOverwritesOnceTheReplayEnds(t *testing.T) {
	const capacityBytes = 32 * engine.MinFileBytes
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.setCapacities(capacityBytes)
	f.startWithoutEndingReplay(o, vdisk.StartReplay)
	var write *vdisk.Request
	isFinished := func() bool { return f.finished[write] }
	for range capacityBytes / vdisk.BlockBytes {
		if write = f.submit(o, newWrite(0, 1, 2)); !f.RunUntil(scriptTimeout, isFinished) {
			break
		}
	}
	require.False(t, isFinished())
	o.session.EndReplay()
	f.finishReplay(o, []*vdisk.Request{write}, func() {})
}

// The overwrites exceed the free space together, but each frees its blocks once it settles.
func TestReplayLargerThanTheFreeSpaceFinishes(t *testing.T) {
	const blockCount = 16
	for _, isReplayed := range []bool{false, true} {
		f := newCustomFixture(t, storetest.Config{FileBytes: fullNodeFileBytes}, blockCount, blockCount)
		o := f.coldStart("a")
		f.waitFor(f.submit(o, newWrite(0, blockCount, 1)))
		f.setCapacities(replayCapacityBytes)
		if isReplayed {
			f.startWithoutEndingReplay(o, vdisk.StartReplay)
		}
		var writes []*vdisk.Request
		for range replayCapacityBytes / (blockCount * vdisk.BlockBytes) {
			writes = append(writes, f.submit(o, newWrite(0, blockCount, 2)))
		}
		o.session.EndReplay()
		deadline := f.Now() + scriptTimeout
		f.finishReplay(o, writes, func() {})
		require.Less(t, f.Now(), deadline)
	}
}

func TestHandoffOnNearlyFullNodesFinishesItsReplay(t *testing.T) {
	for _, test := range []struct {
		usedPercent, pendingPercent, interruptionCount int
		isNodeDown                                     bool
	}{{60, 40, 0, false}, {87, 10, 0, false}, {80, 20, 0, true}, {60, 20, 5, false}, {87, 20, 5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f, source := newFilledFixture(t, test.usedPercent)
			destination := f.prepare("b")
			f.holdWriteReplies(source)
			f.submitOverwrites(source, test.pendingPercent)
			f.RunFor(200 * time.Millisecond)
			f.transferState(source, destination)
			f.startWithoutEndingReplay(destination, vdisk.StartReplay)
			writes := f.submitOverwrites(destination, test.pendingPercent)
			destination.session.EndReplay()
			f.finishReplay(destination, writes, func() {
				if f.interruptRecoveries(destination, test.interruptionCount); test.isNodeDown {
					f.Nodes[2].Crash()
				}
			})
			for index, expected := range append(slices.Repeat([]value{2}, len(writes)), 1) {
				require.Equal(t, slices.Repeat([]value{expected}, replayWriteBlocks), f.read(destination, uint64(index*replayWriteBlocks), replayWriteBlocks))
			}
		})
	}
}

func TestInterruptedRecoveriesDoNotFillTheNodes(t *testing.T) {
	f, o := newFilledFixture(t, 60)
	stopHolding := f.holdWriteReplies(o)
	f.submitOverwrites(o, 10)
	f.RunFor(time.Second)
	stopHolding()
	f.interruptRecoveries(o, 8)
	statistics := f.Nodes[0].Engine.GetStatistics()
	require.Less(t, 100*statistics.UsedBytes/statistics.CapacityBytes, uint64(80))
	f.startWithoutEndingReplay(o, vdisk.StartRecovery)
	require.Equal(t, []value{2}, f.read(o, 0, 1))
}

// Above the limit of the backlog, a node accepts only the first writes above the watermark.
func TestRefusedWritesAreRepeatedAsSoonAsTheWatermarkAdmitsThem(t *testing.T) {
	const writeCount = 40 * wire.ExemptWriteCount
	f, o := newFilledFixture(t, 87)
	for _, node := range f.Nodes {
		node.FileSystem.SetCapacity(replayCapacityBytes * 94 / 100)
	}
	f.write(o, 0, 1)
	stopHolding := f.holdWriteReplies(o)
	var writes []*vdisk.Request
	for index := range uint64(writeCount) {
		writes = append(writes, f.submit(o, newWrite(index*replayWriteBlocks, replayWriteBlocks, 2)))
	}
	f.RunFor(time.Second)
	stopHolding()
	f.releaseAll()
	startTime := f.Now()
	f.waitFor(writes...)
	require.Less(t, f.Now()-startTime, 8*time.Second, "virtual time")
}

// The large node accepts a backlog of overwrites that cannot complete, and the full one compares with it.
func TestCatchUpOfUnsettledOverwritesLeavesSpaceForOtherDisks(t *testing.T) {
	f, o := newFilledFixture(t, 87)
	other := f.startOnOtherDisk("other")
	f.Nodes[1].FileSystem.SetCapacity(0)
	f.Nodes[2].Crash()
	f.startWithoutEndingReplay(o, vdisk.StartReplay)
	f.submitOverwrites(o, 40)
	f.RunFor(3 * replica.CompareDelay)
	for range 40 {
		f.waitFor(f.submit(other, newWrite(0, 1, 2)))
	}
	statistics := f.Nodes[0].Engine.GetStatistics()
	require.LessOrEqual(t, 100*statistics.UsedBytes/statistics.CapacityBytes, uint64(96))
}
