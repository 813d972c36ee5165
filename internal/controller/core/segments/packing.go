package segments

import (
	"iter"
	"slices"

	"drainless/internal/controller/record"
)

// PackSegments takes a record whose Segments has every configuration, and replaces those that a group
// can describe. It saves the groups that are new.
func (m *Manager) PackSegments(value *record.Disk) {
	if value.StripeBytes == 0 {
		return
	}
	configs := value.Segments
	value.Segments, value.GroupIds, value.Versions = nil, make([]uint32, len(configs)), nil
	hasChanged := slices.ContainsFunc(configs, func(config *record.Segment) bool { return config.Version != 1 })
	for index, config := range configs {
		var g *group
		if config.Version != 0 && config.Learner == nil && config.RecoveryGrantNumber == 0 && len(config.ReplacedStores) == 0 {
			g = m.getOrAddGroup(config.Members)
		}
		if g == nil {
			value.Segments = append(value.Segments, config)
		} else {
			value.GroupIds[index] = g.Id
		}
		if hasChanged {
			value.Versions = append(value.Versions, config.Version)
			for _, member := range config.Members {
				value.Versions = append(value.Versions, member.JoinedVersion)
			}
		}
	}
}

// saveConfiguration puts the configuration of seg into its disk's record.
func (m *Manager) saveConfiguration(seg *segment) {
	d := seg.disk
	configs, previousGroupIDs := make([]*record.Segment, d.GetSegmentCount()), d.GroupIds
	for index := range configs {
		configs[index] = d.getConfiguration(uint32(index))
	}
	d.Segments = configs
	m.PackSegments(d.Disk)
	for index := range d.GroupIds {
		if g := d.getGroup(uint32(index)); g != nil {
			g.referenceCount++
		}
	}
	m.releaseGroups(previousGroupIDs)
	m.config.Save(d.Disk)
}

// getGroup returns nil for a segment that has its own configuration. Such a segment is always tracked.
func (d *Disk) getGroup(index uint32) *group {
	if len(d.GroupIds) == 0 {
		return nil
	}
	return d.manager.groups[d.GroupIds[index]]
}

func (d *Disk) findTracked(index uint32) *segment {
	if d.tracked == nil {
		return nil
	}
	return d.tracked[index]
}

func (d *Disk) getConfiguration(index uint32) *record.Segment {
	if seg := d.findTracked(index); seg != nil {
		return seg.Segment
	}
	return d.DeriveSegment(index, d.getGroup(index).Group)
}

// getSegment returns a read-only snapshot if the segment is not tracked.
func (d *Disk) getSegment(index uint32) *segment {
	seg := d.findTracked(index)
	if seg == nil {
		seg = &segment{Segment: d.getConfiguration(index), disk: d, index: index}
		g := d.getGroup(index)
		g.fillSegment(seg, g.entries[g.findEntry(d.Id, index)])
	}
	return seg
}

// iterateSegments yields the results of getSegment in order.
func (d *Disk) iterateSegments() iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for index := range uint32(d.GetSegmentCount()) {
			if !yield(d.getSegment(index)) {
				return
			}
		}
	}
}

// iterateDistinctReplicas yields the tracked replicas of s, and a snapshot of one entry for each state in each of its groups.
func (m *Manager) iterateDistinctReplicas(s *Store) iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for _, r := range s.replicas {
			if !yield(r) {
				return
			}
		}
		for _, g := range s.groups {
			var isYielded [1 << len(g.stores)]bool
			for _, entry := range g.entries {
				if !isYielded[entry.behindSlots] && !yield(&m.disks[entry.diskID].getSegment(uint32(entry.index)).replicas[slices.Index(g.stores[:], s)]) {
					return
				}
				isYielded[entry.behindSlots] = true
			}
		}
	}
}
