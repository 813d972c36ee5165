package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

// limitNodeLinks queues the payloads that each node sends, at blockDuration per block. It returns when each link is next idle.
func (f *fixture) limitNodeLinks(blockDuration time.Duration) (idleTimes map[string]time.Duration) {
	idleTimes = map[string]time.Duration{}
	f.observe = func(packet *storetest.Packet) {
		if f.GetNode(packet.To) != nil {
			return
		}
		idleTime := max(idleTimes[packet.From], f.Now())
		if data := packet.Message.Data; data != nil {
			idleTime += time.Duration(len(data.Bytes)/vdisk.BlockBytes) * blockDuration
		}
		idleTimes[packet.From], packet.Delay = idleTime, idleTime-f.Now()+100*time.Microsecond
	}
	return idleTimes
}

func TestReadBacklogEndsAfterItsCause(t *testing.T) {
	const diskBlocks, blockDuration, loadPercent = 3072, time.Millisecond, 70
	for _, blockCount := range []int{4, 32} {
		t.Run(fmt.Sprintf("%d blocks", blockCount), func(t *testing.T) {
			f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
			o := f.coldStart("a")
			for block := 0; block < diskBlocks; block += blockCount {
				f.write(o, uint64(block), 1)
			}
			idleTimes := f.limitNodeLinks(blockDuration)
			interval := time.Duration(blockCount) * blockDuration * 100 / loadPercent / vdisk.ReplicaCount
			runLoad := func(duration time.Duration) {
				for range duration / interval {
					f.submit(o, newRead(uint64(f.Random.IntN(diskBlocks/blockCount)*blockCount), blockCount))
					f.RunFor(interval)
				}
			}
			runLoad(time.Second)
			for index, node := range f.Nodes {
				idleTimes[node.Name] = f.Now() + time.Duration(1+index)*500*time.Millisecond
			}
			runLoad(20 * time.Second)
			for _, node := range f.Nodes {
				require.Less(t, idleTimes[node.Name]-f.Now(), 200*time.Millisecond, "the backlog of %s", node.Name)
			}
		})
	}
}

func TestFrozenReplicaDelaysNoReadOfADeepQueue(t *testing.T) {
	const diskBlocks, blockCount, readCount = 192, 64, 300 // The hedges need several times the budget.
	f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
	o := f.coldStart("a")
	f.read(o, 0, 1)
	f.hold(f.selectRequests("a", []int{0}))
	reads := make([]*vdisk.Request, readCount)
	for index := range reads {
		reads[index] = f.submit(o, newRead(uint64(index*blockCount%diskBlocks), blockCount))
	}
	f.RunFor(20 * time.Millisecond)
	require.False(t, slices.ContainsFunc(reads, func(read *vdisk.Request) bool { return !f.finished[read] }))
}

func TestHedgesThatArriveTooLateBecomeRare(t *testing.T) {
	const diskBlocks, blockCount, lateBlockCount, readCount = 3072, 64, 65, 4000
	f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
	o := f.coldStart("a")
	for block := 0; block < diskBlocks; block += blockCount {
		f.write(o, uint64(block), 1)
	}
	payloadCount := 0
	f.observe = func(packet *storetest.Packet) {
		if data := packet.Message.Data; data != nil && f.GetNode(packet.To) == nil {
			payloadCount++
			// Every member is as late, as in a burst on the host's link.
			if len(data.Bytes) == lateBlockCount*vdisk.BlockBytes {
				packet.Delay = 100 * time.Millisecond
			}
		}
	}
	for index := range readCount {
		size := blockCount
		if index%20 == 0 {
			size = lateBlockCount
		}
		f.submit(o, newRead(uint64(f.Random.IntN(diskBlocks/blockCount-1)*blockCount), size))
		f.RunFor(2 * time.Millisecond)
	}
	f.RunFor(time.Second)
	require.InEpsilon(t, readCount, payloadCount, 0.025)
}
