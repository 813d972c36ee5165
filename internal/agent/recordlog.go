package agent

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
)

// A record log is a sequence of entries, of which the last complete one counts.
// An entry is a little-endian 32-bit length, a CRC32C and a handoff.Record.
const (
	entryHeaderBytes = 8
	// maxRecordLogBytes is the size at which a log is replaced by its last entry.
	maxRecordLogBytes = 64 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// recordLog saves the record of one VM. Three saves are inside each pause, so
// while the VM has a copy here a save is one append to an open file.
type recordLog struct {
	path      string
	file      *os.File
	sizeBytes int
}

func (l *recordLog) save(record *handoff.Record) error {
	entry, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, entryHeaderBytes, 256), record)
	if err != nil {
		return err
	}
	payload := entry[entryHeaderBytes:]
	binary.LittleEndian.PutUint32(entry, uint32(len(payload)))
	binary.LittleEndian.PutUint32(entry[4:], crc32.Checksum(payload, checksumTable))
	if l.file != nil && l.sizeBytes < maxRecordLogBytes {
		l.sizeBytes += len(entry)
		return appendRaw(l.file, entry)
	}
	// Replacing the file also drops an entry that a crash left incomplete.
	if err := errors.Join(l.close(), replaceFile(l.path, entry)); err != nil {
		return err
	}
	l.sizeBytes = len(entry)
	l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

// appendRaw writes without waking the runtime's monitor thread, which costs more
// than the write. A write to tmpfs does not block.
func appendRaw(file *os.File, entry []byte) error {
	writtenBytes, _, errno := unix.RawSyscall(unix.SYS_WRITE, file.Fd(), uintptr(unsafe.Pointer(&entry[0])), uintptr(len(entry)))
	if errno != 0 {
		return os.NewSyscallError("write", errno)
	} else if int(writtenBytes) != len(entry) {
		return io.ErrShortWrite
	}
	return nil
}

// close releases the descriptor until the next save.
func (l *recordLog) close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// parseRecordLog returns the last record whose append was complete.
func parseRecordLog(contents []byte) (*handoff.Record, error) {
	var last []byte
	for len(contents) >= entryHeaderBytes {
		length, checksum := binary.LittleEndian.Uint32(contents), binary.LittleEndian.Uint32(contents[4:])
		if contents = contents[entryHeaderBytes:]; uint64(length) > uint64(len(contents)) {
			break
		}
		last, contents = contents[:length], contents[length:]
		// A crash only truncates. After any other damage the previous record could
		// be one that the host has since acted against.
		if crc32.Checksum(last, checksumTable) != checksum {
			return nil, errors.New("VM record has a wrong checksum")
		}
	}
	return handoff.DecodeRecord(last)
}
