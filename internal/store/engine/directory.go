package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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

// Directory is the FileSystem of a real directory. It uses O_DIRECT. It holds the
// directory open, so that it never writes to another one that is moved to its
// path or mounted there.
type Directory struct {
	root        *os.Root
	handle      *os.File
	descriptors *descriptorCache
	copyOnWrite copyOnWriteSupport
	// ShouldRetry, if set, is called when a write has failed for a lack of descriptors, or of space to
	// unshare an extent. It waits, and reports whether to repeat the write. Set it before Open.
	ShouldRetry func(cause error) bool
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
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	handle, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	d := &Directory{root: root, handle: handle, descriptors: &descriptorCache{maxCount: int(min(limit.Cur/2, maxDescriptorCount))}}
	if err := d.disableCopyOnWrite(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close releases the directory. It does not close the files.
func (d *Directory) Close() error { return errors.Join(d.handle.Close(), d.root.Close()) }

// GetAvailableBytes implements FileSystem.
func (d *Directory) GetAvailableBytes() (uint64, error) {
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(d.handle.Fd()), &status); err != nil {
		return 0, &os.PathError{Op: "fstatfs", Path: d.root.Name(), Err: err}
	}
	return status.Bavail * uint64(status.Bsize), nil
}

// List implements FileSystem.
func (d *Directory) List() ([]string, error) {
	entries, err := fs.ReadDir(d.root.FS(), ".")
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// HasLog reports whether the directory has a log file.
func (d *Directory) HasLog() (bool, error) {
	names, err := d.List()
	return slices.ContainsFunc(names, func(name string) bool { _, isLogFile := parseFileName(name); return isLogFile }), err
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
	if isOutOfSpace(err) {
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	return nil, err
}

// Extend implements FileSystem.
func (d *Directory) Extend(name string, sizeBytes int64) error {
	handle, err := d.root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(d.allocateFile(handle, sizeBytes, false), handle.Close())
}

// Remove implements FileSystem.
func (d *Directory) Remove(name string) error { return d.root.Remove(name) }

func (d *Directory) newFile(name string) *directoryFile {
	const flags = os.O_RDWR | unix.O_NOATIME | unix.O_DIRECT
	return &directoryFile{cachedFile{cache: d.descriptors, root: d.root, name: name, flags: flags}, d}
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
	return d.handle.Sync()
}

type directoryFile struct {
	cachedFile
	directory *Directory
}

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

// WriteAt may repeat a write, which is safe because O_DIRECT leaves no failed page in a cache.
func (f *directoryFile) WriteAt(data []byte, offset int64) (int, error) {
	d := f.directory
	for {
		byteCount, err := f.writeOnce(data, offset)
		switch {
		case isOutOfSpace(err) && d.copyOnWrite.canShareExtents && f.name != reallocationName:
			err = fmt.Errorf("%w; an overwrite needs space, so add space or delete the snapshots and reflink copies of the log", err)
		case !isOutOfDescriptors(err):
			return byteCount, err
		}
		if d.ShouldRetry == nil || !d.ShouldRetry(err) {
			return byteCount, err
		}
	}
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (f *directoryFile) writeOnce(data []byte, offset int64) (int, error) {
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
	handle, err := f.acquireHandle(0)
	if err != nil {
		return err
	}
	defer f.releaseHandle()
	f.isDirty.Store(false)
	if err := retryInterrupted(func() error { return unix.Fdatasync(f.descriptor) }); err != nil {
		return &os.PathError{Op: "fdatasync", Path: handle.Name(), Err: err}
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
