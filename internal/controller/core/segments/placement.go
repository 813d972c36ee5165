package segments

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

const (
	// A new disk has minSegmentCount segments if each gets minSegmentBytes, and more to keep them at most maxSegmentBytes.
	minSegmentCount     = 4
	minSegmentBytes     = 64 << 20
	maxSegmentBytes     = 256 << 30
	minSegmentsPerStore = 4

	// DefaultGroupsPerStore trades the sources of a rebuild against the pairs of nodes whose failure stops a disk.
	// See journal/fleet-placement.md.
	DefaultGroupsPerStore = 100
)

// storeOrder is a store's state in its cell's stride scheduler, which gives
// each store new segments in proportion to its placement weight.
type storeOrder struct {
	isOrdered   bool
	virtualTime float64
	// orderKey is virtualTime with jitter, without which the same three stores would always be adjacent.
	orderKey float64
	// orderCount is the number of its replicas when it entered the order. It breaks the ties of a new term.
	orderCount int
}

func isStorePreferred(a, b *Store) bool {
	if a.orderKey != b.orderKey {
		return a.orderKey < b.orderKey
	}
	return cmp.Or(cmp.Compare(a.orderCount, b.orderCount), cmp.Compare(a.Name, b.Name)) < 0
}

// updateOrder follows a change of whether s can take a replica.
func (s *Store) updateOrder() {
	switch isOrdered := s.canWrite() && !s.IsRemoved; {
	case isOrdered && !s.isOrdered:
		s.isOrdered, s.orderCount = true, s.countReplicas()
		s.cell.order.Set(s)
	case !isOrdered && s.isOrdered:
		s.isOrdered = false
		s.cell.order.Delete(s)
	}
}

// getPlacementWeight returns the space that is left for new disks.
func (s *Store) getPlacementWeight() float64 {
	const minShare = 0.01
	return max(newDiskShare*s.getCapacityBytes()-float64(s.getLiveBytes()+s.reservedBytes), minShare*s.getCapacityBytes())
}

// chargeStore moves s back in its cell's order.
func (m *Manager) chargeStore(s *Store, segmentBytes uint64) {
	// A smaller stride would give thousands of small segments to the three stores that a large one has left first.
	c, stride := s.cell, float64(max(segmentBytes, maxSegmentBytes))
	if weight := s.getPlacementWeight(); weight > 0 && c.placementWeight > 0 {
		stride *= c.placementWeight / float64(c.order.Len()) / weight
	}
	c.order.Delete(s)
	// A store that is new, or was skipped, gets no burst.
	s.virtualTime = max(s.virtualTime, c.virtualTime) + stride
	s.orderKey = s.virtualTime + stride*m.config.Random.Float64()/2
	c.order.Set(s)
}

func (m *Manager) isPreferredTarget(s *Store) bool {
	return s.isResponsive() && (s.failedMoveTime.IsZero() || m.getTimeSince(s.failedMoveTime) > failedMoveBackoff)
}

// extendMembers adds the next stores that isAllowed accepts, each in a failure domain of its own, until there are three members.
func (c *cell) extendMembers(members []*Store, isAllowed func(*Store) bool) []*Store {
	c.order.Scan(func(candidate *Store) bool {
		if len(members) < vdisk.ReplicaCount && isAllowed(candidate) && !slices.ContainsFunc(members, candidate.sharesDomain) {
			members = append(members, candidate)
		}
		return len(members) < vdisk.ReplicaCount
	})
	return members
}

// chooseMembersInCell returns fewer than three stores if c has no more that isAllowed accepts.
func (m *Manager) chooseMembersInCell(c *cell, isAllowed func(*Store) bool) []*Store {
	isPreferred := func(s *Store) bool { return m.isPreferredTarget(s) && isAllowed(s) }
	members := c.extendMembers(nil, isPreferred)
	if len(members) < vdisk.ReplicaCount {
		return c.extendMembers(members, isAllowed)
	}
	first, groupLimit := members[0], m.config.GroupsPerStore
	c.virtualTime = max(c.virtualTime, first.virtualTime)
	if len(first.groups) >= groupLimit {
		if g := chooseGroup(first, isPreferred); g != nil {
			return g.stores[:]
		}
	}
	// Partners may exceed the limit a little, or new nodes would form groups only with each other.
	members = c.extendMembers(members[:1], func(s *Store) bool { return len(s.groups) < groupLimit+groupLimit/10 && isPreferred(s) })
	return c.extendMembers(members, isPreferred)
}

// chooseGroup returns the group of s whose last member is earliest in the order, or nil if none can take a segment.
func chooseGroup(s *Store, isAllowed func(*Store) bool) (best *group) {
	bestKey := math.Inf(1)
nextGroup:
	for _, g := range s.groups {
		key := max(g.stores[0].orderKey, g.stores[1].orderKey, g.stores[2].orderKey)
		if key >= bestKey {
			continue
		}
		for slot, member := range g.stores {
			if !member.isOrdered || member.cell != s.cell || !isAllowed(member) || slices.ContainsFunc(g.stores[:slot], member.sharesDomain) {
				continue nextGroup
			}
		}
		best, bestKey = g, key
	}
	return best
}

// chooseMembers returns three stores of the first of cells that has them, or else of several cells.
func (m *Manager) chooseMembers(cells []*cell, isAllowed func(*Store) bool) (members []*Store, err error) {
	for _, c := range cells {
		if members := m.chooseMembersInCell(c, isAllowed); len(members) == vdisk.ReplicaCount {
			return members, nil
		}
	}
	for _, c := range cells {
		members = c.extendMembers(members, isAllowed)
	}
	if len(members) < vdisk.ReplicaCount {
		return nil, fmt.Errorf("a disk needs connected store nodes with free space in %d failure domains, and there are %d; new data may fill a node to %.0f%%",
			vdisk.ReplicaCount, len(members), 100*newDiskShare)
	}
	return members, nil
}

// CheckCapacity returns an error unless PlaceSegments can succeed for an empty disk.
func (m *Manager) CheckCapacity() error {
	_, err := m.chooseMembers(m.cells, func(s *Store) bool { return s.hasSpace(0, newDiskShare) })
	return err
}

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// ChooseLayout returns the layout of a new disk on storeCount stores with capacityBytes in all. Both may be zero.
func ChooseLayout(sizeBytes, capacityBytes uint64, storeCount int) vdisk.Layout {
	segmentCount := max(divideRoundingUp(sizeBytes, maxSegmentBytes), minSegmentCount)
	// If the stores can hold the whole disk, each must be able to hold several full segments.
	if vdisk.ReplicaCount*sizeBytes <= capacityBytes {
		segmentCount = max(segmentCount, divideRoundingUp(minSegmentsPerStore*uint64(storeCount)*sizeBytes, capacityBytes))
	}
	segmentCount = min(segmentCount, divideRoundingUp(sizeBytes, minSegmentBytes), vdisk.MaxSegmentCount)
	return vdisk.NewStripedLayout(sizeBytes, vdisk.DefaultStripeBytes, int(segmentCount))
}

// PlaceSegments gives the record of a new disk its layout and Segments, on stores that have space for dataBytes
// wherever in the disk those are. It prefers the cell preferredCell, or if that is zero draws one by its free space.
func (m *Manager) PlaceSegments(value *record.Disk, preferredCell CellID, dataBytes uint64) error {
	cells := m.listCellsFrom(cmp.Or(preferredCell, m.drawCell(value.Id, func(c *cell) float64 { return c.placementWeight })))
	if len(cells) == 0 {
		return m.CheckCapacity()
	}
	layout := ChooseLayout(value.SizeBytes, uint64(cells[0].capacityBytes), cells[0].order.Len())
	if value.SegmentBytes = layout.SegmentBytes; m.config.HasReplicaGroups() {
		value.StripeBytes = layout.StripeBytes
	}
	plannedBytes := map[*Store]uint64{}
	for range layout.GetSegmentCount() {
		members, err := m.chooseMembers(cells, func(s *Store) bool {
			return s.hasSpace(int64(min(plannedBytes[s]+layout.SegmentBytes, dataBytes)), newDiskShare)
		})
		if err != nil {
			return err
		}
		config := &record.Segment{Version: 1}
		for _, s := range members {
			config.Members = append(config.Members, s.newMember(1))
			plannedBytes[s] += layout.SegmentBytes
			m.chargeStore(s, layout.SegmentBytes)
		}
		value.Segments = append(value.Segments, config)
	}
	return nil
}
