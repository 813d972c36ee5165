package vdisk

import "fmt"

// MaxSnapshotCount bounds the snapshots of one disk.
const MaxSnapshotCount = 32

// SnapshotID identifies one attempt to take a snapshot. It is random, not zero, and never reused.
type SnapshotID uint64

func (id SnapshotID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Cut is a snapshot's part in one segment. The snapshot has each block's highest version
// below Version, which no write has.
type Cut struct {
	Snapshot SnapshotID
	Version  Version
}

// Compare orders cuts by version.
func (c Cut) Compare(other Cut) int { return c.Version.Compare(other.Version) }
