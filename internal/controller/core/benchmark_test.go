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

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/summary"
	"drainless/internal/rpc/vdisk"
)

type discardingSink struct{}

func (discardingSink) Write([]record.Change)                          {}
func (discardingSink) SendToHost(core.Session, *nodepb.HostCommand)   {}
func (discardingSink) SendToStore(core.Session, *nodepb.StoreCommand) {}
func (discardingSink) Notify(core.Topic)                              {}

func buildFleet(b *testing.B, hostCount, vmsPerHost, storeCount int) ([]record.Record, []*nodepb.HostHello) {
	var records []record.Record
	add := func(value record.Record) { records = append(records, value) }
	hellos := make([]*nodepb.HostHello, hostCount)
	for index := range storeCount {
		add(&record.Store{Name: fmt.Sprintf("store-%d", index)})
	}
	groupCount := storeCount * segments.DefaultGroupsPerStore / vdisk.ReplicaCount
	for index := range groupCount {
		group := &record.Group{Id: uint32(index + 1)}
		for slot := range vdisk.ReplicaCount {
			storeIndex := (index + slot*(1+index/storeCount)) % storeCount
			group.Members = append(group.Members, &record.Member{
				Store: fmt.Sprint("store-", storeIndex), Address: "192.0.2.1:7410", Incarnation: uint64(storeIndex + 1), JoinedVersion: 1,
			})
		}
		add(group)
	}
	for hostIndex := range hellos {
		host := fmt.Sprintf("host-%d", hostIndex)
		hellos[hostIndex] = &nodepb.HostHello{BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32}
		add(&record.Host{Name: host, BootId: 1, MemoryBytes: 64 << 30, CpuCount: 32})
		for index := range vmsPerHost {
			id, name := rand.Uint64(), fmt.Sprintf("vm-%d-%d", index, hostIndex)
			spec := &apiv1.VmSpec{Id: id, Name: name, MemoryBytes: 1 << 30, VcpuCount: 1}
			for diskIndex := range 2 {
				disk := &record.Disk{Id: rand.Uint64(), Name: fmt.Sprint(name, "-", diskIndex), SizeBytes: 6 << 38, SegmentBytes: 1 << 38, StripeBytes: vdisk.DefaultStripeBytes}
				for range 6 {
					disk.GroupIds = append(disk.GroupIds, uint32(1+rand.IntN(groupCount)))
				}
				add(disk)
				spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Id: disk.Id, Name: disk.Name})
			}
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
	digests := map[uint32]uint64{}
	// The disks precede the groups.
	for _, value := range records {
		disk, _ := value.(*record.Disk)
		for index, groupID := range disk.GetGroupIds() {
			digests[groupID] += summary.HashSegment(disk.Id, uint32(index), 1)
		}
		group, _ := value.(*record.Group)
		var members [vdisk.ReplicaCount]vdisk.Member
		for slot, member := range group.GetMembers() {
			members[slot] = vdisk.Member{Node: member.Store, Address: member.Address, Incarnation: member.Incarnation}
		}
		for _, member := range group.GetMembers() {
			if hellos[member.Store] == nil {
				hellos[member.Store] = &nodepb.StoreHello{Address: member.Address, Position: &nodepb.StorePosition{Incarnation: member.Incarnation}}
			}
			hello := hellos[member.Store]
			hello.Groups = append(hello.Groups, &nodepb.GroupSummary{Key: vdisk.ComputeGroupKey(&members), Digest: digests[group.Id]})
		}
	}
	return hellos
}

// BenchmarkTakeover measures a new leader's work for a fleet with 15 VMs per host, each with two disks of six segments. Use -benchtime 1x.
func BenchmarkTakeover(b *testing.B) {
	for _, hostCount := range []int{4000, 40_000} {
		b.Run(fmt.Sprint(hostCount), func(b *testing.B) {
			for b.Loop() {
				records, hellos := buildFleet(b, hostCount, 15, hostCount/8)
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
				for index := range hostCount / 8 {
					name := fmt.Sprintf("store-%d", index)
					running.ConnectStore(name, core.Session(hostCount+index+1), storeHellos[name])
					running.Settle()
				}
				b.ReportMetric(time.Since(start).Seconds(), "s/store-hellos")
				require.Zero(b, running.GetClusterStatus().DegradedSegmentCount)

				start = time.Now()
				_, err = running.ListVMs(&apiv1.ListVmsRequest{States: []apiv1.VmState{stateLost}})
				require.NoError(b, err)
				b.ReportMetric(time.Since(start).Seconds(), "s/filtered-list")

				runtime.GC()
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/mebibyte, "MiB")
				require.EqualValues(b, 15*hostCount, running.GetClusterStatus().RunningVmCount)
			}
		})
	}
}
