package engine

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptorCache bounds the open descriptors of a directory, which may have millions
// of files. It closes the one that was opened first: opening a file again
// costs a few percent of one read from a disk.
type descriptorCache struct {
	maxCount int
	mutex    sync.Mutex
	// queue has every open file, and possibly files that have been closed since.
	queue []*cachedFile
}

// cachedFile is a file whose descriptor may be closed between two uses.
type cachedFile struct {
	cache *descriptorCache
	root  *os.Root
	name  string
	flags int

	mutex sync.Mutex
	// handle is nil while the descriptor is closed.
	handle     *os.File
	descriptor int
	isClosed   bool
	useCount   atomic.Int32
	// isDirty keeps the descriptor open from a write until its sync, since the
	// kernel may forget the write error of a file that nobody has open.
	isDirty atomic.Bool
}

// admitFile makes room for the descriptor of file. The count exceeds maxCount
// only while all other descriptors are in use.
func (c *descriptorCache) admitFile(file *cachedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shrinkQueue(file, c.maxCount-1)
	c.queue = append(c.queue, file)
}

// evictOtherFile makes room for file, which has been admitted, when the process has no descriptor
// left. It reports whether the cache has become smaller.
func (c *descriptorCache) evictOtherFile(file *cachedFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = slices.DeleteFunc(c.queue, func(queued *cachedFile) bool { return queued == file })
	previousCount := len(c.queue)
	c.shrinkQueue(file, max(previousCount-1, 0))
	c.queue = append(c.queue, file)
	return len(c.queue) <= previousCount
}

// shrinkQueue evicts the oldest files that are not in use, down to maxCount. file has no descriptor.
func (c *descriptorCache) shrinkQueue(file *cachedFile, maxCount int) {
	for attemptCount := len(c.queue); attemptCount > 0 && len(c.queue) > maxCount; attemptCount-- {
		oldest := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if oldest != file && !oldest.evictDescriptor() {
			c.queue = append(c.queue, oldest)
		}
	}
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// evictDescriptor reports whether the descriptor is closed afterwards.
func (f *cachedFile) evictDescriptor() bool {
	if !f.mutex.TryLock() { // Its holder may be waiting for the cache's mutex.
		return false
	}
	defer f.mutex.Unlock()
	if f.handle != nil && f.useCount.Load() == 0 && !f.isDirty.Load() {
		_ = f.handle.Close() // Every write has been synced.
		f.handle = nil
	}
	return f.handle == nil
}

// acquireHandle returns the open file. It and f.descriptor are valid until
// releaseHandle. extraFlags apply if it has to be opened.
func (f *cachedFile) acquireHandle(extraFlags int) (handle *os.File, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, os.ErrClosed
	}
	if f.handle == nil {
		f.cache.admitFile(f)
		for f.handle == nil {
			f.handle, err = f.root.OpenFile(f.name, f.flags|extraFlags, 0o600)
			if errors.Is(err, unix.EINVAL) && f.flags&unix.O_DIRECT != 0 {
				return nil, fmt.Errorf("%w; the data directory needs a file system that supports O_DIRECT, such as ext4 or XFS", err)
			}
			if err != nil && (!isOutOfDescriptors(err) || !f.cache.evictOtherFile(f)) {
				return nil, err
			}
		}
		f.descriptor = int(f.handle.Fd())
	}
	f.useCount.Add(1)
	return f.handle, nil
}

func (f *cachedFile) releaseHandle() { f.useCount.Add(-1) }

func (f *cachedFile) Close() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle != nil {
		err = f.handle.Close()
	}
	f.handle, f.isClosed = nil, true
	return err
}
