package vdisk

import (
	"encoding/binary"
	"hash/fnv"
)

// GetGroupKey identifies the replica group of the configuration. It is zero if the
// configuration is joint, starts a generation, or is of a disk without stripes.
func (c *SegmentConfig) GetGroupKey() uint64 {
	if c.StripeBytes == 0 || c.IsJoint() || c.RecoveryGrant != 0 {
		return 0
	}
	return ComputeGroupKey(&c.Members)
}

// ComputeGroupKey hashes the names, addresses and incarnations of members. The result is never zero.
func ComputeGroupKey(members *[ReplicaCount]Member) uint64 {
	encoded := make([]byte, 0, 256)
	for _, member := range members {
		encoded = append(append(encoded, member.Node...), 0)
		encoded = append(append(encoded, member.Address...), 0)
		encoded = binary.LittleEndian.AppendUint64(encoded, member.Incarnation)
	}
	hash := fnv.New64a()
	hash.Write(encoded)
	return max(hash.Sum64(), 1)
}
