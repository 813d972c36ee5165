package guestmem

import (
	"hash/crc32"
	"unsafe"

	"golang.org/x/sys/unix"
)

var zeroPageChecksum = crc32.ChecksumIEEE(make([]byte, PageBytes))

// CountPages returns the number of whole pages in all regions.
func (m *Memory) CountPages() (pageCount uint64) {
	for _, region := range m.regions {
		pageCount += region.SizeBytes / PageBytes
	}
	return pageCount
}

// HashPage returns a checksum of one of the CountPages pages, which is 0 for a page of zeros.
// It does not allocate a page that the guest has never touched.
func (m *Memory) HashPage(pageIndex uint64) uint32 {
	for _, region := range m.regions {
		if pageCount := region.SizeBytes / PageBytes; pageIndex >= pageCount {
			pageIndex -= pageCount
			continue
		}
		page := region.bytes[pageIndex*PageBytes:][:PageBytes]
		residency := byte(1) // An unaligned page fails the call, and counts as resident.
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), PageBytes, uintptr(unsafe.Pointer(&residency)))
		if residency&1 == 0 {
			break
		}
		return crc32.ChecksumIEEE(page) ^ zeroPageChecksum
	}
	return 0
}
