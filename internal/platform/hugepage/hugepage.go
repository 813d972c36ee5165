// Package hugepage backs a memfd with transparent huge pages. It needs no privilege
// and no setting of the host. See journal/decisions/memory-transfer.md.
package hugepage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// PageBytes is the size of a huge page.
	PageBytes = 2 << 20
	// BatchBytes is the range of one MADV_COLLAPSE. Each call interrupts the other CPUs.
	BatchBytes = 16 * PageBytes
	// MinMemoryBytes is the smallest guest whose huge pages are allocated one by one, as they get their contents.
	MinMemoryBytes = 256 << 20
	// maxCollapseCount bounds the calls for a batch whose pages the kernel finds busy.
	maxCollapseCount = 4
)

// Map maps the first sizeBytes of a file, shared and writable, at a multiple of PageBytes.
// Only such a mapping can map a huge page with one entry. The caller keeps descriptor.
// It avoids unix.Mmap and unix.Munmap, which hold one mutex of the whole process.
func Map(descriptor, sizeBytes int) ([]byte, error) {
	var reservation, address unsafe.Pointer
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	if err != nil {
		return nil, fmt.Errorf("fstat: %w", err)
	}
	alignmentBytes := max(PageBytes, uintptr(status.Blksize)) // hugetlbfs accepts only a multiple of its page size.
	flags, reservedBytes := unix.MAP_SHARED|unix.MAP_NORESERVE, uintptr(sizeBytes)+alignmentBytes
	if sizeBytes >= PageBytes {
		if reservation, err = unix.MmapPtr(-1, 0, nil, reservedBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE); err != nil {
			return nil, fmt.Errorf("reserve %d bytes of address space: %w", reservedBytes, err)
		}
		flags, address = flags|unix.MAP_FIXED, unsafe.Add(reservation, -uintptr(reservation)%alignmentBytes)
	}
	if address, err = unix.MmapPtr(descriptor, 0, address, uintptr(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, flags); err != nil {
		if reservation != nil {
			err = errors.Join(err, unix.MunmapPtr(reservation, reservedBytes))
		}
		return nil, fmt.Errorf("mmap of %d bytes: %w", sizeBytes, err)
	}
	if reservation != nil {
		headBytes := uintptr(address) - uintptr(reservation)
		mappedBytes := uintptr(sizeBytes) + -uintptr(sizeBytes)%uintptr(unix.Getpagesize())
		// These fail only for an empty range.
		_ = unix.MunmapPtr(reservation, headBytes)
		_ = unix.MunmapPtr(unsafe.Add(address, mappedBytes), alignmentBytes-headBytes)
	}
	return unsafe.Slice((*byte)(address), sizeBytes), nil
}

// Unmap releases the result of Map. It drops the pages in slices first, because munmap
// holds the address space's lock, which in an agent all VMs share.
func Unmap(mapping []byte) error {
	for slice := range slices.Chunk(mapping, PageBytes) {
		_ = unix.Madvise(slice, unix.MADV_DONTNEED) // After an error, munmap releases the slice.
	}
	return unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(mapping)), uintptr(len(mapping)))
}

// Allocate allocates and maps memory, a part of the result of Map that starts at a multiple of
// PageBytes, on threadCount threads. It keeps the contents. The kernel uses small pages
// wherever it has no huge one. onBatch, unless nil, gets each allocated range on its thread.
func Allocate(ctx context.Context, memory []byte, threadCount int, onBatch func(offset int, batch []byte)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(threadCount)
	for offset := 0; offset < len(memory); offset += BatchBytes {
		group.Go(func() error {
			batch, err := memory[offset:min(offset+BatchBytes, len(memory))], ctx.Err()
			if err == nil {
				err = AllocateBatch(batch)
			}
			if err == nil && onBatch != nil {
				onBatch(offset, batch)
			}
			return err
		})
	}
	return group.Wait()
}

// AllocateBatch is Allocate for at most BatchBytes, on the calling thread.
func AllocateBatch(batch []byte) error {
	if whole := batch[:len(batch)/PageBytes*PageBytes]; len(whole) > 0 {
		// MADV_COLLAPSE skips a range without any page.
		for page := range slices.Chunk(whole, PageBytes) {
			if err := Populate(page[:1]); err != nil {
				return err
			}
		}
		_ = unix.Madvise(whole, unix.MADV_DONTNEED) // It only saves the collapse a TLB flush per huge page.
		for range maxCollapseCount {
			if !errors.Is(unix.Madvise(whole, unix.MADV_COLLAPSE), unix.EAGAIN) {
				break
			}
		}
	}
	return Populate(batch)
}

// Populate maps the pages of memory, so that no later access faults, and allocates the missing
// ones as small pages. A read fault maps a memfd's page writable, and unlike a write fault it
// also maps the neighbours that exist. Each call holds the address space's lock, so it covers little.
func Populate(memory []byte) error {
	for slice := range slices.Chunk(memory, PageBytes) {
		if err := unix.Madvise(slice, unix.MADV_POPULATE_READ); err != nil {
			return fmt.Errorf("populate %d bytes of memory: %w", len(memory), err)
		}
	}
	return nil
}
