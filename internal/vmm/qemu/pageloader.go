package qemu

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"drainless/internal/vmm"
)

var errPagesEnded = errors.New("the incoming migration takes no more pages")

// pageLoader writes frames straight into the memory of a QEMU that waits for its migration, which
// saves a copy through a socket. It is safe for concurrent use.
type pageLoader struct {
	memory      *guestMemory
	releaseOnce sync.Once

	mutex sync.Mutex
	// changed is signalled after each change of the fields below.
	changed      sync.Cond
	appliedCount uint64
	// writerCount is the number of calls that use the mapping.
	writerCount int
	isEnded     bool
}

func newPageLoader(memory *guestMemory) *pageLoader {
	l := &pageLoader{memory: memory}
	l.changed.L = &l.mutex
	return l
}

// loadChannel applies frames until channel ends. No channel ends before the last frame of all, so that ends the loader.
func (l *pageLoader) loadChannel(channel vmm.Channel) (err error) {
	for header := (frameHeader{}); err == nil; {
		if err = l.loadFrame(channel, &header); err == nil && header.needsAck {
			_, err = channel.Write([]byte{0})
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isEnded || errors.Is(err, io.EOF) {
		err = nil
	}
	l.isEnded = true
	l.changed.Broadcast()
	return err
}

func (l *pageLoader) loadFrame(source io.Reader, header *frameHeader) error {
	if err := header.readFrom(source, len(l.memory.mapping)/pageBytes); err != nil {
		return err
	}
	if err := l.beginFrame(header.requiredCount); err != nil {
		return err
	}
	err := l.writePages(source, header)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writerCount--; err == nil {
		l.appliedCount++
	}
	l.changed.Broadcast()
	return err
}

// beginFrame waits until requiredCount frames are applied, for as long as one is in every loadTimeout.
func (l *pageLoader) beginFrame(requiredCount uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.appliedCount < requiredCount && !l.isEnded {
		startCount, timer := l.appliedCount, time.AfterFunc(loadTimeout, l.changed.Broadcast)
		if l.changed.Wait(); !timer.Stop() && l.appliedCount == startCount {
			return fmt.Errorf("%d of %d frames have arrived, and none for %s", l.appliedCount, requiredCount, loadTimeout)
		}
	}
	if l.isEnded {
		return errPagesEnded
	}
	l.writerCount++
	return nil
}

func (l *pageLoader) writePages(source io.Reader, header *frameHeader) error {
	for indexes := header.dataIndexes; len(indexes) > 0; {
		runCount := 1
		for runCount < len(indexes) && indexes[runCount] == indexes[0]+uint32(runCount) {
			runCount++
		}
		run, err := l.getPages(indexes[0], runCount)
		if err == nil {
			err = readFramePart(source, run)
		}
		if err != nil {
			return err
		}
		indexes = indexes[runCount:]
	}
	for _, index := range header.zeroIndexes {
		page, err := l.getPages(index, 1)
		if err != nil {
			return err
		}
		clear(page)
	}
	return nil
}

func (l *pageLoader) getPages(index uint32, count int) ([]byte, error) {
	offset, sizeBytes := int(index)*pageBytes, count*pageBytes
	return l.memory.mapping[offset:][:sizeBytes], l.memory.allocator.EnsureRange(offset, sizeBytes)
}

// end refuses further frames. Unless it fails, none is being applied, and the guest may run.
func (l *pageLoader) end() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isEnded = true
	l.changed.Broadcast()
	if l.writerCount > 0 {
		return fmt.Errorf("%d frames follow the end of the migration", l.writerCount)
	}
	return nil
}

// release ends the loader, and releases the memory once no frame is being applied. It may be repeated.
func (l *pageLoader) release() {
	_ = l.end() // The loop below waits for those frames.
	l.mutex.Lock()
	for l.writerCount > 0 {
		l.changed.Wait()
	}
	l.mutex.Unlock()
	l.releaseOnce.Do(l.memory.release)
}
