package segments_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

// All disks of three store nodes share a few groups, and one report of one of them differs.
func TestSharedGroupHidesNoReport(t *testing.T) {
	for name, edit := range map[string]func(*nodepb.SegmentReport){
		"missing":               nil,
		"unverified":            func(report *nodepb.SegmentReport) { report.IsUnverified = true },
		"behind":                func(report *nodepb.SegmentReport) { report.IsBehind = true },
		"damaged":               func(report *nodepb.SegmentReport) { report.DamagedBlockCount = 1 },
		"without a vote":        func(report *nodepb.SegmentReport) { report.IsVoting = false },
		"without its peers":     func(report *nodepb.SegmentReport) { report.UnreachableMembers = 0b111 },
		"unreachable from host": func(report *nodepb.SegmentReport) { report.IsUnreachableFromHost = true },
		"newer version":         func(report *nodepb.SegmentReport) { report.ConfigurationVersion++ },
	} {
		runTest := func(t *testing.T, isPacked bool) {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.CreateDisks(20)
			s, diskID := c.Stores[0], c.GetDisk("disk-7").Id
			c.Unreachable[s.Name] = true
			c.RestartController(0)
			c.Sleep(time.Second)
			var hello *nodepb.StoreHello
			s.Connect(&simhost.Link[nodepb.StoreMessage]{Send: func(message *nodepb.StoreMessage) { hello = message.GetHello() }, OnClose: func() {}})
			index := slices.IndexFunc(hello.Segments, func(report *nodepb.SegmentReport) bool { return report.DiskId == diskID })
			steady, changed := hello.Segments[index], proto.CloneOf(hello.Segments[index])
			if edit == nil {
				// The number of reports stays the same.
				changed = hello.Segments[(index+1)%len(hello.Segments)]
			} else {
				edit(changed)
			}
			requireDegradedCount := func(expected int) {
				t.Helper()
				c.Term.Core.Settle()
				require.EqualValues(t, expected, c.Term.Core.GetClusterStatus().DegradedSegmentCount)
				require.EqualValues(t, expected, c.GetDisk("disk-7").DegradedSegmentCount)
				require.EqualValues(t, expected, c.GetStore("store-1").DegradedSegmentCount)
			}
			sendReport := func(report *nodepb.SegmentReport) {
				c.Term.Core.HandleStoreHeartbeat(s.Name, &nodepb.StoreHeartbeat{Position: hello.Position, Segments: []*nodepb.SegmentReport{report}})
			}

			// The first Hello of a term is compared by its sum, and a later one report by report.
			if hello.Segments[index] = changed; isPacked {
				hello.PackReports()
			}
			for session := range core.Session(2) {
				c.Term.Core.ConnectStore(s.Name, 1<<40+session, hello)
				requireDegradedCount(1)
				sendReport(steady)
				requireDegradedCount(0)
			}
			if edit != nil {
				sendReport(changed)
				requireDegradedCount(1)
			}
		}
		t.Run(name, func(t *testing.T) { runTest(t, false) })
		t.Run(name+", packed", func(t *testing.T) { runTest(t, true) })
	}
}

// countSegments returns the number of segments of each set of voters.
func countSegments(c *coretest.Cluster) map[[3]string]int {
	counts := map[[3]string]int{}
	for _, value := range c.DecodeRecords() {
		disk, _ := value.(*record.Disk)
		for _, segment := range disk.GetSegments() {
			names := [3]string{segment.Members[0].Store, segment.Members[1].Store, segment.Members[2].Store}
			slices.Sort(names[:])
			counts[names]++
		}
	}
	return counts
}

// countCopysets returns the number of distinct sets of voters that each store node is in.
func countCopysets(c *coretest.Cluster) map[string]int {
	counts := map[string]int{}
	for names := range countSegments(c) {
		for _, name := range names {
			counts[name]++
		}
	}
	return counts
}

func TestCopysetsStayBoundedThroughARebuild(t *testing.T) {
	const storeCount, diskCount = 30, 120
	c := coretest.NewCluster(t, 1, 1, storeCount)
	for index := range diskCount {
		c.CreateDisk(fmt.Sprint("disk-", index), 4<<40)
	}
	c.WaitForRedundancy()
	requireBounds := func(maxCopysetCount int) {
		t.Helper()
		for name, copysetCount := range countCopysets(c) {
			require.LessOrEqual(t, copysetCount, maxCopysetCount, name)
			require.InEpsilon(t, diskCount*16*3/storeCount, c.GetStore(name).SegmentCount, 0.2, name)
		}
	}
	requireBounds(105)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(countSegments(c)))), 6, "one node rebuilds a whole copyset")
	c.Stores[0].Kill()
	c.Sleep(coretest.StoreDeadAfter)
	c.WaitForRedundancy()
	require.NotContains(t, countCopysets(c), c.Stores[0].Name)
	requireBounds(115)
}

func TestRackIsRebuiltAcrossAFailover(t *testing.T) {
	const storeCount, rackCount = 36, 6
	c := coretest.NewCluster(t, 1, 1, 0)
	for index := range storeCount {
		c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprint("store-", index), fmt.Sprint("rack-", index%rackCount)))
	}
	c.Sleep(time.Second)
	for index := range 100 {
		c.CreateDisk(fmt.Sprint("disk-", index), 4<<40)
	}
	c.WaitForRedundancy()
	for index := 0; index < storeCount; index += rackCount {
		c.Stores[index].Kill()
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: c.Stores[index].Name})
	}
	c.Sleep(time.Second)
	require.NotZero(t, c.Term.Core.GetClusterStatus().DegradedSegmentCount)
	c.RestartController(0)
	c.Sleep(time.Second)
	c.WaitForRedundancy()
	copysetCounts := countCopysets(c)
	require.Len(t, copysetCounts, storeCount-storeCount/rackCount)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(copysetCounts))), 140)
}
