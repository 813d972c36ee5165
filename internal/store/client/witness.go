package client

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/store/wire"
)

// getWitnessedPosition returns the last position that a member acknowledged, or zero.
func (a *Attachment) getWitnessedPosition(seg *segment, slot int) taggedPosition {
	if entry := a.state.findEntry(seg.index, slot, seg.members[slot].incarnation); entry >= 0 {
		return a.state.getPosition(seg.index, entry)
	}
	return taggedPosition{}
}

// isIdleOwner reports whether the grant has been used and has no session now. A
// restarted replica is not copied until the owner has presented its position, so an
// idle owner does that with a query. A grant that is only prepared must not: it lacks
// the running owner's positions.
func (a *Attachment) isIdleOwner() bool {
	return a.session == nil && a.startErr == nil && a.grant.Number != 0 && a.state.getEpoch().GrantNumber() == a.grant.Number
}

// storeReplyPosition reports whether a reply may count: its position must be stored,
// and not be of an earlier boot. A position of a later boot covers those of the
// earlier boots, because that boot checked them before it answered.
func (a *Attachment) storeReplyPosition(seg *segment, slot int, reply *wire.Message) bool {
	entry := a.state.findEntry(seg.index, slot, reply.Position.Incarnation)
	if entry < 0 {
		if entry = a.assignEntry(seg, slot); entry < 0 {
			return false
		}
	}
	previous := a.state.getPosition(seg.index, entry)
	if reply.Position.IsAfter(previous.Position) {
		a.state.setPosition(seg.index, entry, taggedPosition{reply.Position, reply.GetPositionTag()})
		return true
	}
	return reply.Position.Boot == previous.Boot
}

// assignEntry returns an entry that no member needs, that of the same index as slot
// if possible. It returns -1 if the entries may belong to the members of a newer
// configuration, which the other members of this one are about to report.
func (a *Attachment) assignEntry(seg *segment, slot int) int {
	if a.state.getConfigVersion(seg.index) > uint64(seg.version) {
		if a.state.getIncarnation(seg.index, slot) == 0 {
			return slot
		}
		testhook.MarkBranch("client.entries-of-newer-configuration")
		return -1
	}
	a.state.setConfigVersion(seg.index, uint64(seg.version))
	for offset := range maxMemberCount {
		if entry := (slot + offset) % maxMemberCount; seg.findIncarnation(a.state.getIncarnation(seg.index, entry)) == 0 {
			return entry
		}
	}
	return slot // A crash during an import left one incarnation in two entries.
}
