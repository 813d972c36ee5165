package check

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/history/historytest"
	"drainless/internal/testing/history/metrics"
)

var (
	requestCount = flag.Int("requests", 2_000_000, "number of requests in the benchmark's history")
	vmCount      = flag.Int("vms", 32, "number of VMs in the benchmark's history")
)

// generateVM records a correct VM at queue depth 1,024 with Zipf accesses to
// 1 GiB, half of them writes, and a migration every 20,000 requests.
func generateVM(t testing.TB, directory string, vmIndex, count int, replicas []*history.ReplicaWriter) {
	const blockCount = 1 << 18
	type pendingRequest struct {
		id         history.RequestID
		firstBlock uint64
		blockCount uint32
		isWrite    bool
	}
	header := historytest.NewHeader(1)
	header.VMID, header.VMName, header.Disks = uint64(vmIndex), fmt.Sprint("vm-", vmIndex), []history.Disk{{ID: uint64(vmIndex), SizeBytes: 1 << 30}}
	g := historytest.Boot(t, directory, header, 0)
	random := rand.New(rand.NewPCG(uint64(vmIndex), 2))
	zipf := rand.NewZipf(random, 1.1, 1, blockCount-4)
	values, slots := make([]history.RequestID, blockCount), make([]pendingRequest, 1024)
	replica := history.Replica{DiskID: uint64(vmIndex), ConfigVersion: 1, JoinedVersion: 1, IsVoting: true, Fence: 1 << 32}
	completeRequest := func(request pendingRequest) {
		blocks := values[request.firstBlock:][:request.blockCount]
		if request.isWrite {
			for index := range blocks {
				blocks[index] = request.id
			}
			for _, writer := range replicas {
				writer.RecordWrite(replica, history.Write{Epoch: replica.Fence, Sequence: uint64(request.id), FirstBlock: request.firstBlock,
					BlockCount: request.blockCount, IsAccepted: true})
			}
			g.Complete(request.id)
		} else if request.id != 0 {
			g.Complete(request.id, blocks...)
		}
	}
	for index := range count {
		g.Now += 20 * time.Microsecond
		slot := &slots[random.IntN(len(slots))]
		completeRequest(*slot)
		*slot = pendingRequest{firstBlock: zipf.Uint64(), blockCount: 1 + 3*(random.Uint32N(5)/4), isWrite: random.IntN(2) == 0}
		operation := read
		if slot.isWrite {
			operation = write
		}
		slot.id = g.Submit(operation, slot.firstBlock, slot.blockCount)
		if index%20_000 == 19_999 {
			parent := g
			g = g.Migrate(g.Header.GrantNumber+1, time.Millisecond)
			require.NoError(t, parent.Writer.Close())
			replica.Fence += 1 << 32
			for _, writer := range replicas {
				writer.RecordFence(replica)
			}
		}
	}
	for _, slot := range slots {
		completeRequest(slot)
	}
	g.Finish()
}

// generateHistory spreads the VMs over four sets of three store nodes.
func generateHistory(t testing.TB, vmCount, requestCount int) string {
	directory := t.TempDir()
	var replicas []*history.ReplicaWriter
	for index := range 12 {
		writer, err := history.NewReplicaWriter(directory, fmt.Sprint("store-", index))
		require.NoError(t, err)
		defer writer.Close()
		replicas = append(replicas, writer)
	}
	catalog.RunParallel(vmCount, func(_, index int) { generateVM(t, directory, index, requestCount/vmCount, replicas[index%4*3:][:3]) })
	return directory
}

func TestGeneratedHistoryIsClean(t *testing.T) {
	report := requireViolations(t, generateHistory(t, 2, 90_000), nil)
	require.EqualValues(t, 90_000, report.RequestCount)
	require.EqualValues(t, 6, report.IncarnationCount)
	require.Empty(t, report.LostGuests)
}

func BenchmarkHistory(b *testing.B) {
	directory := generateHistory(b, *vmCount, *requestCount)
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			report, err := Run(directory)
			require.NoError(b, err)
			require.True(b, report.IsClean())
		}
	})
	b.Run("figures", func(b *testing.B) {
		start := time.Unix(0, int64(historytest.WallOffset))
		for b.Loop() {
			_, err := metrics.Compute(directory, metrics.Options{Start: start, End: start.Add(time.Hour)})
			require.NoError(b, err)
		}
	})
}
