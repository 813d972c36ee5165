package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"
)

// A file is the magic string, the format version and records. A record is its
// kind, the payload length, the payload, and a CRC-32C of those three that is
// seeded with the previous record's. The kind is stored last and is never
// zero, so it is the record's commit point.
const (
	fileMagic = "DLHIST\n"
	// FormatVersion is the version of the history files.
	FormatVersion = 1
	preambleBytes = len(fileMagic) + 1
	fileExtension = ".history"

	recordHeaderBytes   = 3
	recordOverheadBytes = recordHeaderBytes + 4
	maxPayloadBytes     = 1<<16 - 1

	minWindowBytes = 64 << 10
	maxWindowBytes = 4 << 20
)

// appender appends records to a file through a moving shared mapping.
type appender struct {
	file *os.File
	// window maps the file from windowOffset to its end. It always has space at
	// position for a record without a payload, so that a failure is recorded.
	window       []byte
	windowOffset int64
	position     int
	checksum     uint32
	// record is the scratch buffer for the record that is being encoded.
	record []byte
	err    error
}

var errClosed = errors.New("history file is closed")

// createAppender creates a file in directory whose name starts with prefix.
func createAppender(directory, prefix string) (*appender, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	file, err := os.CreateTemp(directory, prefix+"-*"+fileExtension)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	output := &appender{file: file, position: preambleBytes, record: make([]byte, 0, 256)}
	if _, err = file.Write(append([]byte(fileMagic), FormatVersion)); err == nil {
		err = output.moveWindow(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return output, nil
}

// moveWindow maps at least requiredBytes after the current position. It
// allocates the space first, because a full disk would otherwise raise SIGBUS.
func (a *appender) moveWindow(requiredBytes int) error {
	pageBytes := int64(os.Getpagesize())
	endOffset := a.windowOffset + int64(a.position)
	windowOffset := endOffset - endOffset%pageBytes
	windowBytes := min(max(endOffset/8, minWindowBytes), maxWindowBytes) + int64(requiredBytes)
	windowBytes += pageBytes - windowBytes%pageBytes
	descriptor := int(a.file.Fd())
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		err = syscall.Fallocate(descriptor, 0, windowOffset, windowBytes)
	}
	if err != nil {
		return fmt.Errorf("allocate %d bytes in %s: %w", windowBytes, a.file.Name(), err)
	}
	window, err := syscall.Mmap(descriptor, windowOffset, int(windowBytes), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", a.file.Name(), err)
	}
	previous := a.window
	a.window, a.windowOffset, a.position = window, windowOffset, int(endOffset-windowOffset)
	if previous == nil {
		return nil
	}
	return syscall.Munmap(previous)
}

// beginRecord returns the buffer to which the caller appends the payload.
func (a *appender) beginRecord(kind Kind) []byte {
	return append(a.record[:0], byte(kind), 0, 0)
}

// commitRecord appends a record that beginRecord started.
func (a *appender) commitRecord(record []byte) {
	if a.err != nil {
		return
	}
	a.record = record
	payloadBytes := len(record) - recordHeaderBytes
	if payloadBytes > maxPayloadBytes {
		a.err = fmt.Errorf("history record has %d bytes, the limit is %d", payloadBytes, maxPayloadBytes)
	} else if requiredBytes := payloadBytes + 2*recordOverheadBytes; requiredBytes > len(a.window)-a.position {
		a.err = a.moveWindow(requiredBytes)
	}
	if a.err != nil {
		record = a.beginRecord(kindFailure)
	}
	a.storeRecord(record)
}

func (a *appender) storeRecord(record []byte) {
	payloadBytes := uint16(len(record) - recordHeaderBytes)
	binary.LittleEndian.PutUint16(record[1:], payloadBytes)
	a.checksum = crc32.Update(a.checksum, castagnoliTable, record)
	destination := a.window[a.position:]
	// The length goes first, so that a reader knows the extent of a torn record.
	binary.LittleEndian.PutUint16(destination[1:], payloadBytes)
	copy(destination[recordHeaderBytes:], record[recordHeaderBytes:])
	binary.LittleEndian.PutUint32(destination[len(record):], a.checksum)
	destination[0] = record[0]
	a.position += int(payloadBytes) + recordOverheadBytes
}

// close ends the file, releases its unused space and returns the first error.
func (a *appender) close() error {
	if a.window == nil {
		return nil
	}
	if a.err == nil {
		a.storeRecord(a.beginRecord(kindEnd))
	}
	err := errors.Join(a.err, syscall.Munmap(a.window), a.file.Truncate(a.windowOffset+int64(a.position)), a.file.Close())
	a.window, a.err = nil, errClosed
	return err
}

func appendString(record []byte, text string) []byte {
	return append(binary.AppendUvarint(record, uint64(len(text))), text...)
}

func appendUvarints(record []byte, values ...uint64) []byte {
	for _, value := range values {
		record = binary.AppendUvarint(record, value)
	}
	return record
}

func appendBool(record []byte, value bool) []byte {
	if value {
		return append(record, 1)
	}
	return append(record, 0)
}
