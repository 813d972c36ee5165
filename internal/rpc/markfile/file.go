// Package markfile keeps a node's release marks across reboots.
package markfile

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/nodepb"
)

// saveTimeout bounds the wait for a disk. A machine whose disk fails or hangs must remain patchable.
const saveTimeout = time.Second

// File is release-marks in one directory. Only one goroutine at a time may call Put.
type File struct {
	path       string
	logger     *slog.Logger
	marks      atomic.Pointer[nodepb.ReleaseMarks]
	writeMutex sync.Mutex
}

// Open treats an unreadable file as empty, since a leader sends the marks of its permits again.
func Open(directory string, logger *slog.Logger) *File {
	f, marks := &File{path: filepath.Join(directory, "release-marks"), logger: logger}, &nodepb.ReleaseMarks{}
	contents, err := os.ReadFile(f.path)
	if err == nil {
		err = proto.Unmarshal(contents, marks)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the release marks", "path", f.path, "error", err)
		marks.Reset()
	}
	f.marks.Store(marks)
	return f
}

// GetMarks never returns nil. The result must not be modified.
func (f *File) GetMarks() *nodepb.ReleaseMarks { return f.marks.Load() }

// Put stores mark unless its holder has a later one. It waits for the disk only if mark has a permit.
func (f *File) Put(mark *nodepb.ReleaseMark) {
	f.marks.Store(f.GetMarks().WithMark(mark))
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		if err := f.save(); err != nil {
			f.logger.Warn("cannot save the release marks", "path", f.path, "error", err)
		}
	}()
	if len(mark.Permit) == 0 {
		return
	}
	select {
	case <-saved:
	case <-time.After(saveTimeout):
		f.logger.Warn("the release marks are not durable yet", "path", f.path, "timeout", saveTimeout)
	}
}

func (f *File) save() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	contents, err := proto.Marshal(f.GetMarks())
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(f.path, atomicfile.WriteBytes(contents))
}
