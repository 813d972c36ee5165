package client

import (
	"fmt"
	"slices"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// snapshot is the contents of a durableState, which travel to the disk's next owner.
type snapshot struct {
	format      uint64
	disk        vdisk.ID
	epoch       vdisk.Epoch
	isRecovered uint64
	segments    []segmentSnapshot
}

type segmentSnapshot struct {
	seal          wire.Seal
	positions     [maxMemberCount]taggedPosition
	configVersion uint64
}

func (s *snapshot) serializeFields(c *wire.Coder) {
	wire.CodeUint64(c, &s.format)
	wire.CodeUint64(c, &s.disk)
	wire.CodeUint64(c, &s.epoch)
	wire.CodeUint64(c, &s.isRecovered)
	for index := range s.segments {
		s.segments[index].seal.SerializeFields(c)
		for entry := range vdisk.ReplicaCount {
			s.segments[index].positions[entry].SerializeFields(c)
		}
	}
	for index := range s.segments {
		seg := &s.segments[index]
		for entry := range vdisk.ReplicaCount {
			wire.CodeUint64(c, &seg.positions[entry].tag)
		}
		if s.format > minStateFormatVersion {
			seg.positions[learnerSlot].SerializeFields(c)
			wire.CodeUint64(c, &seg.positions[learnerSlot].tag)
			wire.CodeUint64(c, &seg.configVersion)
		}
	}
}

// encode uses the lowest format that has all positions and configuration versions.
func (s *snapshot) encode() []byte {
	s.format = minStateFormatVersion
	for index := range s.segments {
		if s.segments[index].positions[learnerSlot].Incarnation != 0 || s.segments[index].configVersion != 0 {
			s.format = StateFormatVersion
		}
	}
	return wire.Marshal(s.serializeFields)
}

func decodeSnapshot(exported []byte, disk vdisk.ID, segmentCount int) (*snapshot, error) {
	s := &snapshot{segments: make([]segmentSnapshot, segmentCount)}
	decodeErr := wire.Unmarshal(exported, s.serializeFields)
	if err := checkStateHeader(s.format, s.disk, disk); err != nil {
		return nil, err
	}
	if decodeErr != nil {
		return nil, fmt.Errorf("exported store state of %d bytes does not have %d segments: %w", len(exported), segmentCount, decodeErr)
	}
	return s, nil
}

// addPositions takes the later positions of other, and those of further
// incarnations while their entry is empty. The incarnations of members also take any entry of a non-member.
func (s *snapshot) addPositions(other *snapshot, members ...uint64) {
	isNonMember := func(position taggedPosition) bool { return !slices.Contains(members, position.Incarnation) }
	for index := range s.segments {
		positions := s.segments[index].positions[:]
		for otherEntry, position := range other.segments[index].positions {
			entry := slices.IndexFunc(positions, func(current taggedPosition) bool { return current.Incarnation == position.Incarnation })
			switch {
			case position.Incarnation == 0:
			case entry < 0 && positions[otherEntry].Incarnation == 0:
				positions[otherEntry] = position
			case entry < 0 && !isNonMember(position):
				if entry = slices.IndexFunc(positions, isNonMember); entry >= 0 {
					positions[entry] = position
				}
			case entry >= 0 && position.IsAfter(positions[entry].Position):
				positions[entry] = position
			}
		}
	}
}

func (s durableState) takeSnapshot() *snapshot {
	taken := &snapshot{
		disk: vdisk.ID(s.words[wordDisk].Load()), epoch: s.getEpoch(), isRecovered: s.words[wordIsRecovered].Load(),
		segments: make([]segmentSnapshot, s.segmentCount),
	}
	for index := range taken.segments {
		seg := &taken.segments[index]
		seg.seal, seg.configVersion = s.getSeal(index), s.getConfigVersion(index)
		for entry := range seg.positions {
			if position := s.getPosition(index, entry); position.Incarnation != 0 {
				seg.positions[entry] = position
			}
		}
	}
	return taken
}

// adoptPositions requires that no session has stored a position yet.
func (s durableState) adoptPositions(source *snapshot) {
	source.addPositions(s.takeSnapshot())
	for index := range source.segments {
		s.setConfigVersion(index, source.segments[index].configVersion)
		for entry, position := range source.segments[index].positions {
			if position != s.getPosition(index, entry) {
				s.setPosition(index, entry, position)
			}
		}
	}
}

// adopt replaces the state with that of the holder of a lower grant. A crash in
// the middle leaves recovery pending.
func (s durableState) adopt(exported []byte, grant vdisk.Grant) error {
	source, err := decodeSnapshot(exported, grant.Disk, s.segmentCount)
	if err != nil {
		return err
	}
	if epoch := max(source.epoch, s.getEpoch()); epoch.GrantNumber() >= grant.Number {
		return fmt.Errorf("cannot import store state at epoch %s under grant %d", epoch, grant.Number)
	}
	s.markRecoveryPending()
	for index := range source.segments {
		s.setSeal(index, source.segments[index].seal)
	}
	s.adoptPositions(source)
	s.setEpoch(source.epoch)
	s.store(wordIsRecovered, source.isRecovered)
	return nil
}

// MergeStates combines two results of ExportState into one for ImportPositions,
// which has the later position of each incarnation. Between two incarnations it prefers one
// of members, and otherwise that of the state with the higher epoch. MergeStates returns an error if
// received is invalid, and ignores stored if that is empty or invalid.
func MergeStates(disk vdisk.ID, segmentCount int, stored, received []byte, members ...uint64) ([]byte, error) {
	older, err := decodeSnapshot(received, disk, segmentCount)
	if err != nil {
		return nil, err
	}
	newer, _ := decodeSnapshot(stored, disk, segmentCount)
	if newer == nil {
		return received, nil
	}
	if older.epoch > newer.epoch {
		older, newer = newer, older
	}
	newer.addPositions(older, members...)
	return newer.encode(), nil
}

// ListPositions returns the positions that a result of ExportState or MergeStates has
// for one segment, or nil if exported is empty or invalid.
func ListPositions(disk vdisk.ID, segmentCount int, exported []byte, segmentIndex int) []wire.Position {
	decoded, err := decodeSnapshot(exported, disk, segmentCount)
	if err != nil {
		return nil
	}
	var positions []wire.Position
	for _, position := range decoded.segments[segmentIndex].positions {
		if position.Incarnation != 0 {
			positions = append(positions, position.Position)
		}
	}
	return positions
}
