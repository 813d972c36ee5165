package qemu

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// memoryLinkPrefix starts the link in /proc of the memfd that has the guest's memory.
	memoryLinkPrefix = "/memfd:" + memoryFileName
	// comparisonBatchCount is the number of pages that one goroutine compares.
	comparisonBatchCount = 256
	// maxReadPageCount bounds one read of consecutive pages.
	maxReadPageCount = 16
)

// ramBlock is one of QEMU's RAM blocks whose pages can change without QEMU sending them again.
type ramBlock struct {
	name string
	// file has the block's current contents.
	file      *os.File
	sizeBytes uint64
	// tailOffset is the first page that needs a comparison even if it is sent only once.
	tailOffset uint64
	seed       maphash.Seed

	mutex sync.Mutex
	// sentBytes is the end of the highest page that was sent. The first round ascends.
	sentBytes uint64
	// sentHashes has, by offset, what was last sent of each page that needs a comparison.
	sentHashes map[uint64]uint64
}

// newRAMBlock takes ownership of file. Only the last tailBytes need a comparison after one transfer.
func newRAMBlock(name string, file *os.File, tailBytes uint64) (*ramBlock, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	sizeBytes := uint64(info.Size())
	return &ramBlock{
		name: name, file: file, sizeBytes: sizeBytes, tailOffset: sizeBytes - min(sizeBytes, tailBytes),
		seed: maphash.MakeSeed(), sentHashes: map[uint64]uint64{},
	}, nil
}

func (b *ramBlock) recordPage(offset uint64, data []byte) error {
	if offset >= b.sizeBytes {
		return fmt.Errorf("QEMU has sent offset %#x of the RAM block %s, which has %d bytes", offset, b.name, b.sizeBytes)
	}
	b.mutex.Lock()
	needsComparison := offset < b.sentBytes || offset >= b.tailOffset
	b.sentBytes = max(b.sentBytes, offset+pageBytes)
	b.mutex.Unlock()
	if needsComparison {
		hash := maphash.Bytes(b.seed, data) // Several channels hash at once.
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.sentHashes[offset] = hash
	}
	return nil
}

// checkComplete fails if QEMU's block has another name or size than b.
func (b *ramBlock) checkComplete() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.sentBytes != b.sizeBytes {
		return fmt.Errorf("QEMU has sent %d bytes of the RAM block %s, expected %d", b.sentBytes, b.name, b.sizeBytes)
	}
	return nil
}

// listChangedPages returns the offsets of the pages that differ from what was sent, and
// forgets the others. The guest must be stopped for good.
func (b *ramBlock) listChangedPages(ctx context.Context) ([]uint64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batches := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(b.sentHashes)), comparisonBatchCount))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for index, batch := range batches {
		workers.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				batches[index], err = b.comparePages(batch)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	changedOffsets, changedHashes := slices.Concat(batches...), map[uint64]uint64{}
	for _, offset := range changedOffsets {
		changedHashes[offset] = b.sentHashes[offset]
	}
	b.sentHashes = changedHashes
	return changedOffsets, nil
}

// comparePages takes ascending offsets.
func (b *ramBlock) comparePages(offsets []uint64) (changedOffsets []uint64, err error) {
	buffer := make([]byte, maxReadPageCount*pageBytes)
	for len(offsets) > 0 {
		count := 1
		for count < min(len(offsets), maxReadPageCount) && offsets[count] == offsets[count-1]+pageBytes {
			count++
		}
		if err := b.readPages(buffer[:count*pageBytes], offsets[0]); err != nil {
			return nil, err
		}
		for index, offset := range offsets[:count] {
			if maphash.Bytes(b.seed, buffer[index*pageBytes:][:pageBytes]) != b.sentHashes[offset] {
				changedOffsets = append(changedOffsets, offset)
			}
		}
		offsets = offsets[count:]
	}
	return changedOffsets, nil
}

func (b *ramBlock) readPages(buffer []byte, offset uint64) error {
	if _, err := b.file.ReadAt(buffer, int64(offset)); err != nil {
		return fmt.Errorf("read offset %#x of the RAM block %s: %w", offset, b.name, err)
	}
	return nil
}

func openGuestMemory(directory string) (*os.File, error) {
	_, path, err := findGuestMemory(directory)
	if err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
}

// findGuestMemory returns the QEMU in directory, which may be a descendant of a wrapper, and the path of its RAM in /proc.
func findGuestMemory(directory string) (pid int, path string, err error) {
	text, err := os.ReadFile(filepath.Join(directory, pidFileName))
	if err != nil {
		return 0, "", err
	}
	for pids := strings.Fields(string(text)); len(pids) > 0; pids = pids[1:] {
		pid, err := strconv.Atoi(pids[0])
		if err != nil {
			return 0, "", fmt.Errorf("%s: %w", pidFileName, err)
		}
		// The patterns are valid. A process or a descriptor that has ended since has no match.
		descriptorPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, path := range descriptorPaths {
			if target, _ := os.Readlink(path); strings.HasPrefix(target, memoryLinkPrefix) {
				return pid, path, nil
			}
		}
		childrenPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
		for _, path := range childrenPaths {
			children, _ := os.ReadFile(path)
			pids = append(pids, strings.Fields(string(children))...)
		}
	}
	return 0, "", fmt.Errorf("/proc shows no descriptor of the guest's memory in process %s or its descendants", strings.TrimSpace(string(text)))
}
