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
	if len(data) <= maxRawBytes {
		if count, _ := rawsocket.ReadAt(f.descriptor, data, offset); count == len(data) {
			return count, nil
		}
	}
	return f.File.ReadAt(data, offset)
}

func (f tmpfsFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) <= maxRawBytes {
		if count, _ := rawsocket.WriteAt(f.descriptor, data, offset); count == len(data) {
			return count, nil
		}
	}
	return f.File.WriteAt(data, offset)
}

// Sync does nothing, as fdatasync does on tmpfs.
func (tmpfsFile) Sync() error { return nil }
