package standin

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/standin/control"
)

var errClosed = errors.New("the connection to the guest is closed")

// mappedMemory is the agent's mapping of a guest. It is reference-counted, so
// that close need not wait for a sink that is blocked with a view of it.
type mappedMemory struct {
	*control.Memory
	// descriptor is the file of guest memory.
	descriptor int

	mutex     sync.Mutex
	userCount int
	isClosed  bool
}

func mapMemory(guestDescriptor, sharedDescriptor int, memoryBytes uint64) (*mappedMemory, error) {
	memory, err := control.MapMemory(guestDescriptor, sharedDescriptor, memoryBytes)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.FcntlInt(uintptr(guestDescriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("duplicate the descriptor of guest memory: %w", err), memory.Unmap())
	}
	return &mappedMemory{Memory: memory, descriptor: descriptor, userCount: 1}, nil
}

// retain keeps the memory mapped until release.
func (m *mappedMemory) retain() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return errClosed
	}
	m.userCount++
	return nil
}

func (m *mappedMemory) release() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.userCount--; m.userCount == 0 {
		// Closing the last reference frees the guest's pages, in time proportional to
		// their number. The calls fail only for invalid arguments.
		go func() { _, _ = m.Unmap(), unix.Close(m.descriptor) }()
	}
}

// close drops the reference that mapMemory created.
func (m *mappedMemory) close() {
	m.mutex.Lock()
	m.isClosed = true
	m.mutex.Unlock()
	m.release()
}

// isHole reports whether no page of the range is allocated.
func (m *mappedMemory) isHole(address, sizeBytes uint64) bool {
	dataOffset, err := unix.Seek(m.descriptor, int64(address), unix.SEEK_DATA)
	return errors.Is(err, unix.ENXIO) || err == nil && uint64(dataOffset) >= address+sizeBytes
}
