package standin

import (
	"errors"
	"sync"
	"sync/atomic"

	"drainless/internal/vmm/standin/control"
)

var errClosed = errors.New("the connection to the guest is closed")

// mappedMemory is the agent's mapping of a guest. It is reference-counted, so
// that close need not wait for a sink that is blocked with a view of it.
type mappedMemory struct {
	*control.Memory
	isPopulated atomic.Bool

	mutex     sync.Mutex
	userCount int
	isClosed  bool
}

func mapMemory(guestDescriptor, sharedDescriptor int, memoryBytes uint64) (*mappedMemory, error) {
	memory, err := control.MapMemory(guestDescriptor, sharedDescriptor, memoryBytes)
	if err != nil {
		return nil, err
	}
	return &mappedMemory{Memory: memory, userCount: 1}, nil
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
		// The last unmap frees the guest's pages, in time proportional to their
		// number. It fails only for an invalid range.
		go func() { _ = m.Unmap() }()
	}
}

// close drops the reference that mapMemory created.
func (m *mappedMemory) close() {
	m.mutex.Lock()
	m.isClosed = true
	m.mutex.Unlock()
	m.release()
}

func (m *mappedMemory) populate() error {
	if m.isPopulated.Load() {
		return nil
	}
	if err := m.retain(); err != nil {
		return err
	}
	defer m.release()
	if err := m.PopulateSmallGuest(); err != nil {
		return err
	}
	m.isPopulated.Store(true)
	return nil
}
