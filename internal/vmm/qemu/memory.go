package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
)

// memoryFileName is also the name of the memfd that a QEMU of release 58714f6 creates itself.
const memoryFileName = "memory-backend-memfd"

// guestMemory is the RAM of a guest that is being launched. The agent creates it, because
// QEMU would allocate small pages, and all of them before it takes a migration.
type guestMemory struct {
	file      *os.File
	mapping   []byte
	allocator *hugepage.Allocator
}

func createMemory(sizeBytes uint64) (_ *guestMemory, err error) {
	descriptor, err := unix.MemfdCreate(memoryFileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create the guest's memory: %w", err)
	}
	m := &guestMemory{file: os.NewFile(uintptr(descriptor), memoryFileName)}
	if err = m.file.Truncate(int64(sizeBytes)); err == nil {
		// A QEMU that shrank the file would crash the agent with SIGBUS.
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err == nil {
		m.mapping, err = hugepage.Map(descriptor, int(sizeBytes))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create %d bytes of guest memory: %w", sizeBytes, err), m.file.Close())
	}
	m.allocator = hugepage.StartAllocator(m.mapping)
	return m, nil
}

func (m *guestMemory) duplicateFile() (*os.File, error) {
	descriptor, err := unix.FcntlInt(m.file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of the guest's memory: %w", err)
	}
	return os.NewFile(uintptr(descriptor), memoryFileName), nil
}

func (m *guestMemory) waitForAllocation(ctx context.Context) error {
	for offset := 0; offset < len(m.mapping); offset += hugepage.BatchBytes {
		if err := cmp.Or(m.allocator.EnsureRange(offset, 1), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// release leaves the memory to QEMU. Nothing may use the mapping any more.
func (m *guestMemory) release() {
	m.allocator.Stop()
	_ = hugepage.Unmap(m.mapping) // The mapping is valid.
	m.file.Close()
}

// mapRunningMemory maps the RAM of the QEMU with pid, for hugepage.Unmap.
func mapRunningMemory(pid int, sizeBytes uint64) ([]byte, error) {
	descriptors := listDescriptors(pid, "/memfd:"+memoryFileName)
	if len(descriptors) == 0 {
		return nil, fmt.Errorf("process %d has no memfd named %s", pid, memoryFileName)
	}
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptors[0]), os.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	seals, sealsErr := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	info, err := file.Stat()
	if err := errors.Join(sealsErr, err); err != nil {
		return nil, err
	}
	if seals&unix.F_SEAL_SHRINK == 0 || uint64(info.Size()) != sizeBytes {
		return nil, fmt.Errorf("the guest's memfd has %d bytes and the seals %#x, expected %d bytes and F_SEAL_SHRINK", info.Size(), seals, sizeBytes)
	}
	return hugepage.Map(int(file.Fd()), int(sizeBytes))
}
