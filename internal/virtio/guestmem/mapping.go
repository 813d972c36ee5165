package guestmem

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
)

// mapping is a whole file, which several memory tables may share.
type mapping struct {
	bytes []byte
	// fd is a descriptor of the file, for another process that continues the connection.
	fd             int
	device, inode  uint64
	referenceCount atomic.Int32
}

// mapFile maps a file that has sizeBytes at offset, unless one of reusable
// covers that range. Mapping from 0 satisfies the offset alignment of every page size.
func mapFile(fd int, offset, sizeBytes uint64, reusable []*mapping) (*mapping, error) {
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil {
		return nil, fmt.Errorf("fstat: %w", err)
	}
	fileBytes, endOffset := uint64(status.Size), offset+sizeBytes
	if sizeBytes == 0 || sizeBytes > fileBytes || offset > fileBytes-sizeBytes {
		return nil, fmt.Errorf("offset %d and size %d are not a range of a file of %d bytes", offset, sizeBytes, fileBytes)
	}
	for _, m := range reusable {
		if m.device == status.Dev && m.inode == status.Ino && uint64(len(m.bytes)) >= endOffset {
			m.referenceCount.Add(1)
			return m, nil
		}
	}
	bytes, err := hugepage.Map(fd, int(fileBytes))
	if err != nil {
		return nil, err
	}
	m := &mapping{bytes: bytes, device: status.Dev, inode: status.Ino}
	if m.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return nil, errors.Join(fmt.Errorf("duplicate the file's descriptor: %w", err), hugepage.Unmap(bytes))
	}
	m.referenceCount.Store(1)
	return m, nil
}

// release drops one reference. The last takes time for each page that was accessed.
func (m *mapping) release() error {
	if m.referenceCount.Add(-1) > 0 {
		return nil
	}
	return errors.Join(unix.Close(m.fd), hugepage.Unmap(m.bytes))
}
