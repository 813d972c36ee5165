package segments

import (
	"cmp"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// maxCopysetsPerStore trades the number of node pairs whose failure costs a quorum against the number of
// sources and targets of a rebuild. A cluster of up to 11 nodes has fewer than half as many, so there it has no effect.
const maxCopysetsPerStore = 100

// copysetKey is three stores in the order of their names.
type copysetKey [vdisk.ReplicaCount]*Store

// copyset is three stores that vote together. It has no record, since it follows from the segments.
type copyset struct {
	stores                   copysetKey
	groupCount, segmentCount int
}

func newCopysetKey(stores ...*Store) copysetKey {
	key := copysetKey(stores)
	slices.SortFunc(key[:], func(a, b *Store) int { return cmp.Compare(a.Name, b.Name) })
	return key
}

// setCopyset counts g for the voters that it will have after its move from source to target, which may both be nil.
func (m *Manager) setCopyset(g *group, source, target *Store) {
	voters := copysetKey{g.replicas[0].store, g.replicas[1].store, g.replicas[2].store}
	if slot := slices.Index(voters[:], source); slot >= 0 && target != nil {
		voters[slot] = target
	}
	if g.copyset != nil && !slices.ContainsFunc(voters[:], func(s *Store) bool { return !slices.Contains(g.copyset.stores[:], s) }) {
		return
	}
	m.releaseCopyset(g)
	m.joinCopyset(g, newCopysetKey(voters[:]...))
}

// joinCopyset requires that g has none.
func (m *Manager) joinCopyset(g *group, key copysetKey) {
	if g.copyset = m.copysets[key]; g.copyset == nil {
		g.copyset = &copyset{stores: key}
		m.copysets[key] = g.copyset
		for _, s := range key {
			s.copysets = append(s.copysets, g.copyset)
		}
	}
	g.copyset.groupCount++
	g.copyset.segmentCount += g.countSegments()
}

func (m *Manager) releaseCopyset(g *group) {
	released := g.copyset
	if g.copyset = nil; released == nil {
		return
	}
	released.segmentCount -= g.countSegments()
	if released.groupCount--; released.groupCount == 0 {
		delete(m.copysets, released.stores)
		for _, s := range released.stores {
			s.copysets = slices.DeleteFunc(s.copysets, func(other *copyset) bool { return other == released })
		}
	}
}

// hasFewCopysets reports whether s needs new ones even at the expense of its partners' limits.
func (s *Store) hasFewCopysets() bool { return len(s.copysets) < maxCopysetsPerStore/2 }

// limitCopysets returns members, of which the first is the least loaded, or an existing copyset of that store if they would exceed the limit.
func (m *Manager) limitCopysets(members []*Store, isAllowed func(*Store) bool) []*Store {
	isAtLimit := func(s *Store) bool { return len(s.copysets) >= maxCopysetsPerStore }
	if members[0].hasFewCopysets() || !slices.ContainsFunc(members, isAtLimit) {
		return members
	}
	var lowestLoad int64
	var best *copyset
	// By their load alone, three stores that are filled together would stay the best choice, and share most of their data.
	segmentWeight := vdisk.ReplicaCount * members[0].load / int64(max(members[0].segmentCount, 1))
	for _, candidate := range members[0].copysets {
		a, b, c := candidate.stores[0], candidate.stores[1], candidate.stores[2]
		if load := a.load + b.load + c.load + segmentWeight*int64(candidate.segmentCount); (best == nil || load < lowestLoad) && !a.sharesDomain(b) && !a.sharesDomain(c) && !b.sharesDomain(c) &&
			!slices.ContainsFunc(candidate.stores[:], func(s *Store) bool { return !s.isOrdered || !m.isPreferredTarget(s) || !isAllowed(s) }) {
			best, lowestLoad = candidate, load
		}
	}
	if best == nil {
		return members
	}
	return best.stores[:]
}

// findCopysetTarget returns the least loaded store that isAllowed accepts, and that has or is getting other segments with both peers of slot, or nil.
func (m *Manager) findCopysetTarget(g *group, slot int, isAllowed func(*Store) bool) (target *Store) {
	first, second := g.getPeers(slot)
	for _, candidate := range first.store.copysets {
		if !slices.Contains(candidate.stores[:], second.store) {
			continue
		}
		for _, s := range candidate.stores {
			if s.isOrdered && (target == nil || s.load < target.load) && m.isPreferredTarget(s) && g.replicas[slot].allowsDomainOf(s) && m.canReplace(g, slot, s) && isAllowed(s) {
				target = s
			}
		}
	}
	return target
}
