// Package vdisk defines the types that the block device, the store and the
// controller share: disk identity, epochs, signed grants, segment
// configurations and the storage interface of an attached disk.
package vdisk

import (
	"cmp"
	"fmt"
)

// BlockBytes is the unit of versioning, checksumming and storage requests.
const BlockBytes = 4096

// ID identifies a disk. It is random and never reused.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Epoch orders the owners of a disk. The grant number is in the high 32 bits
// and the start count in the low 32 bits, so epochs compare as integers.
// The zero Epoch precedes every owner.
type Epoch uint64

// NewEpoch returns the epoch of one device start under one grant.
func NewEpoch(grantNumber, startCount uint32) Epoch {
	return Epoch(grantNumber)<<32 | Epoch(startCount)
}

// GrantNumber returns the number of the grant that authorizes the epoch.
func (e Epoch) GrantNumber() uint32 { return uint32(e >> 32) }

// StartCount returns the number of device starts under the grant.
func (e Epoch) StartCount() uint32 { return uint32(e) }

func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.GrantNumber(), e.StartCount()) }

// Version orders the writes to a block. The zero Version is a block that was
// never written.
type Version struct {
	Epoch    Epoch
	Sequence uint64
}

// LostVersion is that of a zero range whose blocks had no surviving replica at a recovery. A read of such a block fails.
// No grant has the number zero, so every write is higher.
var LostVersion = Version{Epoch: NewEpoch(0, 1), Sequence: 1}

// Compare returns -1, 0 or 1 when v is lower than, equal to or higher than other.
func (v Version) Compare(other Version) int {
	if v.Epoch != other.Epoch {
		return cmp.Compare(v.Epoch, other.Epoch)
	}
	return cmp.Compare(v.Sequence, other.Sequence)
}

// Less reports whether v is lower than other.
func (v Version) Less(other Version) bool { return v.Compare(other) < 0 }

func (v Version) String() string { return fmt.Sprintf("%s/%d", v.Epoch, v.Sequence) }
