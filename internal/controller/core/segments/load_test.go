package segments

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
)

// describeIndex returns what x has, without the orders that depend on its history.
func describeIndex(t *testing.T, x *Index) (lines []string) {
	m := x.manager
	for key, g := range m.sharedGroups {
		require.Equal(t, g.sharing.segments[0], g.segmentID)
		for listIndex, id := range g.sharing.segments {
			require.True(t, id.getGroup() == g && int(id.getState().listIndex) == listIndex && m.disks[id.disk.Id] == id.disk)
			lines = append(lines, fmt.Sprint(id.getName(), key, g.sharing.hashSum, g.copyset.groupCount, g.copyset.segmentCount))
		}
	}
	for name, s := range m.unloadedStores {
		if s.load != 0 || s.segmentCount+len(s.replicas)+len(s.copysets) != 0 {
			lines = append(lines, fmt.Sprintln(name, s.load, s.segmentCount, len(s.replicas), len(s.copysets)))
		}
	}
	for d := range x.unsettledDisks {
		lines = append(lines, fmt.Sprint("unsettled ", d.Id))
	}
	slices.Sort(lines)
	return append(lines, fmt.Sprint(m.counts, len(m.disks), len(m.copysets)))
}

func TestIndexDoesNotDependOnItsHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	followed, disks, values := NewIndex(nil), map[uint64]*Disk{}, map[uint64]*record.Disk{}
	for step := range 500 {
		diskID := random.Uint64N(12)
		previous := disks[diskID]
		delete(disks, diskID)
		if delete(values, diskID); random.IntN(4) > 0 {
			value := &record.Disk{Id: diskID, SizeBytes: (1 + random.Uint64N(4)) << 36}
			for range 1 + random.IntN(4) {
				config := &record.Segment{Version: 1 + random.Uint32N(2), IsAdoptedMove: random.IntN(10) == 0}
				for slot := range 3 {
					config.Members = append(config.Members, &record.Member{Store: fmt.Sprint(slot, "-", random.IntN(2))})
				}
				value.Segments = append(value.Segments, config)
			}
			disks[diskID], values[diskID] = followed.AddDisk(proto.CloneOf(value)), value
		}
		if previous != nil {
			followed.RemoveDisk(previous)
		}
		loaded := NewIndex(nil)
		for _, value := range values {
			loaded.AddDisk(proto.CloneOf(value))
		}
		require.Equal(t, describeIndex(t, loaded), describeIndex(t, followed), "step %d", step)
	}
}
