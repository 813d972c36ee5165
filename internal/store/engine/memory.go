package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	sectorBytes = 512
	// defaultMemoryCapacityBytes is the reported size of a file system without a limit.
	defaultMemoryCapacityBytes = 1 << 44
)

// ErrInjected is the error of a MemoryFileSystem after FailAfter.
var ErrInjected = errors.New("injected I/O error")

// MemoryFileSystem is the FileSystem of tests and the simulation.
type MemoryFileSystem struct {
	mutex sync.Mutex
	// files is ordered by name.
	files         []*memoryFile
	capacityBytes int64
	isFailing     bool
	// remainingCount is the number of operations that succeed while isFailing.
	remainingCount int
	readError      error
}

// memoryPage is immutable, so that clones share it. Nil reads as zeros.
type memoryPage = *[pageBytes]byte

type memoryFile struct {
	system *MemoryFileSystem
	name   string
	// cached is what a read returns, and durable what survives a crash.
	cached, durable []memoryPage
	dirtyPages      []int
}

// NewMemoryFileSystem returns an empty file system.
func NewMemoryFileSystem() *MemoryFileSystem { return &MemoryFileSystem{} }

// Crash is a power loss. Each unsynced page is kept, lost or torn at sector
// boundaries; all are lost if random is nil. It ends the effect of FailAfter and SetReadError.
// An Engine that was open must not be used again.
func (m *MemoryFileSystem) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readError = nil
	m.isFailing = false
	// One damage rate per crash makes intact and nearly intact commits likely.
	damagePercent := 0
	if random != nil {
		damagePercent = [...]int{0, 10, 50, 100}[random.IntN(4)]
	}
	for _, file := range m.files {
		for page, cached := range file.cached {
			if cached != file.durable[page] && random != nil {
				if random.IntN(100) >= damagePercent {
					file.durable[page] = cached
				} else if random.IntN(2) == 0 {
					file.durable[page] = tearPage(file.durable[page], cached, random.Uint64())
				}
			}
			file.cached[page] = file.durable[page]
		}
		file.dirtyPages = nil
	}
}

func tearPage(previous, next memoryPage, sectorMask uint64) memoryPage {
	torn := copyPage(previous)
	for start := 0; start < pageBytes; start += sectorBytes {
		if sectorMask>>(start/sectorBytes)&1 != 0 {
			copy(torn[start:start+sectorBytes], next[start:])
		}
	}
	return torn
}

func copyPage(page memoryPage) memoryPage {
	if page == nil {
		return new([pageBytes]byte)
	}
	return new(*page)
}

// Clone returns a copy of the durable contents, for a rollback.
func (m *MemoryFileSystem) Clone() *MemoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &MemoryFileSystem{capacityBytes: m.capacityBytes}
	for _, file := range m.files {
		clone.files = append(clone.files, &memoryFile{
			system: clone, name: file.name, cached: slices.Clone(file.durable), durable: slices.Clone(file.durable),
		})
	}
	return clone
}

// SetReadError makes every read fail with err, until it is called with nil.
func (m *MemoryFileSystem) SetReadError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readError = err
}

// CorruptData flips a bit in every durable copy of the 4 KiB block data, and
// returns the number of copies.
func (m *MemoryFileSystem) CorruptData(data []byte) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copyCount := 0
	for _, file := range m.files {
		for page, durable := range file.durable {
			if durable != nil && bytes.Equal(durable[:], data) {
				file.flipBit(int64(page) * pageBytes)
				copyCount++
			}
		}
	}
	return copyCount
}

// CorruptByte flips a bit of the byte at offset of an existing file.
func (m *MemoryFileSystem) CorruptByte(name string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, _ := m.findFile(name)
	m.files[index].flipBit(offset)
}

// CorruptMetadata damages a random superblock copy, or a random header, record or
// parity page that replay would read. It flips one bit if pageCount is zero, and
// otherwise zeroes up to pageCount consecutive pages.
func (m *MemoryFileSystem) CorruptMetadata(random *rand.Rand, pageCount int) {
	pages := listMetadataPages(m.Clone())
	if len(pages) == 0 {
		return
	}
	target := pages[random.IntN(len(pages))]
	if pageCount == 0 {
		m.CorruptByte(target.name, int64(target.page)*pageBytes+random.Int64N(2*batchHeaderBytes))
	}
	m.zeroPages(target, pageCount)
}

// CorruptIndexPages zeroes the index pages of one chunk of e, which runs on m. It reports whether there are any.
func (m *MemoryFileSystem) CorruptIndexPages(e *Engine, key SegmentKey, chunkIndex uint32) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	set := e.getSegment(key).findChunk(uint64(chunkIndex)).getPageSet()
	if set == nil {
		return false
	}
	for _, stored := range set.pages {
		slot, page := e.files.splitLocation(stored.location)
		m.zeroPages(namedPage{formatFileName(slot), int(page)}, 1)
	}
	return true
}

// CorruptLatestIndexPages is CorruptIndexPages for the layer above the segment's last cut.
func (m *MemoryFileSystem) CorruptLatestIndexPages(e *Engine, key SegmentKey, chunkIndex uint32) bool {
	e.mutex.Lock()
	s := e.getSegment(key)
	layerKey := s.getLayer(len(s.layers) - 1).key
	e.mutex.Unlock()
	return m.CorruptIndexPages(e, layerKey, chunkIndex)
}

type namedPage struct {
	name string
	page int
}

// listMetadataPages stops at the first lost commit.
func listMetadataPages(system FileSystem) (pages []namedPage) {
	e := newEngine(system, Options{})
	names, _ := system.List()
	if validCopy, _ := e.loadSuperblock(names); validCopy < 0 || e.openLogFiles(names) != nil {
		return nil
	}
	pages = []namedPage{{superblockName, 0}, {superblockName, 1}}
	reader := e.newLogReader(1)
	for cursor := e.superblock.getStartCursor(); ; {
		commit, _ := e.readCommit(reader, cursor)
		if commit == nil {
			return pages
		}
		for _, b := range commit.batches {
			for index := range b.header.getPageCount() {
				if !b.header.isDataPage(index) {
					pages = append(pages, namedPage{formatFileName(b.file.slot), int(b.firstPage) + index})
				}
			}
		}
		cursor = commit.next
	}
}

func (m *MemoryFileSystem) zeroPages(first namedPage, pageCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, _ := m.findFile(first.name)
	file := m.files[index]
	for page := first.page; page < min(first.page+pageCount, len(file.durable)); page++ {
		file.cached[page], file.durable[page] = nil, nil
	}
}

func (f *memoryFile) flipBit(offset int64) {
	page := offset / pageBytes
	corrupt := copyPage(f.durable[page])
	corrupt[offset%pageBytes] ^= 1
	f.cached[page], f.durable[page] = corrupt, corrupt
}

// FailAfter lets operationCount more writes, syncs, creations and removals
// succeed, and fails the rest until Crash or until a call with a negative count.
// As on Linux, the pages of a failed Sync stay readable, but no later Sync
// writes them.
func (m *MemoryFileSystem) FailAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFailing, m.remainingCount = operationCount >= 0, operationCount
}

// SetCapacity limits the total size of the files. Zero is no limit.
func (m *MemoryFileSystem) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// GetUsedBytes returns the total size of the files.
func (m *MemoryFileSystem) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileBytes()
}

func (m *MemoryFileSystem) sumFileBytes() (usedBytes int64) {
	for _, file := range m.files {
		usedBytes += int64(len(file.cached)) * pageBytes
	}
	return usedBytes
}

func (m *MemoryFileSystem) findFile(name string) (int, bool) {
	return slices.BinarySearchFunc(m.files, name, func(file *memoryFile, name string) int {
		return strings.Compare(file.name, name)
	})
}

func (m *MemoryFileSystem) countOperation() error {
	if m.isFailing {
		if m.remainingCount == 0 {
			return ErrInjected
		}
		m.remainingCount--
	}
	return nil
}

// List implements FileSystem.
func (m *MemoryFileSystem) List() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := make([]string, len(m.files))
	for i, file := range m.files {
		names[i] = file.name
	}
	return names, nil
}

// Open implements FileSystem.
func (m *MemoryFileSystem) Open(name string) (File, int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, isFound := m.findFile(name)
	if !isFound {
		return nil, 0, fmt.Errorf("open %s: %w", name, fs.ErrNotExist)
	}
	return m.files[index], int64(len(m.files[index].cached)) * pageBytes, nil
}

// Create implements FileSystem.
func (m *MemoryFileSystem) Create(name string, sizeBytes int64, _ bool) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.countOperation(); err != nil {
		return nil, err
	}
	index, isFound := m.findFile(name)
	if isFound {
		m.files = slices.Delete(m.files, index, index+1)
	}
	if m.capacityBytes > 0 && m.sumFileBytes()+sizeBytes > m.capacityBytes {
		return nil, ErrFull
	}
	pageCount := sizeBytes / pageBytes
	pages := make([]memoryPage, 2*pageCount)
	file := &memoryFile{system: m, name: name, cached: pages[:pageCount], durable: pages[pageCount:]}
	m.files = slices.Insert(m.files, index, file)
	return file, nil
}

// Extend implements FileSystem.
func (m *MemoryFileSystem) Extend(name string, sizeBytes int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.countOperation(); err != nil {
		return err
	}
	index, isFound := m.findFile(name)
	addedBytes := sizeBytes
	if isFound {
		addedBytes -= int64(len(m.files[index].cached)) * pageBytes
	}
	if m.capacityBytes > 0 && m.sumFileBytes()+addedBytes > m.capacityBytes {
		return ErrFull
	}
	if !isFound {
		m.files = slices.Insert(m.files, index, &memoryFile{system: m, name: name})
	}
	file := m.files[index]
	added := make([]memoryPage, int(sizeBytes/pageBytes)-len(file.cached))
	file.cached, file.durable = slices.Concat(file.cached, added), slices.Concat(file.durable, added)
	return nil
}

// GetAvailableBytes implements FileSystem.
func (m *MemoryFileSystem) GetAvailableBytes() (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(max(0, cmp.Or(m.capacityBytes, defaultMemoryCapacityBytes)-m.sumFileBytes())), nil
}

// Remove implements FileSystem.
func (m *MemoryFileSystem) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.countOperation(); err != nil {
		return err
	}
	index, isFound := m.findFile(name)
	if !isFound {
		return fmt.Errorf("remove %s: %w", name, fs.ErrNotExist)
	}
	m.files = slices.Delete(m.files, index, index+1)
	return nil
}

// IsCopyOnWrite implements FileSystem.
func (m *MemoryFileSystem) IsCopyOnWrite(string) bool { return false }

// Reallocate implements FileSystem.
func (m *MemoryFileSystem) Reallocate(string) (bool, error) { return false, nil }

func (f *memoryFile) ReadAt(data []byte, offset int64) (int, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if err := f.system.readError; err != nil {
		return 0, err
	}
	for i, page := range f.cached[offset/pageBytes:][:len(data)/pageBytes] {
		if page == nil {
			clear(getPage(data, i))
		} else {
			copy(getPage(data, i), page[:])
		}
	}
	return len(data), nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if err := f.system.countOperation(); err != nil {
		return 0, err
	}
	data = slices.Clone(data)
	if addedCount := (int(offset)+len(data))/pageBytes - len(f.cached); addedCount > 0 {
		added := make([]memoryPage, addedCount)
		f.cached, f.durable = slices.Concat(f.cached, added), slices.Concat(f.durable, added)
	}
	for i := range len(data) / pageBytes {
		page := int(offset/pageBytes) + i
		f.cached[page] = memoryPage(getPage(data, i))
		f.dirtyPages = append(f.dirtyPages, page)
	}
	return len(data), nil
}

func (f *memoryFile) Sync() error {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	dirtyPages := f.dirtyPages
	f.dirtyPages = dirtyPages[:0]
	if err := f.system.countOperation(); err != nil {
		return err
	}
	for _, page := range dirtyPages {
		f.durable[page] = f.cached[page]
	}
	return nil
}

func (f *memoryFile) Close() error { return nil }
