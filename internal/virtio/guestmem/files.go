package guestmem

import (
	"errors"
	"fmt"
	"runtime/debug"

	"golang.org/x/sys/unix"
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
// isHole says that no process has accessed them before. A write is in no dirty log.
func (m *Memory) UseLowFile(address, length uint64, use func(bytes []byte, isHole bool)) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if faultErr := ConvertFault(recover()); faultErr != nil {
			err = faultErr
		}
	}()
	for index, mapping := range m.mappings {
		if region := m.regions[index]; region.GuestAddress == 0 && region.FileOffset == 0 && address+length <= uint64(len(mapping.bytes)) {
			dataOffset, err := unix.Seek(mapping.fd, int64(address), unix.SEEK_DATA)
			use(mapping.bytes[address:][:length], errors.Is(err, unix.ENXIO) || err == nil && uint64(dataOffset) >= address+length)
			return nil
		}
	}
	return fmt.Errorf("no file of %d bytes begins at guest address 0", address+length)
}
