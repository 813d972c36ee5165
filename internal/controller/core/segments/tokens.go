package segments

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// signedConfiguration is a token and its claim.
type signedConfiguration struct {
	config vdisk.SegmentConfig
	token  []byte
}

// signConfiguration returns a token that the caller must not modify.
func (m *Manager) signConfiguration(id segmentID) []byte {
	g, config := id.getGroup(), id.disk.BuildConfiguration(int(id.index))
	if g.isShared() {
		return vdisk.SignToken(m.config.Signer, config)
	}
	if g.lastSigned == nil || g.lastSigned.config != config {
		g.lastSigned = &signedConfiguration{config, slices.Clip(vdisk.SignToken(m.config.Signer, config))}
	}
	return g.lastSigned.token
}

// BuildConfiguration returns what the token of one segment says. It reads the record, since a deleted disk has no groups.
func (d *Disk) BuildConfiguration(index int) vdisk.SegmentConfig {
	g, config := d.Segments[index], newConfig(d.Disk)
	config.Index, config.Version, config.GrownBytes = uint32(index), g.Version, g.GrownBytes
	config.Learner, config.LearnerSlot = g.Learner.Convert(), uint8(g.LearnerSlot)
	config.SeedSlots, config.RecoveryGrant, config.RecoveryUnixMs = uint8(g.SeedSlots), g.RecoveryGrantNumber, g.RecoveryUnixMs
	for slot, member := range g.Members {
		config.Members[slot] = member.Convert()
	}
	if g.IsRetiredSource {
		config.Retired, config.RetiredVersion = g.Retired.Convert(), g.RetiredVersion
	}
	return config
}

// SignConfigurations returns the tokens of the segments of d that have at least minVersion, in order.
func (m *Manager) SignConfigurations(d *Disk, minVersion uint32) (tokens [][]byte) {
	for index, g := range d.groups {
		if g.Version >= minVersion {
			tokens = append(tokens, m.signConfiguration(segmentID{d, uint32(index)}))
		}
	}
	return tokens
}

// A new leader does not know which configurations a host has. Signing all that have ever changed would block
// that of a large fleet for minutes, so those that are not new get about a tenth of its time.
const repeatedTokensPerSecond, repeatedTokenBurst = 4000, 2000

// ReserveRepetition returns when tokenCount configurations that a host probably has may be signed for it.
func (m *Manager) ReserveRepetition(tokenCount int) time.Time {
	now := m.config.GetTime()
	return now.Add(m.repetitionLimit.ReserveN(now, min(tokenCount, repeatedTokenBurst)).DelayFrom(now))
}

// verifyUnrecordedToken is verifyToken that needs no signature for what the record says itself, and does not decode that.
// Those two would be most of the time of a survey, and after a restore every disk has one or two.
func (m *Manager) verifyUnrecordedToken(token []byte, diskID uint64, index uint32) (*vdisk.SegmentConfig, error) {
	if d := m.disks[diskID]; d != nil && int(index) < len(d.Segments) && d.Segments[index].Version > 0 {
		if config := d.BuildConfiguration(int(index)); vdisk.HasClaim(token, config) {
			return &config, nil
		}
	}
	return m.verifyToken(token, diskID, index)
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
	segmentCount, layoutBytes := 1, uint64(0)
	for index, token := range tokens {
		config, err := m.verifyToken(token, value.Id, uint32(index))
		if err != nil || value.SizeBytes < config.DiskBytes || value.SizeBytes > config.GetGrownLayout().DiskBytes {
			return fmt.Errorf("segment %d of disk %q has no signed configuration", index, value.Name)
		}
		value.SegmentBytes, value.StripeBytes, segmentCount = config.SegmentBytes, config.StripeBytes, config.GetLayout().SegmentCount
		value.Segments, layoutBytes = append(value.Segments, convertToRecord(config)), config.DiskBytes
	}
	if len(tokens) < segmentCount {
		return fmt.Errorf("disk %q has %d segments, which do not cover its %d bytes", value.Name, len(tokens), value.SizeBytes)
	}
	value.SizeBytes, value.LayoutBytes, value.RequestedBytes = computeSizes(value, layoutBytes)
	return nil
}

func convertToRecordMember(member vdisk.Member) *record.Member {
	if member.Node == "" {
		return nil
	}
	return &record.Member{Store: member.Node, Address: member.Address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
}

func convertToRecord(config *vdisk.SegmentConfig) *record.Segment {
	value := &record.Segment{
		Version: config.Version, GrownBytes: config.GrownBytes, Learner: convertToRecordMember(config.Learner), LearnerSlot: uint32(config.LearnerSlot),
		SeedSlots: uint32(config.SeedSlots), RecoveryGrantNumber: config.RecoveryGrant, RecoveryUnixMs: config.RecoveryUnixMs, IsAdoptedMove: config.IsJoint(),
		Retired: convertToRecordMember(config.Retired), RetiredVersion: config.RetiredVersion, IsRetiredSource: config.RetiredVersion != 0,
	}
	for _, member := range config.Members {
		value.Members = append(value.Members, convertToRecordMember(member))
	}
	return value
}
