// Package imageid has the ids of a domain's saved images, and the stamp that binds an id to the guest's memory.
//
// An id is in the domain's XML, which an operator can replace. Its stamp is in a part of the memory that QEMU
// saves and the guest has not written. The stamp changes before the first request after each start of the vCPUs,
// so all images with the same stamp have seen the same disks.
package imageid

import "math/rand/v2"

// An id is one of:
//
//	stampedPrefix, 32 random bits, a counter of 8 bits: the memory has the id without its counter as its stamp.
//	blankPrefix, 40 random bits: the guest has started no disk since its boot, and its memory has no stamp.
//	unstampedPrefix, the other bits of a stamped id: the guest of that id has overwritten its stamp.
//	64 random bits: nothing is known of the memory, as in release 0.4.0.
const (
	prefixMask      uint64 = 0xffffff << 40
	stampedPrefix   uint64 = 0xd15c1d << 40
	blankPrefix     uint64 = 0xd15c00 << 40
	unstampedPrefix uint64 = 0xd15c0f << 40
	counterBits            = 8
	counterMask     uint64 = 1<<counterBits - 1
)

// NoStamp is what ReadStamps finds in memory without a stamp.
const NoStamp = blankPrefix

// Missing stands for the id of an image whose XML has none. No domain has it.
const Missing = blankPrefix

func newWithPrefix(prefix uint64) uint64 { return prefix | max(1, rand.Uint64()&^prefixMask) }

// NewStamped returns an id with a new stamp.
func NewStamped() uint64 { return stampedPrefix | uint64(max(1, rand.Uint32()))<<counterBits }

// RemoveStamp returns the id of the same image as the stamped id, which needs no confirmation by the memory.
func RemoveStamp(id uint64) uint64 { return id&^prefixMask | unstampedPrefix }

// NewBlank returns an id for a guest that boots.
func NewBlank() uint64 { return newWithPrefix(blankPrefix) }

// NewUnbound returns an id that no stamp confirms.
func NewUnbound() uint64 {
	for {
		if id := rand.Uint64(); id != 0 && !IsBound(id) {
			return id
		}
	}
}

// Advance returns another id for the memory of id, which may be zero.
func Advance(id uint64) uint64 {
	switch id & prefixMask {
	case stampedPrefix:
		return id&^counterMask | (id+1)&counterMask
	case blankPrefix:
		return NewBlank()
	}
	return NewUnbound()
}

// IsBound reports whether the guest's memory can confirm id.
func IsBound(id uint64) bool { return GetStamp(id) != 0 }

// IsStamped reports whether id is from NewStamped, or from Advance of such an id.
func IsStamped(id uint64) bool { return id&prefixMask == stampedPrefix }

// GetStamp returns the value that ReadStamps finds in an image with id, or zero if that is unknown.
func GetStamp(id uint64) uint64 {
	switch id & prefixMask {
	case stampedPrefix:
		return id &^ counterMask
	case blankPrefix:
		return blankPrefix
	}
	return 0
}

// CanOverride reports whether an image whose XML has xmlID is taken for that of currentID, unless its memory refutes that.
// An older image that xmlID rightly describes never passes. A guest can overwrite its stamps, so their lack refutes no id.
func CanOverride(currentID, xmlID uint64) bool {
	switch {
	case IsStamped(currentID):
		return GetStamp(currentID) != GetStamp(xmlID)
	case IsBound(currentID):
		return xmlID == Missing
	}
	return IsStamped(xmlID) && currentID == RemoveStamp(xmlID)
}
