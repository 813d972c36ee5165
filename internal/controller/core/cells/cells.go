// Package cells divides a large fleet, so that the disks of a store node are used by few hosts.
//
// Each host, store node and VM has a Key, whose leading bits are the index of its cell. No record has a
// cell: a node's key is a hash of its name, and a VM's is the first byte of its id. So every rack, pool
// and wave has an equal part in each cell, and growth splits each cell in two.
package cells

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
)

const (
	// DefaultMaxHostCount is the mean number of hosts at which the cells split.
	DefaultMaxHostCount = 4000
	keyBitCount         = 8
	idKeyShift          = 64 - keyBitCount
)

// Key selects a cell in every Layout.
type Key uint8

// HashName returns the key of a host or a store node.
func HashName(name string) Key { return Key(sha256.Sum256([]byte(name))[0]) }

// GetVMKey returns the key of the VM with vmID.
func GetVMKey(vmID uint64) Key { return Key(vmID >> idKeyShift) }

// Layout is a number of cells, which is a power of two. Its zero value has one.
type Layout struct{ bitCount int }

// NewLayout returns the fewest cells that have at most maxHostCount hosts on average. Zero selects DefaultMaxHostCount.
func NewLayout(hostCount, maxHostCount int) Layout {
	return Layout{min(bits.Len(uint(max(hostCount-1, 0)/cmp.Or(maxHostCount, DefaultMaxHostCount))), keyBitCount)}
}

// GetCount returns the number of cells.
func (l Layout) GetCount() int { return 1 << l.bitCount }

// GetIndex returns the cell of key.
func (l Layout) GetIndex(key Key) int { return int(key) >> (keyBitCount - l.bitCount) }

// MoveID returns a VM id in the cell of key. It keeps the other bits of randomID, so later splits are even.
func (l Layout) MoveID(randomID uint64, key Key) uint64 {
	mask := ^uint64(0) >> l.bitCount
	return max(randomID&mask|uint64(key)<<idKeyShift&^mask, 1)
}
