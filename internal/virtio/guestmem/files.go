package guestmem

import (
	"fmt"
	"runtime/debug"
)

// ListFiles returns the arguments with which Map gives another process the same table.
// The descriptors are valid until m is closed.
func (m *Memory) ListFiles() (regions []Region, fds []int) {
	for index, mapping := range m.mappings {
		regions, fds = append(regions, m.regions[index].Region), append(fds, mapping.fd)
	}
	return regions, fds
}

// GetFile returns the arguments of the MapDirtyLog that has returned l. fd is valid until l is closed.
func (l *DirtyLog) GetFile() (fd int, offset, sizeBytes uint64) {
	return l.mapping.fd, l.fileOffset, uint64(len(l.words)) * wordBytes
}

// UseLowFile calls use with the bytes that would be at address if the region at guest address 0 covered its whole file.
// A write is in no dirty log.
func (m *Memory) UseLowFile(address, length uint64, use func([]byte)) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if faultErr := ConvertFault(recover()); faultErr != nil {
			err = faultErr
		}
	}()
	for index, mapping := range m.mappings {
		if region := m.regions[index]; region.GuestAddress == 0 && region.FileOffset == 0 && address+length <= uint64(len(mapping.bytes)) {
			use(mapping.bytes[address:][:length])
			return nil
		}
	}
	return fmt.Errorf("no file of %d bytes begins at guest address 0", address+length)
}
