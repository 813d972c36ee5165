package guestmem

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
