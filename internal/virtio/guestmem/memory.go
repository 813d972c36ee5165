// Package guestmem gives bounds-checked access to guest memory by guest
// physical address, and records writes in a dirty log. It requires a
// little-endian host.
package guestmem

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
)

// PageBytes is the granularity of the dirty log.
const PageBytes = 4096

// Region is one contiguous range of guest memory.
type Region struct {
	GuestAddress uint64
	SizeBytes    uint64
	// UserAddress is the address of the region in the front end's process.
	UserAddress uint64
	// FileOffset is the offset of the region in its file.
	FileOffset uint64
}

type mappedRegion struct {
	Region
	bytes []byte
}

// Memory is an immutable table of regions, with an optional dirty log.
type Memory struct {
	regions []mappedRegion
	// mappings[i] holds regions[i].
	mappings []*mapping
	dirtyLog *DirtyLog
}

// Wrap returns memory with one region whose guest and user addresses start at
// 0. bytes must be 4-byte aligned.
func Wrap(bytes []byte) *Memory {
	return &Memory{regions: []mappedRegion{{Region{SizeBytes: uint64(len(bytes))}, bytes}}}
}

// Map maps regions[i] from fds[i]. The caller keeps ownership of the descriptors.
func Map(regions []Region, fds []int) (*Memory, error) { return new(Memory).Remap(regions, fds) }

// Remap is Map, but shares the mappings of m whose files are still in use, together
// with their page table entries. m stays usable until it is closed.
func (m *Memory) Remap(regions []Region, fds []int) (*Memory, error) {
	if len(regions) != len(fds) {
		return nil, fmt.Errorf("%d memory regions have %d file descriptors", len(regions), len(fds))
	}
	memory := &Memory{}
	for index, region := range regions {
		if err := memory.mapRegion(region, fds[index], m.mappings); err != nil {
			return nil, errors.Join(fmt.Errorf("memory region %d: %w", index, err), memory.Close())
		}
	}
	return memory, nil
}

// CountRegions returns the number of regions.
func (m *Memory) CountRegions() int { return len(m.regions) }

// GetEndAddress returns the guest address after the highest region.
func (m *Memory) GetEndAddress() (endAddress uint64) {
	for _, region := range m.regions {
		endAddress = max(endAddress, region.GuestAddress+region.SizeBytes)
	}
	return endAddress
}

// AddRegion returns a table that also maps region from fd. That table takes over the
// mappings of m, which stays usable until they are closed.
func (m *Memory) AddRegion(region Region, fd int) (*Memory, error) {
	extended := &Memory{regions: slices.Clone(m.regions), mappings: slices.Clone(m.mappings)}
	if err := extended.mapRegion(region, fd, nil); err != nil {
		return nil, err
	}
	m.mappings = nil
	return extended, nil
}

// RemoveRegion returns a table without region. That table takes over the other
// mappings of m, so m.Close unmaps only region.
func (m *Memory) RemoveRegion(region Region) (*Memory, error) {
	index := slices.IndexFunc(m.regions, func(r mappedRegion) bool {
		return r.GuestAddress == region.GuestAddress && r.SizeBytes == region.SizeBytes
	})
	if index < 0 {
		return nil, fmt.Errorf("no memory region has guest address %#x and size %d", region.GuestAddress, region.SizeBytes)
	}
	reduced := &Memory{regions: slices.Delete(slices.Clone(m.regions), index, index+1), mappings: slices.Delete(slices.Clone(m.mappings), index, index+1)}
	m.mappings = m.mappings[index : index+1]
	return reduced, nil
}

func (m *Memory) mapRegion(region Region, fd int, reusable []*mapping) error {
	if max(region.GuestAddress, region.UserAddress) > math.MaxUint64-region.SizeBytes {
		return fmt.Errorf("size %d overflows the address space", region.SizeBytes)
	}
	for _, other := range m.regions {
		if region.GuestAddress < other.GuestAddress+other.SizeBytes && other.GuestAddress < region.GuestAddress+region.SizeBytes {
			return fmt.Errorf("guest address %#x overlaps the region at %#x", region.GuestAddress, other.GuestAddress)
		}
	}
	mapping, err := mapFile(fd, region.FileOffset, region.SizeBytes, slices.Concat(m.mappings, reusable))
	if err != nil {
		return err
	}
	m.mappings = append(m.mappings, mapping)
	m.regions = append(m.regions, mappedRegion{region, mapping.bytes[region.FileOffset:][:region.SizeBytes]})
	return nil
}

// Close invalidates m and all its views, and unmaps the files that no other table shares.
func (m *Memory) Close() error {
	var err error
	for _, mapping := range m.mappings {
		err = errors.Join(err, mapping.release())
	}
	m.regions, m.mappings = nil, nil
	return err
}

// WithDirtyLog returns a view of the same regions whose writes are recorded in
// dirtyLog. It fails unless dirtyLog covers every region.
func (m *Memory) WithDirtyLog(dirtyLog *DirtyLog) (*Memory, error) {
	for _, region := range m.regions {
		if end := region.GuestAddress + region.SizeBytes; end > dirtyLog.getCoveredBytes() {
			return nil, fmt.Errorf("the dirty log covers %d bytes, but guest memory ends at %d", dirtyLog.getCoveredBytes(), end)
		}
	}
	return &Memory{regions: m.regions, dirtyLog: dirtyLog}, nil
}

// TranslateUserAddress converts a front-end virtual address to a guest address.
func (m *Memory) TranslateUserAddress(userAddress uint64) (uint64, error) {
	for _, region := range m.regions {
		if offset := userAddress - region.UserAddress; offset < region.SizeBytes {
			return region.GuestAddress + offset, nil
		}
	}
	return 0, fmt.Errorf("user address %#x is outside guest memory", userAddress)
}

// getPrefix returns the part of a non-empty range that is in its first region.
func (m *Memory) getPrefix(address, length uint64) ([]byte, error) {
	for index := range m.regions {
		region := &m.regions[index]
		if offset := address - region.GuestAddress; offset < region.SizeBytes {
			end := offset + min(length, region.SizeBytes-offset)
			return region.bytes[offset:end:end], nil
		}
	}
	return nil, fmt.Errorf("guest address %#x is outside guest memory", address)
}

// GetSlice returns a range that lies within one region. A caller that writes to
// the slice calls MarkDirty afterwards.
func (m *Memory) GetSlice(address, length uint64) ([]byte, error) {
	bytes, err := m.getPrefix(address, length)
	if err == nil && uint64(len(bytes)) != length {
		return nil, fmt.Errorf("%d bytes at guest address %#x exceed their memory region", length, address)
	}
	return bytes, err
}

// CheckRange returns an error unless the whole range is guest memory.
func (m *Memory) CheckRange(address, length uint64) error {
	for length > 0 {
		bytes, err := m.getPrefix(address, length)
		if err != nil {
			return err
		}
		address += uint64(len(bytes))
		length -= uint64(len(bytes))
	}
	return nil
}

// Read fills destination from address. The range may span regions.
func (m *Memory) Read(address uint64, destination []byte) error {
	for len(destination) > 0 {
		bytes, err := m.getPrefix(address, uint64(len(destination)))
		if err != nil {
			return err
		}
		destination = destination[copy(destination, bytes):]
		address += uint64(len(bytes))
	}
	return nil
}

// Write copies source to address and marks the range dirty. The range may span regions.
func (m *Memory) Write(address uint64, source []byte) error {
	for len(source) > 0 {
		bytes, err := m.getPrefix(address, uint64(len(source)))
		if err != nil {
			return err
		}
		source = source[copy(bytes, source):]
		m.MarkDirty(address, uint64(len(bytes)))
		address += uint64(len(bytes))
	}
	return nil
}

// MarkDirty records a finished write to a valid range, if there is a dirty log.
func (m *Memory) MarkDirty(address, length uint64) {
	if m.dirtyLog != nil {
		m.dirtyLog.Mark(address, length)
	}
}

// Prefault reads one byte of each page of bytes, so that a later access takes
// no page fault.
func Prefault(bytes []byte) {
	if len(bytes) == 0 {
		return
	}
	sum := bytes[len(bytes)-1]
	for offset := 0; offset < len(bytes); offset += PageBytes {
		sum += bytes[offset]
	}
	runtime.KeepAlive(sum)
}

// ConvertFault takes the result of recover under debug.SetPanicOnFault. It returns
// an error for a memory fault, and continues any other panic.
func ConvertFault(recovered any) error {
	if fault, isFault := recovered.(interface{ Addr() uintptr }); isFault {
		return fmt.Errorf("memory fault at host address %#x: a file of the front end has shrunk", fault.Addr())
	} else if recovered != nil {
		panic(recovered)
	}
	return nil
}
