package core_test

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/diskplan"
)

const vmsPerHost = 15

var snapshotsPerVM = flag.Int("snapshots-per-vm", 7, "the snapshots of each VM in BenchmarkTakeover")

type segmentName struct {
	diskID uint64
	index  uint32
}

// benchmarkFleet has encoded records, and what each node reports.
type benchmarkFleet struct {
	changes     []record.Change
	hostHellos  map[string]*nodepb.HostHello
	storeHellos map[string]*nodepb.StoreHello
	segments    map[string][]segmentName
	// cutIDs is keyed by disk id.
	cutIDs map[uint64][]uint64
	// copysetBytes has the size of the segments of each three store nodes, and storeBytes that of each node.
	copysetBytes map[[3]string]uint64
	storeBytes   map[string]uint64
}

// buildFleet places each disk with the controller's code. prefix begins each name.
func buildFleet(b testing.TB, prefix string, hostCount, snapshotsPerVM int) *benchmarkFleet {
	f := &benchmarkFleet{hostHellos: map[string]*nodepb.HostHello{}, storeHellos: map[string]*nodepb.StoreHello{}, segments: map[string][]segmentName{}}
	f.copysetBytes, f.storeBytes, f.cutIDs = map[[3]string]uint64{}, map[string]uint64{}, map[uint64][]uint64{}
	add := func(value record.Record) { f.changes = append(f.changes, record.Encode(value)) }
	add(&record.Feature{Name: feature.SnapshotManifests.Name})
	random := rand.New(rand.NewPCG(rand.Uint64(), 1))
	planner, storeCount := diskplan.New(random), hostCount/diskplan.HostsPerStore
	for index := range storeCount {
		name, position := fmt.Sprint(prefix, "store-", index), &nodepb.StorePosition{Incarnation: random.Uint64()}
		stored := planner.AddStore(name, fmt.Sprintf("10.1.%d.%d:7410", index/250, index%250), prefix+diskplan.FormatRack(index, storeCount), position.Incarnation)
		f.storeHellos[name] = &nodepb.StoreHello{Address: stored.Address, FailureDomain: stored.FailureDomain, Position: position, Features: stored.Features}
		add(stored)
	}
	for hostIndex := range hostCount {
		host, hello := fmt.Sprint(prefix, "host-", hostIndex), &nodepb.HostHello{BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32}
		f.hostHellos[host] = hello
		add(&record.Host{Name: host, BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32})
		for index := range vmsPerHost {
			spec := &apiv1.VmSpec{Id: random.Uint64(), Name: fmt.Sprintf("%svm-%d-%d", prefix, index, hostIndex), MemoryBytes: 1 << 30, VcpuCount: 1}
			for diskIndex := range diskplan.DisksPerVM {
				disk, err := planner.AddDisk(fmt.Sprint(spec.Name, "-", diskIndex), diskplan.DrawDiskBytes(random))
				require.NoError(b, err)
				require.NoError(b, planner.RecordStop(disk, host, 1))
				for segmentIndex, segment := range disk.Segments {
					f.addSegment(segmentName{disk.Id, uint32(segmentIndex)}, segment, disk.SizeBytes/uint64(len(disk.Segments)))
				}
				spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Id: disk.Id, Name: disk.Name, SizeBytes: disk.SizeBytes})
				add(disk.Disk)
			}
			for _, snapshot := range diskplan.BuildSnapshots(random, spec, snapshotsPerVM) {
				add(snapshot)
				for _, disk := range snapshot.Disks {
					f.cutIDs[disk.Id] = append(f.cutIDs[disk.Id], snapshot.CutId)
				}
			}
			add(&record.Vm{Spec: spec, LastGrantNumber: 1, IsActive: true, Owner: &record.Holder{Host: host, BootId: 1, GrantNumber: 1, AttemptId: 1}})
			hello.Copies = append(hello.Copies, &nodepb.CopyReport{VmId: spec.Id, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 1, AttemptId: 1})
		}
	}
	return f
}

func (f *benchmarkFleet) addSegment(name segmentName, segment *record.Segment, sizeBytes uint64) {
	var copyset [3]string
	for slot, member := range segment.Members {
		copyset[slot], f.segments[member.Store] = member.Store, append(f.segments[member.Store], name)
		f.storeBytes[member.Store] += sizeBytes
	}
	slices.Sort(copyset[:])
	f.copysetBytes[copyset] += sizeBytes
}

// reportPlacement reports the worst store node. One node rebuilds a whole copyset, so the largest bounds a rebuild.
func reportPlacement(b *testing.B, parts []*benchmarkFleet) {
	var maxReplicaCount, maxCopysetCount int
	var maxCopysetShare float64
	for _, part := range parts {
		copysetCounts := map[string]int{}
		for copyset, sizeBytes := range part.copysetBytes {
			for _, name := range copyset {
				copysetCounts[name]++
				maxReplicaCount, maxCopysetCount = max(maxReplicaCount, len(part.segments[name])), max(maxCopysetCount, copysetCounts[name])
				maxCopysetShare = max(maxCopysetShare, float64(sizeBytes)/float64(part.storeBytes[name]))
			}
		}
	}
	b.ReportMetric(float64(maxReplicaCount), "replicas/store")
	b.ReportMetric(float64(maxCopysetCount), "copysets/store")
	b.ReportMetric(100*maxCopysetShare, "%-in-largest-copyset")
}

// decodeRecords returns what a follower's cache has, and the size of the encoded records.
func decodeRecords(b testing.TB, parts []*benchmarkFleet) (index *core.Index, records []record.Record, totalBytes int) {
	var changes []record.Change
	for _, part := range parts {
		changes, part.changes = append(changes, part.changes...), nil
	}
	slices.SortFunc(changes, func(a, b record.Change) int { return strings.Compare(a.Key, b.Key) })
	changes = slices.CompactFunc(changes, func(a, b record.Change) bool { return a.Key == b.Key })
	index = core.NewIndex()
	for _, change := range changes {
		value, err := record.Decode(change.Key, change.Value)
		require.NoError(b, err)
		if totalBytes += len(change.Key) + len(change.Value); !index.Put(value) {
			records = append(records, value)
		}
	}
	return index, records, totalBytes
}

func measureHeapMebibytes() float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / coretest.Mebibyte
}

func measureDuration(run func()) time.Duration {
	start := time.Now()
	run()
	return time.Since(start)
}

// connectStores returns the time that the core has taken.
func (f *benchmarkFleet) connectStores(running *core.Core) (duration time.Duration) {
	for name, hello := range f.storeHellos {
		// A gateway sorts them.
		slices.SortFunc(f.segments[name], func(a, b segmentName) int {
			return cmp.Or(cmp.Compare(a.diskID, b.diskID), cmp.Compare(a.index, b.index))
		})
		for _, segment := range f.segments[name] {
			hello.Segments = append(hello.Segments, &nodepb.SegmentReport{DiskId: segment.diskID, Index: segment.index, ConfigurationVersion: 1, IsVoting: true})
		}
		duration += measureDuration(func() {
			running.ConnectStore(name, core.Session(rand.Uint64()), hello)
			running.Settle()
		})
		hello.Segments = nil
	}
	return duration
}

// reportSnapshots returns the time that the core has taken.
func (f *benchmarkFleet) reportSnapshots(running *core.Core) (duration time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, hello := range f.storeHellos {
		heartbeat := &nodepb.StoreHeartbeat{Position: hello.Position, CapacityBytes: diskplan.StoreCapacityBytes}
		for _, segment := range f.segments[name] {
			if cutIDs := f.cutIDs[segment.diskID]; len(cutIDs) > 0 {
				heartbeat.Snapshots = append(heartbeat.Snapshots, diskplan.BuildSnapshotReport(random, segment.diskID, segment.index, cutIDs))
			}
		}
		heartbeat.PackSnapshots()
		duration += measureDuration(func() {
			running.HandleStoreHeartbeat(name, heartbeat)
			running.Settle()
		})
	}
	return duration
}

// BenchmarkTakeover measures a new leader's work for a fleet with real disk sizes. Use -benchtime 1x.
// To save time, the disks of each 4,000 hosts are placed in parallel, on 500 store nodes of their own.
func BenchmarkTakeover(b *testing.B) {
	const hostsPerPart = 4000
	for _, hostCount := range []int{4000, 40_000} {
		b.Run(fmt.Sprintf("%d-hosts", hostCount), func(b *testing.B) {
			for b.Loop() {
				parts := make([]*benchmarkFleet, hostCount/hostsPerPart)
				var builders sync.WaitGroup
				for index := range parts {
					builders.Go(func() { parts[index] = buildFleet(b, fmt.Sprint("p", index, "-"), hostsPerPart, *snapshotsPerVM) })
				}
				builders.Wait()
				reportPlacement(b, parts)
				measureTakeover(b, parts)
			}
		})
	}
}

func measureTakeover(b *testing.B, parts []*benchmarkFleet) {
	index, records, recordBytes := decodeRecords(b, parts)
	b.ReportMetric(measureHeapMebibytes(), "follower-MiB")
	gcPercent := debug.SetGCPercent(-1) // As in a real takeover.
	var running *core.Core
	b.ReportMetric(measureDuration(func() {
		var err error
		running, err = index.NewCore(core.Config{Sink: coretest.DiscardSink{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, records, time.Now())
		require.NoError(b, err)
		running.Start(time.Now())
	}).Seconds(), "s/indexing")
	debug.SetGCPercent(gcPercent)

	var hostDuration, storeDuration, snapshotDuration time.Duration
	var hostNames []string
	for _, part := range parts {
		hostNames = slices.AppendSeq(hostNames, maps.Keys(part.hostHellos))
		hostDuration += measureDuration(func() {
			for name, hello := range part.hostHellos {
				running.ConnectHost(name, "controller", core.Session(rand.Uint64()), hello)
				running.Settle()
			}
		})
		storeDuration += part.connectStores(running)
		snapshotDuration += part.reportSnapshots(running)
	}
	clear(parts)
	b.ReportMetric(hostDuration.Seconds(), "s/hellos")
	b.ReportMetric(storeDuration.Seconds(), "s/store-hellos")
	b.ReportMetric(snapshotDuration.Seconds(), "s/snapshot-reports")
	b.ReportMetric(measureDuration(func() {
		_, err := running.ListVMs(&apiv1.ListVmsRequest{States: []apiv1.VmState{coretest.StateLost}})
		require.NoError(b, err)
	}).Seconds(), "s/filtered-list")
	b.ReportMetric(measureDuration(func() {
		_, err := running.ListStores(&apiv1.ListStoresRequest{})
		require.NoError(b, err)
	}).Seconds(), "s/store-list")
	var planner *wave.Planner
	b.ReportMetric(measureDuration(func() {
		var err error
		planner, err = running.PreparePlan(&apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: hostNames}})
		require.NoError(b, err)
	}).Seconds(), "s/plan-locked")
	b.ReportMetric(measureDuration(func() { require.Empty(b, planner.Run().Blockers) }).Seconds(), "s/plan-unlocked")
	planner = nil

	b.ReportMetric(measureHeapMebibytes(), "MiB")
	status := running.GetClusterStatus()
	require.Zero(b, status.DegradedSegmentCount)
	require.Equal(b, status.VmCount, status.RunningVmCount)
	b.ReportMetric(float64(recordBytes)/coretest.Mebibyte, "record-MiB")
	b.ReportMetric(float64(status.SegmentCount), "segments")
}
