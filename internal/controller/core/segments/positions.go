package segments

import (
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/wire"
)

// A disk's last owner leaves the positions that its replicas acknowledged, and the next owner presents them
// to detect a rollback. Any later position of the same log serves as well. So once the stores' own
// records have such positions, the disk's record needs none.

// findWitnessedPosition returns the latest position of incarnation that a host can present, or nil.
func (m *Manager) findWitnessedPosition(incarnation uint64) *nodepb.StorePosition {
	if position := m.incarnations[incarnation].findIncarnation(incarnation).GetPosition(); position.GetTag() != 0 {
		return position
	}
	return nil
}

// isUnknownPosition detects a state that is newer than restored records, and so may have other members.
func (m *Manager) isUnknownPosition(position client.TaggedPosition) bool {
	return position.Incarnation != 0 && m.incarnations[position.Incarnation] == nil
}

// isPositionCovered reports whether every log that has the result of findWitnessedPosition has position too.
func (m *Manager) isPositionCovered(position wire.Position) bool {
	witnessed := m.findWitnessedPosition(position.Incarnation)
	if witnessed == nil {
		return false
	}
	if witnessed.BootId == position.Boot {
		return witnessed.LogPosition >= position.Log
	}
	s := m.incarnations[position.Incarnation]
	return witnessed == s.Position && slices.ContainsFunc(s.boots, func(boot *nodepb.StoreBoot) bool {
		return boot.Id == position.Boot && boot.EndPosition >= position.Log
	})
}

// SetStoreState saves the positions that the owners of d have left.
func (m *Manager) SetStoreState(d *Disk, state []byte) {
	if len(d.StoreState) == 0 {
		m.checkStateLater(d)
	}
	d.StoreState = state
	m.config.Save(d.Disk)
}

// checkStateLater waits until the stores' regular heartbeats and saves have probably covered the state of d.
func (m *Manager) checkStateLater(d *Disk) {
	m.scheduleAfter(2*positionSaveInterval, func() { m.disksWithState.push(d) })
}

// dropCoveredState removes the store state from the record of d, or else queues d again.
func (m *Manager) dropCoveredState(d *Disk) (cost int) {
	if d.isDeleted {
		return 0
	}
	var witnessedStores []*Store
	isCovered := m.config.HasReplicaGroups()
	for index, positions := range client.DecodePositions(vdisk.ID(d.Id), d.GetSegmentCount(), d.StoreState) {
		for _, position := range positions {
			switch {
			case position.Incarnation == 0 || !isCovered:
			case m.isPositionCovered(position.Position):
				s := m.incarnations[position.Incarnation]
				if s.savedLogPosition < position.Log {
					witnessedStores = append(witnessedStores, s)
				}
			default:
				isCovered = !m.isUnknownPosition(position) && d.getSegment(uint32(index)).hasReplaced(position.Incarnation)
			}
		}
	}
	if !isCovered {
		m.checkStateLater(d)
		return d.GetSegmentCount()
	}
	testhook.MarkBranch("controller.store_state_dropped")
	for _, s := range witnessedStores {
		m.saveChangedPosition(s)
		m.config.EndWrite()
	}
	d.StoreState = nil
	m.config.Save(d.Disk)
	m.config.EndWrite()
	return d.GetSegmentCount()
}

// hasReplaced reports whether three other incarnations have all the data. This one then votes only after a new copy.
func (seg *segment) hasReplaced(incarnation uint64) bool {
	return seg.isComplete() && !slices.ContainsFunc(seg.getMembers(), func(r replica) bool { return r.getMember().Incarnation == incarnation })
}

// BuildStoreState returns the positions that the next owner of d must present.
func (m *Manager) BuildStoreState(d *Disk) []byte {
	if !m.config.HasReplicaGroups() {
		return d.StoreState
	}
	segmentPositions := client.DecodePositions(vdisk.ID(d.Id), d.GetSegmentCount(), d.StoreState)
	for index := range segmentPositions {
		positions, config := segmentPositions[index][:], d.getConfiguration(uint32(index))
		findEntry := func(incarnation uint64) int {
			return slices.IndexFunc(positions, func(position client.TaggedPosition) bool { return position.Incarnation == incarnation })
		}
		for memberIndex := range positions {
			witnessed := m.findWitnessedPosition(getMember(config, memberIndex).GetIncarnation())
			if witnessed == nil {
				continue
			}
			entry := findEntry(witnessed.Incarnation)
			if entry < 0 && !slices.ContainsFunc(positions, m.isUnknownPosition) {
				entry = findEntry(0)
			} else if entry >= 0 && !m.isPositionCovered(positions[entry].Position) {
				continue
			}
			if entry >= 0 {
				position := wire.Position{Incarnation: witnessed.Incarnation, Boot: witnessed.BootId, Log: witnessed.LogPosition}
				positions[entry] = client.TaggedPosition{Position: position, Tag: witnessed.Tag}
			}
		}
	}
	return client.EncodePositions(vdisk.ID(d.Id), d.StoreState, segmentPositions)
}
