package engine

import (
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
)

const (
	// maxRawBytes bounds a raw system call, which the Go scheduler cannot preempt.
	maxRawBytes = 256 << 10
	// maxMappingCount leaves most of the default vm.max_map_count to the Go runtime.
	maxMappingCount = 1 << 14
)

// mappingCount is global because the kernel's limit is per process.
var mappingCount atomic.Int32

// tmpfsFile is a file whose I/O is a memory copy. Pages that have been written
// before are copied through a shared mapping. Others take a raw system call,
// because a page fault would zero them first, and an ordinary call wakes the
// runtime's monitor thread. A transfer that fails or is short is repeated in the
// ordinary way, which reports the error. See journal/io-path.md.
type tmpfsFile struct {
	*directoryFile
	// mappingMutex keeps Close from unmapping during a copy.
	mappingMutex sync.RWMutex
	// mapping is nil if the file is not mapped.
	mapping []byte
	// writtenBytes is the end of the pages that have been written. It only
	// selects the faster transfer, so an update may be lost.
	writtenBytes atomic.Int64
}

// wrapFile requires that the caller has acquired the handle of file.
func (d *Directory) wrapFile(file *directoryFile, sizeBytes, writtenBytes int64) File {
	if !d.isMemory {
		return file
	}
	f := &tmpfsFile{directoryFile: file}
	f.writtenBytes.Store(writtenBytes)
	if mappingCount.Add(1) <= maxMappingCount {
		// Without a mapping, every transfer is a system call.
		f.mapping, _ = unix.Mmap(file.descriptor, 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if f.mapping == nil {
		mappingCount.Add(-1)
	}
	return f
}

func (f *tmpfsFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.transferMapped(data, offset, false) {
		return len(data), nil
	}
	return f.transferRaw(rawsocket.ReadAt, (*directoryFile).ReadAt, data, offset)
}

func (f *tmpfsFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.transferMapped(data, offset, true) {
		return len(data), nil
	}
	count, err := f.transferRaw(rawsocket.WriteAt, (*directoryFile).WriteAt, data, offset)
	if end := offset + int64(count); end > f.writtenBytes.Load() {
		f.writtenBytes.Store(end)
	}
	return count, err
}

// transferMapped reports whether it has copied all of data. It recovers from the
// SIGBUS of a truncated file, or of a hole on a full file system.
func (f *tmpfsFile) transferMapped(data []byte, offset int64, isWrite bool) (isComplete bool) {
	f.mappingMutex.RLock()
	defer f.mappingMutex.RUnlock()
	if offset < 0 || offset+int64(len(data)) > min(int64(len(f.mapping)), f.writtenBytes.Load()) {
		return false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	if isWrite {
		copy(f.mapping[offset:], data)
	} else {
		copy(data, f.mapping[offset:])
	}
	return true
}

func (f *tmpfsFile) transferRaw(raw func(int, []byte, int64) (int, error), ordinary func(*directoryFile, []byte, int64) (int, error), data []byte, offset int64) (int, error) {
	if _, err := f.acquireHandle(0); err != nil {
		return 0, err
	}
	defer f.releaseHandle()
	if len(data) <= maxRawBytes {
		if count, _ := raw(f.descriptor, data, offset); count == len(data) {
			return count, nil
		}
	}
	return ordinary(f.directoryFile, data, offset)
}

// Sync makes no system call, since fdatasync does nothing on tmpfs.
func (f *tmpfsFile) Sync() error {
	f.isDirty.Store(false)
	return nil
}

func (f *tmpfsFile) Close() (err error) {
	f.mappingMutex.Lock()
	defer f.mappingMutex.Unlock()
	if f.mapping != nil {
		err, f.mapping = unix.Munmap(f.mapping), nil
		mappingCount.Add(-1)
	}
	return errors.Join(err, f.directoryFile.Close())
}
