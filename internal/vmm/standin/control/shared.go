package control

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
)

// Memory is one process's mapping of guest memory and of the shared region. The
// shared region is the dirty log followed by a sharedHeader, and does not migrate.
type Memory struct {
	Guest []byte
	// DirtyLog is the vhost-user dirty log. The guest marks its own writes there too.
	DirtyLog []byte
	shared   []byte
	header   *sharedHeader
}

type sharedHeader struct {
	clockShift atomic.Int64
	isLoaded   atomic.Bool
	firstStep  atomic.Uint32
}

// The values of sharedHeader.firstStep.
const (
	firstStepTaken = iota
	firstStepPending
	firstStepForbidden
)

// GetSharedRegionBytes returns the size of a guest's shared region.
func GetSharedRegionBytes(memoryBytes uint64) uint64 {
	return guestmem.GetDirtyLogBytes(memoryBytes) + uint64(unsafe.Sizeof(sharedHeader{}))
}

// MapMemory maps the two files of a guest. The caller keeps the descriptors.
func MapMemory(guestDescriptor, sharedDescriptor int, memoryBytes uint64) (*Memory, error) {
	guest, err := mapFile(guestDescriptor, memoryBytes)
	if err != nil {
		return nil, fmt.Errorf("map guest memory: %w", err)
	}
	shared, err := mapFile(sharedDescriptor, GetSharedRegionBytes(memoryBytes))
	if err == nil {
		if err = hugepage.Populate(shared); err != nil {
			err = errors.Join(err, hugepage.Unmap(shared))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the shared region: %w", err), hugepage.Unmap(guest))
	}
	logBytes := guestmem.GetDirtyLogBytes(memoryBytes)
	return &Memory{Guest: guest, DirtyLog: shared[:logBytes], shared: shared, header: (*sharedHeader)(unsafe.Pointer(&shared[logBytes]))}, nil
}

func mapFile(descriptor int, sizeBytes uint64) ([]byte, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, err
	}
	if uint64(status.Size) != sizeBytes {
		return nil, fmt.Errorf("the file has %d bytes, expected %d", status.Size, sizeBytes)
	}
	return hugepage.Map(descriptor, int(sizeBytes))
}

// isSmallGuest is false if guest memory is allocated only when it gets its contents.
func (m *Memory) isSmallGuest() bool { return len(m.Guest) < hugepage.MinMemoryBytes }

// AllocateSmallGuest allocates and maps all memory of a guest below hugepage.MinMemoryBytes, in huge pages where possible.
func (m *Memory) AllocateSmallGuest() error {
	if !m.isSmallGuest() {
		return nil
	}
	return hugepage.Allocate(context.Background(), m.Guest, 1, nil)
}

// PopulateSmallGuest maps what another process's AllocateSmallGuest has allocated, so that no later access faults.
func (m *Memory) PopulateSmallGuest() error {
	if !m.isSmallGuest() {
		return nil
	}
	return hugepage.Populate(m.Guest)
}

// Unmap releases the mappings.
func (m *Memory) Unmap() error { return errors.Join(hugepage.Unmap(m.Guest), hugepage.Unmap(m.shared)) }

// SetLoaded declares that guest memory is complete. clockShift converts the
// monotonic times of the machine that it came from to this machine's.
func (m *Memory) SetLoaded(clockShift time.Duration) {
	m.header.clockShift.Store(int64(clockShift))
	m.header.isLoaded.Store(true)
}

// IsLoaded reports whether any process has called SetLoaded.
func (m *Memory) IsLoaded() bool { return m.header.isLoaded.Load() }

// SetBeforeFirstStep is called by the guest at its launch.
func (m *Memory) SetBeforeFirstStep() { m.header.firstStep.Store(firstStepPending) }

// ClaimStep is called by the guest before it resumes, and reports whether it may.
func (m *Memory) ClaimStep() bool { return m.decideFirstStep(firstStepTaken) }

// ForbidFirstStep reports whether it has come before the first ClaimStep.
func (m *Memory) ForbidFirstStep() bool { return m.decideFirstStep(firstStepForbidden) }

// PermitFirstStep undoes ForbidFirstStep.
func (m *Memory) PermitFirstStep() {
	m.header.firstStep.CompareAndSwap(firstStepForbidden, firstStepPending)
}

func (m *Memory) decideFirstStep(decision uint32) bool {
	m.header.firstStep.CompareAndSwap(firstStepPending, decision)
	return m.header.firstStep.Load() == decision
}

// IsBeforeFirstStep also works after the guest's process has ended.
func (m *Memory) IsBeforeFirstStep() bool { return m.header.firstStep.Load() != firstStepTaken }

// GetClockShift returns the argument of SetLoaded.
func (m *Memory) GetClockShift() time.Duration { return time.Duration(m.header.clockShift.Load()) }
