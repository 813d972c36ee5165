package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
)

const (
	// memoryFileName is the name that QEMU gave the memfd itself in release e5a5bb6.
	memoryFileName = "memory-backend-memfd"
	// unmapDelay keeps the unmapping of a guest's memory out of its pause.
	unmapDelay = time.Second
)

var errMemoryUnmapped = errors.New("the guest's memory is no longer mapped")

func (p *launchPlan) getMemoryBytes() uint64 {
	return p.Spec.MemoryBytes + p.machine.MemoryPaddingBytes
}

// usesHugePages reports whether the agent allocates the memory of a guest, in place of QEMU.
func usesHugePages(memoryBytes uint64) bool { return memoryBytes >= hugepage.MinMemoryBytes }

// buildMemoryOption uses a file backend, because memory-backend-memfd cannot align its mapping for huge pages.
func buildMemoryOption(plan launchPlan) string {
	option := fmt.Sprintf("memory-backend-file,id=%s,size=%d,share=on,mem-path=/proc/self/fd/%d", memoryID, plan.getMemoryBytes(), memoryDescriptor)
	if usesHugePages(plan.Spec.MemoryBytes) {
		return fmt.Sprint(option, ",align=", hugepage.PageBytes)
	}
	return option + ",prealloc=on"
}

// createMemoryFile seals the size, so that QEMU cannot make the agent's mappings fault.
func createMemoryFile(sizeBytes uint64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(memoryFileName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create the guest's memory: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), memoryFileName)
	if err = file.Truncate(int64(sizeBytes)); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create %d bytes of guest memory: %w", sizeBytes, err), file.Close())
	}
	return file, nil
}

// guestMapping is the agent's mapping of a guest's memory. It is safe for concurrent use.
type guestMapping struct {
	// mutex is held for reading during each access of bytes, which is constant.
	mutex      sync.RWMutex
	bytes      []byte
	isUnmapped bool
}

// mapGuestMemory maps the memory of the QEMU in directory, which must have sizeBytes.
func mapGuestMemory(directory string, sizeBytes uint64) (*guestMapping, error) {
	_, path, err := findGuestMemory(directory)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	if info, statErr := file.Stat(); err != nil || statErr != nil || seals&unix.F_SEAL_SHRINK == 0 || uint64(info.Size()) != sizeBytes {
		return nil, errors.Join(fmt.Errorf("%s is no sealed memfd of %d bytes", path, sizeBytes), err, statErr)
	}
	bytes, err := hugepage.Map(int(file.Fd()), int(sizeBytes))
	if err != nil {
		return nil, err
	}
	return &guestMapping{bytes: bytes}, nil
}

// useBytes runs access, which may use m.bytes, unless they are unmapped.
func (m *guestMapping) useBytes(access func() error) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.isUnmapped {
		return errMemoryUnmapped
	}
	return access()
}

func (m *guestMapping) allocatePages(ctx context.Context, startOffset, endOffset int) error {
	return m.useBytes(func() error {
		return hugepage.Allocate(ctx, m.bytes[startOffset:endOffset], max(1, runtime.NumCPU()/4), nil)
	})
}

// unmapAfter does not block, and may be called repeatedly and on nil.
func (m *guestMapping) unmapAfter(delay time.Duration) {
	if m == nil {
		return
	}
	time.AfterFunc(delay, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if !m.isUnmapped {
			m.isUnmapped = true
			_ = hugepage.Unmap(m.bytes) // It fails only for an invalid range.
		}
	})
}

// allocateMemory precedes a cold start. A migration allocates during its first round instead.
func (i *instance) allocateMemory(ctx context.Context) error {
	if !usesHugePages(i.memoryBytes) {
		return nil
	}
	mapping, err := mapGuestMemory(i.directory, i.memoryBytes)
	if err != nil {
		return err
	}
	defer mapping.unmapAfter(0)
	return mapping.allocatePages(ctx, 0, len(mapping.bytes))
}
