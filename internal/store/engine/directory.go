package engine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/atomicfile"
)

// transferBytes is the size of the writes that zero-fill a file, and of the
// buffers that stand in for unaligned memory.
const transferBytes = 256 << 10

// maxDescriptorCount bounds the kernel memory of open files under a high limit.
const maxDescriptorCount = 1 << 16

var (
	getZeroBytes    = sync.OnceValue(func() []byte { return allocateAligned(transferBytes) })
	transferBuffers = sync.Pool{New: func() any { return (*[transferBytes]byte)(allocateAligned(transferBytes)) }}
)

// Directory is the FileSystem of a real directory. It uses O_DIRECT.
type Directory struct {
	path        string
	descriptors *descriptorCache
}

// OpenDirectory returns the FileSystem at path, which it creates if necessary.
// It keeps at most half of the process's descriptor limit open.
func OpenDirectory(path string) (*Directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncPath(filepath.Dir(path)); err != nil {
		return nil, err
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	descriptors := descriptorCache{maxCount: int(min(limit.Cur/2, maxDescriptorCount))}
	return &Directory{path: path, descriptors: &descriptors}, nil
}

// GetAvailableBytes returns the free space of the file system.
func (d *Directory) GetAvailableBytes() (uint64, error) {
	status, err := statFileSystem(d.path)
	return status.Bavail * uint64(status.Bsize), err
}

// List implements FileSystem.
func (d *Directory) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Open implements FileSystem.
func (d *Directory) Open(name string) (File, int64, error) {
	file := d.newFile(name)
	handle, err := file.acquireHandle(0)
	if err != nil {
		return nil, 0, err
	}
	defer file.releaseHandle()
	info, err := handle.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Create implements FileSystem.
func (d *Directory) Create(name string, sizeBytes int64, isZeroFilled bool) (File, error) {
	file := d.newFile(name)
	handle, err := file.acquireHandle(os.O_CREATE | os.O_TRUNC)
	if err == nil {
		defer file.releaseHandle()
		if err = d.allocateFile(handle, sizeBytes, isZeroFilled); err == nil {
			return file, nil
		}
		err = errors.Join(err, file.Close(), d.Remove(name))
	}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	return nil, err
}

// Remove implements FileSystem.
func (d *Directory) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

func (d *Directory) newFile(name string) *directoryFile {
	const flags = os.O_RDWR | unix.O_NOATIME | unix.O_DIRECT
	return &directoryFile{cachedFile{cache: d.descriptors, path: filepath.Join(d.path, name), flags: flags}}
}

func (d *Directory) allocateFile(handle *os.File, sizeBytes int64, isZeroFilled bool) error {
	err := retryInterrupted(func() error { return unix.Fallocate(int(handle.Fd()), 0, 0, sizeBytes) })
	if err != nil {
		return &os.PathError{Op: "fallocate", Path: handle.Name(), Err: err}
	}
	for offset := int64(0); isZeroFilled && offset < sizeBytes; offset += transferBytes {
		if _, err := handle.WriteAt(getZeroBytes()[:min(transferBytes, sizeBytes-offset)], offset); err != nil {
			return err
		}
	}
	if err := handle.Sync(); err != nil {
		return err
	}
	return atomicfile.SyncPath(d.path)
}

type directoryFile struct{ cachedFile }

func (f *directoryFile) ReadAt(data []byte, offset int64) (int, error) {
	handle, err := f.acquireHandle(0)
	if err != nil {
		return 0, err
	}
	defer f.releaseHandle()
	if isAligned(data) {
		return handle.ReadAt(data, offset)
	}
	return transferUnaligned(data, func(piece, aligned []byte, start int64) error {
		_, err := handle.ReadAt(aligned, offset+start)
		copy(piece, aligned)
		return err
	})
}

func (f *directoryFile) WriteAt(data []byte, offset int64) (int, error) {
	handle, err := f.acquireHandle(0)
	if err != nil {
		return 0, err
	}
	defer f.releaseHandle()
	defer f.isDirty.Store(true)
	if isAligned(data) {
		return handle.WriteAt(data, offset)
	}
	return transferUnaligned(data, func(piece, aligned []byte, start int64) error {
		copy(aligned, piece)
		_, err := handle.WriteAt(aligned, offset+start)
		return err
	})
}

func (f *directoryFile) Sync() error {
	if _, err := f.acquireHandle(0); err != nil {
		return err
	}
	defer f.releaseHandle()
	f.isDirty.Store(false)
	if err := retryInterrupted(func() error { return unix.Fdatasync(f.descriptor) }); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.path, Err: err}
	}
	return nil
}

// transferUnaligned calls transfer for each piece of data, with an aligned
// buffer of the same length, as O_DIRECT requires.
func transferUnaligned(data []byte, transfer func(piece, aligned []byte, start int64) error) (int, error) {
	aligned := transferBuffers.Get().(*[transferBytes]byte)
	defer transferBuffers.Put(aligned)
	for start := 0; start < len(data); start += transferBytes {
		piece := data[start:min(start+transferBytes, len(data))]
		if err := transfer(piece, aligned[:len(piece)], int64(start)); err != nil {
			return start, err
		}
	}
	return len(data), nil
}

func getPageOffset(data []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(data))) % pageBytes)
}

func isAligned(data []byte) bool { return getPageOffset(data) == 0 }

// allocateAligned returns sizeBytes zero bytes that start on a page boundary.
func allocateAligned(sizeBytes int) []byte {
	data := make([]byte, sizeBytes+pageBytes)
	start := (pageBytes - getPageOffset(data)) % pageBytes
	return data[start : start+sizeBytes : start+sizeBytes]
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func statFileSystem(path string) (unix.Statfs_t, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return status, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return status, nil
}
