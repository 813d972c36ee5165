// Package hugepage backs a memfd with transparent huge pages. It needs no privilege
// and no setting of the host. See journal/huge-pages.md.
package hugepage

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// PageBytes is the size of a huge page.
	PageBytes = 2 << 20
	// BatchBytes is the range of one MADV_COLLAPSE. Each call interrupts other CPUs, so
	// Allocate is most efficient on a multiple of it.
	BatchBytes = 16 * PageBytes
	// maxCollapseCount bounds the calls for one batch whose pages the kernel finds busy.
	maxCollapseCount = 4
)

// Map maps the first sizeBytes of a file, shared and writable, at a multiple of PageBytes.
// Only such a mapping can map a huge page with one entry. The caller keeps descriptor.
func Map(descriptor, sizeBytes int) ([]byte, error) {
	reservedBytes := uintptr(sizeBytes) + PageBytes
	reservation, err := unix.MmapPtr(-1, 0, nil, reservedBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes of address space: %w", reservedBytes, err)
	}
	headBytes := -uintptr(reservation) % PageBytes
	address, err := unix.MmapPtr(descriptor, 0, unsafe.Add(reservation, headBytes), uintptr(sizeBytes),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED|unix.MAP_NORESERVE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mmap of %d bytes: %w", sizeBytes, err), unix.MunmapPtr(reservation, reservedBytes))
	}
	mappedBytes := uintptr(sizeBytes) + -uintptr(sizeBytes)%uintptr(unix.Getpagesize())
	// These fail only for an empty range.
	_ = unix.MunmapPtr(reservation, headBytes)
	_ = unix.MunmapPtr(unsafe.Add(address, mappedBytes), PageBytes-headBytes)
	return unsafe.Slice((*byte)(address), sizeBytes), nil
}

// Unmap releases the result of Map. It drops the pages in slices first, because munmap
// holds the address space's lock, which in an agent all VMs share.
func Unmap(mapping []byte) error {
	for slice := range slices.Chunk(mapping, PageBytes) {
		_ = unix.Madvise(slice, unix.MADV_DONTNEED) // munmap drops whatever is left.
	}
	return unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(mapping)), uintptr(len(mapping)))
}

// Allocate allocates and maps memory, which is a part of the result of Map that starts at a
// multiple of PageBytes. It keeps the contents. The kernel uses small pages wherever it has no
// huge one. Calls for different parts may run in parallel.
func Allocate(memory []byte) error {
	for batch := range slices.Chunk(memory[:len(memory)/PageBytes*PageBytes], BatchBytes) {
		// MADV_COLLAPSE skips a range without any page.
		for page := range slices.Chunk(batch, PageBytes) {
			if err := Populate(page[:1]); err != nil {
				return err
			}
		}
		_ = unix.Madvise(batch, unix.MADV_DONTNEED) // It only saves the collapse a TLB flush per huge page.
		for range maxCollapseCount {
			if !errors.Is(unix.Madvise(batch, unix.MADV_COLLAPSE), unix.EAGAIN) {
				break
			}
		}
	}
	return Populate(memory)
}

// Populate maps the pages of memory, so that no later access faults, and allocates the missing
// ones as small pages. A read fault maps a memfd's page writable, and unlike a write fault it
// also maps the neighbours that exist.
func Populate(memory []byte) error {
	for slice := range slices.Chunk(memory, PageBytes) {
		if err := unix.Madvise(slice, unix.MADV_POPULATE_READ); err != nil {
			return fmt.Errorf("populate %d bytes of memory: %w", len(memory), err)
		}
	}
	return nil
}
