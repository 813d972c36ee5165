package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// limitHostLinks queues the payloads that the host of o sends to each node, at blockDuration per block.
func (f *fixture) limitHostLinks(o *owner, blockDuration time.Duration) {
	idleTimes := map[string]time.Duration{}
	f.observe = func(packet *storetest.Packet) {
		if packet.From != o.host.Name {
			return
		}
		idleTime := max(idleTimes[packet.To], f.Now())
		if data := packet.Message.Data; data != nil {
			idleTime += time.Duration(len(data.Bytes)/vdisk.BlockBytes) * blockDuration
		}
		idleTimes[packet.To], packet.Delay = idleTime, idleTime-f.Now()+100*time.Microsecond
	}
}

// checkWriteBacklogEnds fills a disk's queue with overwrites once, and then offers 40% of the links' rate for loadDuration.
func checkWriteBacklogEnds(t *testing.T, usedPercent int, loadDuration time.Duration) error {
	const queueDepth, writeBlocks, writtenBlocks, maxPendingCount = 128, 8, 2048, 8
	const blockDuration, loadPercent = 250 * time.Microsecond, 40
	const interval = writeBlocks * blockDuration * 100 / loadPercent
	f, o := newFilledFixture(t, usedPercent)
	f.limitHostLinks(o, blockDuration)
	var pending []*vdisk.Request
	submittedCount := uint64(0)
	submitOverwrite := func() {
		pending = append(pending, f.submit(o, newWrite(submittedCount*writeBlocks%writtenBlocks, writeBlocks, 2)))
		submittedCount++
	}
	for range queueDepth {
		submitOverwrite()
	}
	for range loadDuration / interval {
		if len(pending) < queueDepth {
			submitOverwrite()
		}
		f.RunFor(interval)
		pending = slices.DeleteFunc(pending, func(write *vdisk.Request) bool {
			require.NoError(t, write.Err)
			return f.finished[write]
		})
	}
	if len(pending) > maxPendingCount {
		return fmt.Errorf("%d of %d writes are pending %s after the burst, expected at most %d", len(pending), submittedCount, loadDuration, maxPendingCount)
	}
	return nil
}

func TestWriteBacklogEndsAfterItsCause(t *testing.T) {
	require.NoError(t, checkWriteBacklogEnds(t, 33, time.Second))
	require.NoError(t, checkWriteBacklogEnds(t, 74, 10*time.Second))
}

func TestFullNodesGetFewPayloadsUntilTheyHaveSpace(t *testing.T) {
	const writeCount, blockCount = 200, 16384
	f, o := newFilledFixture(t, 87)
	f.setCapacities(replayCapacityBytes * 94 / 100)
	f.write(o, 0, 1)
	var writes []*vdisk.Request
	for index := range uint64(writeCount) {
		writes = append(writes, f.submit(o, newWrite(blockCount-1-index, 1, 2)))
	}
	f.RunFor(time.Second)
	payloads := f.recordPackets(f.selectRequests("a", []int{0}, wire.KindWrite))
	f.RunFor(5 * time.Second)
	require.Less(t, len(*payloads), writeCount/2)

	f.setCapacities(2 * replayCapacityBytes)
	f.write(o, 0, 1)
	require.True(t, f.RunUntil(time.Second, func() bool {
		return !slices.ContainsFunc(writes, func(write *vdisk.Request) bool { return !f.finished[write] })
	}))
}

func TestSlowReplicaCopiesNoWriteThatIsOnItsWay(t *testing.T) {
	const diskBlocks = 1024
	f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(2 * replica.CompareDelay)
	copiedBytes := 0
	f.observe = func(packet *storetest.Packet) {
		if packet.From == "a" && packet.To == f.Nodes[2].Name {
			packet.Delay = time.Second
		} else if isRepair(packet) {
			copiedBytes += packet.Message.GetPayloadBytes()
		}
	}
	for block := range uint64(diskBlocks) {
		f.write(o, block, 2)
		f.RunFor(2 * replica.CompareDelay / diskBlocks)
	}
	f.RunFor(2 * replica.CompareDelay)
	require.Zero(t, copiedBytes)
	require.Equal(t, value(2), f.getStored(2, diskBlocks-1))
}
