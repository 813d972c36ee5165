package segments

import (
	"fmt"
	"slices"
	"sync"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func (m *Manager) signConfiguration(seg *segment) []byte {
	token := seg.token
	if token == nil {
		token = m.signSegment(seg.disk, seg.index, seg.Segment)
	}
	if seg.disk.StripeBytes != 0 {
		seg.token = token
	}
	return token
}

func (m *Manager) signSegment(d *Disk, index uint32, seg *record.Segment) []byte {
	config := vdisk.SegmentConfig{
		Disk: vdisk.ID(d.Id), DiskBytes: d.SizeBytes, SegmentBytes: d.SegmentBytes, StripeBytes: d.StripeBytes, Index: index, Version: seg.Version,
		Learner: convertToConfigMember(seg.Learner), LearnerSlot: uint8(seg.LearnerSlot),
		SeedSlots: uint8(seg.SeedSlots), RecoveryGrant: seg.RecoveryGrantNumber,
	}
	for slot, member := range seg.Members {
		config.Members[slot] = convertToConfigMember(member)
	}
	if seg.IsRetiredSource {
		config.Retired, config.RetiredVersion = convertToConfigMember(seg.Retired), seg.RetiredVersion
	}
	return vdisk.SignToken(m.config.Signer, config)
}

// SignConfigurations returns the tokens of the segments of d that have at least minVersion, in order.
// Signatures are most of the leader's work for a start or a migration, so it computes them in parallel.
func (m *Manager) SignConfigurations(d *Disk, minVersion uint32) [][]byte {
	var signers sync.WaitGroup
	tokens := make([][]byte, d.GetSegmentCount())
	for index := range uint32(len(tokens)) {
		config := d.getConfiguration(index)
		switch sign := func() { tokens[index] = m.signSegment(d, index, config) }; {
		case config.Version < minVersion:
		case int(index) < len(tokens)-2:
			signers.Go(sign)
		default:
			sign() // The other threads need this long to wake.
		}
	}
	signers.Wait()
	return slices.DeleteFunc(tokens, func(token []byte) bool { return token == nil })
}

func (m *Manager) verifyToken(token []byte, diskID uint64, index uint32) (*vdisk.SegmentConfig, error) {
	config, err := wire.VerifyConfig(m.config.Verifier, token)
	if err == nil && (uint64(config.Disk) != diskID || config.Index != index) {
		err = fmt.Errorf("the token is for segment %d of disk %s, expected segment %d of disk %s", config.Index, config.Disk, index, vdisk.ID(diskID))
	}
	return &config, err
}

// RestoreSegments gives a disk's record the segments of tokens. The store nodes correct those that are outdated.
func (m *Manager) RestoreSegments(value *record.Disk, tokens [][]byte) error {
	for index, token := range tokens {
		config, err := m.verifyToken(token, value.Id, uint32(index))
		if err != nil || config.DiskBytes != value.SizeBytes {
			return fmt.Errorf("segment %d of disk %q has no signed configuration", index, value.Name)
		}
		value.SegmentBytes, value.StripeBytes, value.Segments = config.SegmentBytes, config.StripeBytes, append(value.Segments, convertToRecord(config))
	}
	if uint64(len(tokens))*value.SegmentBytes < max(value.SizeBytes, 1) {
		return fmt.Errorf("disk %q has %d segments, which do not cover its %d bytes", value.Name, len(tokens), value.SizeBytes)
	}
	return nil
}

func convertToConfigMember(member *record.Member) vdisk.Member {
	return vdisk.Member{Node: member.GetStore(), Address: member.GetAddress(), Incarnation: member.GetIncarnation(), JoinedVersion: member.GetJoinedVersion()}
}

func convertToRecordMember(member vdisk.Member) *record.Member {
	if member.Node == "" {
		return nil
	}
	return &record.Member{Store: member.Node, Address: member.Address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
}

func convertToRecord(config *vdisk.SegmentConfig) *record.Segment {
	value := &record.Segment{
		Version: config.Version, Learner: convertToRecordMember(config.Learner), LearnerSlot: uint32(config.LearnerSlot),
		SeedSlots: uint32(config.SeedSlots), RecoveryGrantNumber: config.RecoveryGrant,
		Retired: convertToRecordMember(config.Retired), RetiredVersion: config.RetiredVersion, IsRetiredSource: config.RetiredVersion != 0,
	}
	for _, member := range config.Members {
		value.Members = append(value.Members, convertToRecordMember(member))
	}
	return value
}
