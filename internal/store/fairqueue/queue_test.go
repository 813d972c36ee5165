package fairqueue

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

var unlimited = Capacity{Sparse: math.MaxInt, Bulk: math.MaxInt}

// testNode serves one unit of cost per unit of virtual time.
type testNode struct {
	*Queue[string]
	blockedHosts map[string]bool
	now          int
	servedCosts  map[vdisk.ID]int
	// finishTimes has the times at which each disk's requests were served.
	finishTimes map[vdisk.ID][]int
	// fencedHost's requests are rejected, which takes no time.
	fencedHost string
}

func newTestNode() *testNode {
	n := &testNode{blockedHosts: map[string]bool{}, servedCosts: map[vdisk.ID]int{}, finishTimes: map[vdisk.ID][]int{}}
	n.Queue = New(func(host string) Capacity {
		if n.blockedHosts[host] {
			return Capacity{}
		}
		return unlimited
	})
	return n
}

func (n *testNode) pushWrites(host string, disk vdisk.ID, count int, blockCount uint32) {
	for range count {
		n.Push(host, &wire.Message{Kind: wire.KindWrite, Disk: disk, BlockCount: blockCount})
	}
}

// serveGroup returns the disk of the next group, or 0.
func (n *testNode) serveGroup(capacity Capacity) (disk vdisk.ID) {
	group := n.Pop(capacity)
	for _, request := range group.Requests {
		if disk = request.Disk; group.Connection != n.fencedHost {
			n.now += request.GetCost()
			n.servedCosts[disk] += request.GetCost()
			n.finishTimes[disk] = append(n.finishTimes[disk], n.now)
		}
	}
	n.Finish(group.Cost)
	return disk
}

func TestBulkDisksGetEqualCostAtAnyDepthAndSize(t *testing.T) {
	n := newTestNode()
	n.pushWrites("a", 1, 100, vdisk.MaxDataBlocks)
	n.pushWrites("a", 2, 20_000, 1)
	n.pushWrites("b", 3, 2000, 32)
	for n.now < 300<<20 {
		n.serveGroup(unlimited)
		require.InDelta(t, n.servedCosts[2], n.servedCosts[3], 2*quantum)
		require.InDelta(t, n.servedCosts[2], n.servedCosts[1], float64(wire.GetCost(vdisk.MaxDataBlocks, true)+quantum))
	}
}

func TestCommitOvertakesTheReplaysOfAStorm(t *testing.T) {
	n := newTestNode()
	for disk := range vdisk.ID(200) {
		n.pushWrites("a", 2+disk, 256, 1)
	}
	for range 100 {
		require.NotZero(t, n.serveGroup(unlimited))
		n.pushWrites("a", 1, 1, 2)
		require.EqualValues(t, 1, n.serveGroup(unlimited))
	}
}

func TestOnlySparseFlowsUseTheReservedCapacity(t *testing.T) {
	n, reserved := newTestNode(), Capacity{Sparse: maxSparseCost}
	require.False(t, n.Admit("a", 1, maxSparseCost+1, reserved))
	n.pushWrites("a", 1, 100, 1)
	require.Zero(t, n.serveGroup(reserved))
	require.False(t, n.Admit("a", 1, wire.RequestCost, unlimited), "a request may not overtake its own flow")
	require.False(t, n.Admit("a", 2, maxSparseCost+1, unlimited), "bulk requests take turns")
	require.False(t, n.HasSparseTraffic())
	require.True(t, n.Admit("a", 2, maxSparseCost, reserved))
	require.True(t, n.HasSparseTraffic())
	require.False(t, n.Admit("a", 3, wire.RequestCost, reserved), "unfinished requests count against the capacity")
}

func TestSparseFlowsCannotStarveABulkFlow(t *testing.T) {
	n := newTestNode()
	n.pushWrites("a", 1, 1000, 64)
	for disk := range vdisk.ID(50) {
		n.pushWrites("b", 2+disk, 1, 4)
	}
	for n.now < 200<<20 {
		if disk := n.serveGroup(Capacity{Sparse: 1}); disk != 1 {
			n.pushWrites("b", disk, 1, 4)
		}
	}
	require.InEpsilon(t, n.now/(1+sparseWeight), n.servedCosts[1], 0.05)
}

func TestBlockedConnectionDelaysNoOtherAndKeepsItsOrder(t *testing.T) {
	n := newTestNode()
	n.pushWrites("slow", 1, 100, quantum/vdisk.BlockBytes-1)
	n.pushWrites("slow", 2, 100, quantum/vdisk.BlockBytes-1)
	n.pushWrites("fast", 3, 100, quantum/vdisk.BlockBytes-1)
	for round := range 10 {
		n.blockedHosts["slow"] = true
		for range 1 + round%3 {
			require.EqualValues(t, 3, n.serveGroup(unlimited))
		}
		n.blockedHosts["slow"] = false
		require.EqualValues(t, 1+round%2, n.serveGroup(unlimited))
	}
}

// The neighbours replace each served request, so a replay that waited behind younger
// requests would be late by their whole backlog.
func TestReplayFinishesWhenItsRequestWouldHave(t *testing.T) {
	const neighbourCount, depth = 20, 1024
	listFinishTimes := func(hasHandoff bool) []int {
		n := newTestNode()
		n.pushWrites("source", 1, depth, 1)
		for disk := range vdisk.ID(neighbourCount) {
			n.pushWrites("destination", 2+disk, depth, 1)
		}
		for len(n.finishTimes[1]) < depth {
			if disk := n.serveGroup(unlimited); disk != 1 {
				n.pushWrites("destination", disk, quantum/wire.GetCost(1, true), 1)
			}
			if pendingCount := depth - len(n.finishTimes[1]); hasHandoff && n.fencedHost == "" && pendingCount <= depth/4 {
				n.fencedHost = "source"
				n.pushWrites("destination", 1, pendingCount, 1)
			}
		}
		return n.finishTimes[1]
	}
	require.InDeltaSlice(t, listFinishTimes(false), listFinishTimes(true), neighbourCount*quantum, "one round")
}

func TestEveryRequestIsServedOnceInItsFlowsOrder(t *testing.T) {
	for seed := range uint64(50) {
		n, random := newTestNode(), rand.New(rand.NewPCG(seed, 0))
		var pushed, popped [8][]uint64
		popGroup := func(capacity Capacity) bool {
			group := n.Pop(capacity)
			for _, request := range group.Requests {
				popped[request.Disk] = append(popped[request.Disk], request.ID)
			}
			n.Finish(group.Cost)
			return group.Requests != nil
		}
		for id := range uint64(2000) {
			disk := random.IntN(len(pushed))
			host := []string{"a", "b"}[disk%2]
			n.Push(host, &wire.Message{Kind: wire.KindWrite, ID: id, Disk: vdisk.ID(disk), BlockCount: 1 << random.IntN(4+disk)})
			pushed[disk], n.blockedHosts[host] = append(pushed[disk], id), random.IntN(4) == 0
			for range random.IntN(5) {
				popGroup(Capacity{Sparse: random.IntN(4), Bulk: random.IntN(2)})
			}
		}
		for clear(n.blockedHosts); !n.IsEmpty(); {
			require.True(t, popGroup(unlimited), "seed %d", seed)
		}
		require.True(t, slices.EqualFunc(pushed[:], popped[:], slices.Equal), "seed %d", seed)
	}
}
