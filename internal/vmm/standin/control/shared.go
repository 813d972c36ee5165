package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/guestmem"
)

const (
	// sliceBytes bounds the range of one madvise call. The call holds the address
	// space's lock, which in an agent all VMs share.
	sliceBytes = 2 << 20
	// The kernel takes microseconds to allocate a page, so large memory is
	// populated in parallel. More threads would exceed a guest's budget of five.
	maxPopulateThreads = 3
	minBytesPerThread  = 128 << 20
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
	guest, err := mapFile(guestDescriptor, memoryBytes, 0)
	if err != nil {
		return nil, fmt.Errorf("map guest memory: %w", err)
	}
	shared, err := mapFile(sharedDescriptor, GetSharedRegionBytes(memoryBytes), unix.MAP_POPULATE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the shared region: %w", err), unix.Munmap(guest))
	}
	logBytes := guestmem.GetDirtyLogBytes(memoryBytes)
	return &Memory{Guest: guest, DirtyLog: shared[:logBytes], shared: shared, header: (*sharedHeader)(unsafe.Pointer(&shared[logBytes]))}, nil
}

func mapFile(descriptor int, sizeBytes uint64, flags int) ([]byte, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, err
	}
	if uint64(status.Size) != sizeBytes {
		return nil, fmt.Errorf("the file has %d bytes, expected %d", status.Size, sizeBytes)
	}
	return unix.Mmap(descriptor, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|flags)
}

// Populate allocates and maps every page of guest memory, so that no later
// access faults. A read fault maps a memfd's page writable, and unlike a write
// fault it also maps the neighbours that exist.
func (m *Memory) Populate(ctx context.Context) error {
	var group errgroup.Group
	shareBytes := max(minBytesPerThread, (len(m.Guest)/maxPopulateThreads/sliceBytes+1)*sliceBytes)
	for share := range slices.Chunk(m.Guest, shareBytes) {
		group.Go(func() error {
			for slice := range slices.Chunk(share, sliceBytes) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := unix.Madvise(slice, unix.MADV_POPULATE_READ); err != nil {
					return fmt.Errorf("populate %d bytes of guest memory: %w", len(m.Guest), err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Unmap releases the mappings, without holding the address space's lock for long.
func (m *Memory) Unmap() error {
	var err error
	for slice := range slices.Chunk(m.Guest, sliceBytes) {
		err = errors.Join(err, unix.Madvise(slice, unix.MADV_DONTNEED))
	}
	return errors.Join(err, unix.Munmap(m.Guest), unix.Munmap(m.shared))
}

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
