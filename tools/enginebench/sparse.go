package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// These are from the disk format in docs/internals/engine.md.
const (
	pageBytes                            = vdisk.BlockBytes
	superblockName                       = "superblock"
	startCommitOffset, batchCommitOffset = 32, 8
)

var zeroPage [pageBytes]byte

// sparseDirectory is an engine.FileSystem for a log whose blocks are all zeros. It leaves holes
// for those and for the commits before the checkpoint, so only the index takes space.
type sparseDirectory struct {
	*engine.Directory
	path           string
	availableBytes atomic.Int64
	// isTailDense makes commits take their space, so that replay reads them from the device.
	isTailDense atomic.Bool
	// skipsCommits leaves out commits, which a later checkpoint must replace.
	skipsCommits bool

	mutex sync.Mutex
	// lastCommits has the files with commits that replay may read.
	lastCommits map[*sparseFile]uint64
}

type sparseFile struct {
	*os.File
	directory *sparseDirectory
	sizeBytes int64
	// isEmpty is set while the file is one hole.
	isEmpty atomic.Bool
}

func (d *sparseDirectory) GetAvailableBytes() (uint64, error) {
	return uint64(max(0, d.availableBytes.Load())), nil
}

func (d *sparseDirectory) Open(name string) (engine.File, int64, error) {
	handle, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, 0, err
	}
	d.availableBytes.Add(-info.Size())
	return &sparseFile{File: handle, directory: d, sizeBytes: info.Size()}, info.Size(), nil
}

func (d *sparseDirectory) Create(name string, sizeBytes int64, _ bool) (engine.File, error) {
	handle, err := os.Create(filepath.Join(d.path, name))
	if err != nil {
		return nil, err
	}
	d.availableBytes.Add(-sizeBytes)
	return &sparseFile{File: handle, directory: d, sizeBytes: sizeBytes}, handle.Truncate(sizeBytes)
}

// Close also precedes the removal of a file.
func (f *sparseFile) Close() error {
	f.directory.availableBytes.Add(f.sizeBytes)
	return f.File.Close()
}

func (f *sparseFile) Sync() error { return nil }

func (f *sparseFile) ReadAt(data []byte, offset int64) (int, error) {
	if !f.isEmpty.Load() {
		return f.File.ReadAt(data, offset)
	}
	clear(data)
	return len(data), nil
}

func (f *sparseFile) WriteAt(data []byte, offset int64) (int, error) {
	hasCommits, err := f.prepareWrite(data, offset)
	if hasCommits && f.directory.skipsCommits {
		return len(data), err
	}
	isDense := hasCommits && f.directory.isTailDense.Load()
	for start, end := 0, 0; start < len(data) && err == nil; start = end + pageBytes {
		for end = start; end < len(data) && (isDense || !bytes.Equal(data[end:end+pageBytes], zeroPage[:])); {
			end += pageBytes
		}
		if end > start {
			f.isEmpty.Store(false)
			_, err = f.File.WriteAt(data[start:end], offset+int64(start))
		}
	}
	return len(data), err
}

// prepareWrite frees the space that a write makes obsolete.
func (f *sparseFile) prepareWrite(data []byte, offset int64) (hasCommits bool, err error) {
	d := f.directory
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if filepath.Base(f.Name()) == superblockName {
		for file, lastCommit := range d.lastCommits {
			if lastCommit < binary.LittleEndian.Uint64(data[startCommitOffset:]) {
				delete(d.lastCommits, file)
				err = errors.Join(err, file.punchHole())
			}
		}
		return false, err
	}
	// Commits start on the first page of a file, and moved pages and index pages on the second.
	hasCommits = offset == 0 || d.lastCommits[f] != 0
	if offset <= pageBytes {
		err = f.punchHole()
	}
	if hasCommits {
		d.lastCommits[f] = binary.LittleEndian.Uint64(data[batchCommitOffset:])
	}
	return hasCommits, err
}

func (f *sparseFile) punchHole() error {
	f.isEmpty.Store(true)
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, f.sizeBytes)
}
