package core_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

type discardingSink struct{}

func (discardingSink) Write([]record.Change)                          {}
func (discardingSink) SendToHost(core.Session, *nodepb.HostCommand)   {}
func (discardingSink) SendToStore(core.Session, *nodepb.StoreCommand) {}
func (discardingSink) Notify(core.Topic)                              {}

func buildFleet(b *testing.B, hostCount, vmsPerHost, storeCount int, diskBytes uint64) ([]record.Record, []*nodepb.HostHello) {
	segmentCount := 0
	var records []record.Record
	add := func(value record.Record) { records = append(records, value) }
	hellos := make([]*nodepb.HostHello, hostCount)
	for index := range storeCount {
		add(&record.Store{Name: fmt.Sprintf("store-%d", index)})
	}
	for hostIndex := range hellos {
		host := fmt.Sprintf("host-%d", hostIndex)
		hellos[hostIndex] = &nodepb.HostHello{BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32}
		add(&record.Host{Name: host, BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32})
		for index := range vmsPerHost {
			id, name := rand.Uint64(), fmt.Sprintf("vm-%d-%d", index, hostIndex)
			disk := &record.Disk{Id: id, Name: name, SizeBytes: diskBytes, SegmentBytes: segments.GetSegmentBytes(diskBytes, storeCount, uint64(segmentCount))}
			for ; uint64(len(disk.Segments))*disk.SegmentBytes < diskBytes; segmentCount++ {
				segment := &record.Segment{Version: 1}
				for offset := range 3 {
					storeIndex := (segmentCount + offset) % storeCount
					segment.Members = append(segment.Members, &record.Member{
						Store: fmt.Sprintf("store-%d", storeIndex), Address: "192.0.2.1:7410", Incarnation: uint64(storeIndex + 1), JoinedVersion: 1,
					})
				}
				disk.Segments = append(disk.Segments, segment)
			}
			add(disk)
			spec := &apiv1.VmSpec{Id: id, Name: name, MemoryBytes: 1 << 30, VcpuCount: 1, Disks: []*apiv1.DiskSpec{{Id: id, Name: name}}}
			add(&record.Vm{Spec: spec, LastGrantNumber: 1, IsActive: true, Owner: &record.Holder{Host: host, BootId: 1, GrantNumber: 1, AttemptId: 1}})
			hellos[hostIndex].Copies = append(hellos[hostIndex].Copies, &nodepb.CopyReport{VmId: id, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 1, AttemptId: 1})
		}
	}
	// A follower's cache has decoded records in key order.
	changes := make([]record.Change, len(records))
	for index, value := range records {
		changes[index] = record.Encode(value)
	}
	slices.SortFunc(changes, func(a, b record.Change) int { return strings.Compare(a.Key, b.Key) })
	for index, change := range changes {
		var err error
		records[index], err = record.Decode(change.Key, change.Value)
		require.NoError(b, err)
	}
	return records, hellos
}

func buildStoreHellos(records []record.Record) map[string]*nodepb.StoreHello {
	hellos := map[string]*nodepb.StoreHello{}
	for _, value := range records {
		disk, isDisk := value.(*record.Disk)
		if !isDisk {
			continue
		}
		for index, segment := range disk.Segments {
			for _, member := range segment.Members {
				if hellos[member.Store] == nil {
					hellos[member.Store] = &nodepb.StoreHello{Address: member.Address, Position: &nodepb.StorePosition{Incarnation: member.Incarnation}}
				}
				hello := hellos[member.Store]
				hello.Segments = append(hello.Segments, &nodepb.SegmentReport{DiskId: disk.Id, Index: uint32(index), ConfigurationVersion: 1, IsVoting: true})
			}
		}
	}
	return hellos
}

// BenchmarkTakeover measures a new leader's work for a fleet with 15 VMs per host. Use -benchtime 1x.
func BenchmarkTakeover(b *testing.B) {
	for _, size := range [][2]int{{4000, 40}, {40_000, 40}, {40_000, 256}} {
		hostCount, diskGibibytes := size[0], size[1]
		b.Run(fmt.Sprintf("%d-hosts-%dGiB", hostCount, diskGibibytes), func(b *testing.B) {
			for b.Loop() {
				records, hellos := buildFleet(b, hostCount, 15, hostCount/100, uint64(diskGibibytes)<<30)
				storeHellos := buildStoreHellos(records)
				runtime.GC()
				config := core.Config{Sink: discardingSink{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}
				start := time.Now()
				running, err := core.New(config, records, start)
				require.NoError(b, err)
				running.Start(start)
				b.ReportMetric(time.Since(start).Seconds(), "s/indexing")

				start = time.Now()
				for index, hello := range hellos {
					running.ConnectHost(fmt.Sprintf("host-%d", index), "controller", core.Session(index+1), hello)
					running.Settle()
				}
				b.ReportMetric(time.Since(start).Seconds(), "s/hellos")

				start = time.Now()
				for index := range hostCount / 100 {
					name := fmt.Sprintf("store-%d", index)
					running.ConnectStore(name, core.Session(hostCount+index+1), storeHellos[name])
					running.Settle()
				}
				b.ReportMetric(time.Since(start).Seconds(), "s/store-hellos")
				require.Zero(b, running.GetClusterStatus().DegradedSegmentCount)

				start = time.Now()
				_, err = running.ListVMs(&apiv1.ListVmsRequest{States: []apiv1.VmState{coretest.StateLost}})
				require.NoError(b, err)
				b.ReportMetric(time.Since(start).Seconds(), "s/filtered-list")

				start = time.Now()
				_, err = running.ListStores(&apiv1.ListStoresRequest{})
				require.NoError(b, err)
				b.ReportMetric(time.Since(start).Seconds(), "s/store-list")

				runtime.GC()
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/coretest.Mebibyte, "MiB")
				require.EqualValues(b, 15*hostCount, running.GetClusterStatus().RunningVmCount)
			}
		})
	}
}
