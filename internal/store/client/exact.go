package client

import (
	"slices"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// A position in an attachment's state is exact: the member has acknowledged nothing beyond
// it to any owner of the disk. It therefore verifies a restarted replica. The positions that
// an owner left before a later one lost its state are inexact, and stay outside the state.

// PreviousStates is the assignment of a cold start, or the grant of an import or export. nodepb.DiskAssignment describes the states.
type PreviousStates interface {
	GetMergedStoreState() []byte
	GetExactStoreState() []byte
}

// ImportPreviousStates takes the positions that earlier owners have left.
func (a *Attachment) ImportPreviousStates(states PreviousStates) error {
	merged, exact := states.GetMergedStoreState(), states.GetExactStoreState()
	if err := a.ImportPositions(exact); err != nil || len(merged) == 0 {
		return err
	}
	inexact, err := decodeSnapshot(merged, a.grant.Disk, len(a.segments))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inexactPositions = inexact
	return err
}

// setRequestPosition presents the member's exact position or, without one, its inexact one.
func (a *Attachment) setRequestPosition(request *wire.Message, seg *segment, slot int) {
	position := a.getWitnessedPosition(seg, slot)
	if position.Incarnation == 0 && a.inexactPositions != nil {
		position = a.inexactPositions.segments[seg.index].findPosition(seg.members[slot].incarnation)
		if position.Incarnation != 0 {
			request.Flags |= wire.FlagInexactPosition
		}
	}
	request.SetPosition(position.Position, position.tag)
}

// findPosition returns zero if no entry has incarnation.
func (s *segmentSnapshot) findPosition(incarnation uint64) taggedPosition {
	if entry := slices.IndexFunc(s.positions[:], func(position taggedPosition) bool { return position.Incarnation == incarnation }); entry >= 0 {
		return s.positions[entry]
	}
	return taggedPosition{}
}

// StateMember is a member of a segment's current configuration.
type StateMember struct {
	Incarnation uint64
	// IsUnused is true if it has never answered an owner of the disk.
	IsUnused bool
}

// SelectPositions returns a state for ImportPositions with the positions that exported has of
// members, by segment and slot. An unused member gets a position without a boot. An empty or invalid exported has no positions.
// configVersions has the version of each segment's members, which ExtractConfigVersions returns at the owner's end.
func SelectPositions(disk vdisk.ID, exported []byte, members [][]StateMember, configVersions ...uint32) []byte {
	selected := &snapshot{disk: disk, segments: make([]segmentSnapshot, len(members))}
	source, _ := decodeSnapshot(exported, disk, len(members))
	for index, version := range configVersions {
		selected.segments[index].configVersion = uint64(version)
	}
	for index := range members {
		for slot, member := range members[index] {
			position := &selected.segments[index].positions[slot]
			if source != nil {
				*position = source.segments[index].findPosition(member.Incarnation)
			}
			if position.Incarnation == 0 && member.IsUnused {
				position.Incarnation = member.Incarnation
			}
		}
	}
	return selected.encode()
}

// ExtractConfigVersions returns a result of ExportState without its configuration versions, which is shorter, and those versions. A member
// that has joined after such a version and has no position has answered no owner. A version is zero if a host of an earlier release has dropped it.
func ExtractConfigVersions(disk vdisk.ID, segmentCount int, exported []byte) (remainder []byte, configVersions []uint32, err error) {
	decoded, err := decodeSnapshot(exported, disk, segmentCount)
	if err != nil {
		return nil, nil, err
	}
	for index := range decoded.segments {
		configVersions = append(configVersions, uint32(decoded.segments[index].configVersion))
		decoded.segments[index].configVersion = 0
	}
	return decoded.encode(), configVersions, nil
}

// GetStateGrant returns the last grant that started a session with a result of ExportState, or zero if exported is invalid.
func GetStateGrant(disk vdisk.ID, segmentCount int, exported []byte) uint32 {
	decoded, err := decodeSnapshot(exported, disk, segmentCount)
	if err != nil {
		return 0
	}
	return decoded.epoch.GrantNumber()
}
