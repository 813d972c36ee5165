package guestmem

import (
	"fmt"
	"sync/atomic"
	"unsafe"
)

// Uint16 is an atomic 16-bit field in guest memory. sync/atomic has no 16-bit
// operations, so it operates on the aligned 32-bit word that contains the field.
type Uint16 struct {
	memory  *Memory
	address uint64
	word    *atomic.Uint32
	shift   uint
}

// GetUint16 returns the field at a 2-byte aligned address.
func (m *Memory) GetUint16(address uint64) (Uint16, error) {
	bytes, err := m.GetSlice(address&^3, 4)
	if err != nil {
		return Uint16{}, err
	}
	pointer := unsafe.Pointer(unsafe.SliceData(bytes))
	if address%2 != 0 || uintptr(pointer)%4 != 0 {
		return Uint16{}, fmt.Errorf("guest address %#x is not aligned for atomic access", address)
	}
	return Uint16{memory: m, address: address, word: (*atomic.Uint32)(pointer), shift: uint(address&2) * 8}, nil
}

// Load returns the value of the field.
func (u *Uint16) Load() uint16 { return uint16(u.word.Load() >> u.shift) }

// Store sets the field and marks it dirty. It is a full memory barrier.
func (u *Uint16) Store(value uint16) {
	for {
		previous := u.word.Load()
		if u.word.CompareAndSwap(previous, previous&^(0xffff<<u.shift)|uint32(value)<<u.shift) {
			break
		}
	}
	u.memory.MarkDirty(u.address, 2)
}
