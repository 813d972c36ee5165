package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// A write of one block is a commit with a parity page, and a larger one is a
// commit that the superblock confirms.
var commitBlockCounts = []int{1, 2}

func TestCorruptLastCommitLosesNoAcknowledgedWrite(t *testing.T) {
	for _, blockCount := range commitBlockCounts {
		t.Run(fmt.Sprint("blocks=", blockCount), func(t *testing.T) {
			f := newFixture(t)
			o := f.coldStart("a")
			f.waitFor(f.submit(o, newWrite(0, blockCount, 1)))
			f.RunFor(2 * quietPeriod)
			f.hold(isPull)
			f.Authority.SetDown(true)

			// Node 2 misses the write. The host and node 0 lose power in the instant
			// of its completion, so no witness remembers that position of node 0.
			f.hold(f.selectRequests("a", []int{2}))
			resumeReports := f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindWitness })
			f.waitFor(f.submit(o, newWrite(0, blockCount, 2)))
			o.host.Crash()
			require.Equal(t, blockCount, f.Nodes[0].FileSystem.CorruptData(newBlock(2)))
			f.restartNode(0)
			f.skipVerification(0)
			resumeReports()

			// The recovery collects from nodes 0 and 2, and node 1 answers reads last.
			f.hold(f.selectRequests("b", []int{1}, wire.KindCollect))
			f.observe = func(packet *storetest.Packet) {
				if packet.From == "b" && packet.To == f.Nodes[1].Name {
					packet.Delay = 100 * time.Millisecond
				}
			}
			f.requireEveryPairReads(f.coldStart("b"), 0, slices.Repeat([]value{2}, blockCount)...)
		})
	}
}

func TestTornCommitOnEveryNodeNeedsNoOperator(t *testing.T) {
	t.Run("two nodes serve a host with exact positions", func(t *testing.T) {
		outcomes := checkTornCommitOnEveryNode(t, func(f *fixture, previous *owner, blockCount int) (*owner, []value) {
			o := f.coldStartAfter(previous, "b")
			contents := f.read(o, 0, blockCount)
			f.Nodes[2].Start()
			return o, contents
		})
		for _, blockCount := range commitBlockCounts {
			require.Equal(t, map[value]bool{1: true, 2: true}, outcomes[blockCount], "block count %d", blockCount)
		}
	})
	t.Run("a host without positions waits for the third node", func(t *testing.T) {
		checkTornCommitOnEveryNode(t, func(f *fixture, _ *owner, blockCount int) (*owner, []value) {
			o, read := f.startAndRead(nil)
			f.requirePending(read)
			f.Nodes[2].Start()
			f.waitFor(read)
			return o, f.read(o, 0, blockCount)
		})
	})
}

// recoverDisk gets nodes 0 and 1 running. It starts node 2, and returns the new owner and the first contents that it read.
// The result has the values of block 0, by block count.
func checkTornCommitOnEveryNode(t *testing.T, recoverDisk func(f *fixture, previous *owner, blockCount int) (*owner, []value)) map[int]map[value]bool {
	outcomes := map[int]map[value]bool{}
	for _, blockCount := range commitBlockCounts {
		outcomes[blockCount] = map[value]bool{}
		for seed := range uint64(60) {
			f := newFixture(t)
			o := f.coldStart("a")
			f.waitFor(f.submit(o, newWrite(0, blockCount, 1)))
			f.RunFor(2 * quietPeriod)

			// An operation of the next commit fails, upon which the node loses power.
			for range seed {
				f.Random.Uint64()
			}
			for _, node := range f.Nodes {
				node.FileSystem.FailAfter(1 + 2*f.Random.IntN(blockCount))
			}
			write := f.submit(o, newWrite(0, blockCount, 2))
			f.waitUntil(func() bool { return !slices.ContainsFunc(f.Nodes, (*storetest.Node).IsRunning) })
			require.False(t, f.finished[write])
			o.host.Crash()

			// One node stays down at first.
			f.Nodes[0].Start()
			f.Nodes[1].Start()
			o, contents := recoverDisk(f, o, blockCount)
			require.Subset(t, []value{1, 2}, contents)
			outcomes[blockCount][contents[0]] = true
			f.requireEveryPairReads(o, 0, contents...)
			f.write(o, 0, 3)
		}
	}
	return outcomes
}
