package storehooks

import (
	"slices"
	"sync"

	"drainless/internal/store/engine"
)

// NewVolatileFileSystem returns a FileSystem that keeps writes in process memory
// until Sync, so that killing the process acts as a power loss.
func NewVolatileFileSystem(base engine.FileSystem) engine.FileSystem { return volatileFileSystem{base} }

type volatileFileSystem struct{ engine.FileSystem }

func (v volatileFileSystem) Open(name string) (engine.File, int64, error) {
	file, sizeBytes, err := v.FileSystem.Open(name)
	if err != nil {
		return nil, 0, err
	}
	return &volatileFile{File: file}, sizeBytes, nil
}

func (v volatileFileSystem) Create(name string, sizeBytes int64, isZeroFilled bool) (engine.File, error) {
	file, err := v.FileSystem.Create(name, sizeBytes, isZeroFilled)
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file}, nil
}

type volatileWrite struct {
	offset int64
	data   []byte
}

type volatileFile struct {
	engine.File
	mutex  sync.RWMutex
	writes []volatileWrite
}

// Unwrap implements engine.FileWrapper.
func (f *volatileFile) Unwrap() engine.File { return f.File }

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writes = append(f.writes, volatileWrite{offset, slices.Clone(data)})
	return len(data), nil
}

func (f *volatileFile) ReadAt(data []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	byteCount, err := f.File.ReadAt(data, offset)
	for _, write := range f.writes {
		start := max(offset, write.offset)
		if start < min(offset+int64(len(data)), write.offset+int64(len(write.data))) {
			copy(data[start-offset:], write.data[start-write.offset:])
		}
	}
	return byteCount, err
}

func (f *volatileFile) Sync() error {
	if err := f.flushWrites(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *volatileFile) flushWrites() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, write := range f.writes {
		if _, err := f.File.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	f.writes = nil
	return nil
}
