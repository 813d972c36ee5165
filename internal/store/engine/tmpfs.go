package engine

import "drainless/internal/rawsocket"

// maxRawBytes bounds a raw system call, which the Go scheduler cannot preempt.
const maxRawBytes = 256 << 10

// tmpfsFile is a file whose I/O is a memory copy. It makes raw system calls,
// because an ordinary one wakes the runtime's monitor thread. A call that fails
// or is short is repeated in the ordinary way, which reports the error.
type tmpfsFile struct{ *directoryFile }

func (d *Directory) wrapFile(file *directoryFile) File {
	if d.isMemory {
		return tmpfsFile{file}
	}
	return file
}

func (f tmpfsFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.transferRaw(rawsocket.ReadAt, (*directoryFile).ReadAt, data, offset)
}

func (f tmpfsFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.transferRaw(rawsocket.WriteAt, (*directoryFile).WriteAt, data, offset)
}

func (f tmpfsFile) transferRaw(raw func(int, []byte, int64) (int, error), ordinary func(*directoryFile, []byte, int64) (int, error), data []byte, offset int64) (int, error) {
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
func (f tmpfsFile) Sync() error {
	f.isDirty.Store(false)
	return nil
}
