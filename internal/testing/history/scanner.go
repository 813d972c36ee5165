package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"time"
)

// ErrEmpty reports a file whose writer was killed before it wrote the header.
var ErrEmpty = errors.New("history file has no header")

// The read buffer starts small, because many files are opened for their first
// records only.
const (
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10
)

// scanner splits a file into verified records.
type scanner struct {
	source io.ReaderAt
	buffer []byte
	// unread is the part of buffer that starts at file offset offset.
	unread       []byte
	offset       int64
	recordOffset int64
	checksum     uint32
}

// openScanner checks the preamble and returns the payload of the header.
func openScanner(source io.ReaderAt, headerKind Kind) (*scanner, decoder, error) {
	input := &scanner{source: source}
	err := input.fill(preambleBytes)
	switch {
	case err != nil && !errors.Is(err, io.ErrUnexpectedEOF):
		return nil, decoder{}, err
	case len(input.unread) == 0:
		return nil, decoder{}, ErrEmpty
	case err != nil || !bytes.HasPrefix(input.unread, []byte(fileMagic)):
		return nil, decoder{}, errors.New("not a history file")
	case input.unread[len(fileMagic)] != FormatVersion:
		return nil, decoder{}, fmt.Errorf("history format version is %d, expected %d", input.unread[len(fileMagic)], FormatVersion)
	case len(input.unread) == preambleBytes:
		return nil, decoder{}, ErrEmpty
	}
	input.consume(preambleBytes)
	kind, payload, err := input.readRecord()
	if errors.Is(err, io.EOF) {
		err = ErrEmpty
	} else if err == nil && kind != headerKind {
		err = input.newError("header has kind %d, expected %d", kind, headerKind)
	}
	return input, payload, err
}

func (s *scanner) newError(format string, arguments ...any) error {
	return fmt.Errorf("record at byte %d: %s", s.recordOffset, fmt.Sprintf(format, arguments...))
}

func (s *scanner) consume(byteCount int) {
	s.unread = s.unread[byteCount:]
	s.offset += int64(byteCount)
}

// fill makes byteCount bytes available, or returns io.ErrUnexpectedEOF.
func (s *scanner) fill(byteCount int) error {
	if len(s.unread) >= byteCount {
		return nil
	}
	if len(s.buffer) < maxReadBytes {
		s.buffer = make([]byte, max(minReadBytes, 4*len(s.buffer), byteCount))
	}
	readBytes, err := s.source.ReadAt(s.buffer, s.offset)
	s.unread = s.buffer[:readBytes]
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if readBytes < byteCount {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// readRecord returns the next record, or io.EOF after the last complete one.
// The payload is valid until the next call.
func (s *scanner) readRecord() (Kind, decoder, error) {
	s.recordOffset = s.offset
	err := s.fill(recordOverheadBytes)
	if err != nil {
		return 0, decoder{}, s.newError("file is truncated or unreadable: %v", err)
	}
	kind := Kind(s.unread[0])
	checksumIndex := recordHeaderBytes + int(binary.LittleEndian.Uint16(s.unread[1:]))
	if err = s.fill(checksumIndex + 4); err != nil {
		return 0, decoder{}, s.newError("file is truncated or unreadable: %v", err)
	}
	record := s.unread[:checksumIndex+4]
	s.consume(len(record))
	if kind == 0 {
		if err = s.verifyTail(); s.hasRecordChanged([]byte{0}) {
			err = io.EOF
		}
		return 0, decoder{}, err
	}
	s.checksum = crc32.Update(s.checksum, castagnoliTable, record[:checksumIndex])
	if s.checksum != binary.LittleEndian.Uint32(record[checksumIndex:]) {
		if s.hasRecordChanged(record) {
			return 0, decoder{}, io.EOF
		}
		return 0, decoder{}, s.newError("checksum mismatch")
	}
	switch kind {
	case kindEnd:
		return 0, decoder{}, s.verifyTail()
	case kindFailure:
		return 0, decoder{}, s.newError("the writer failed, possibly on a full disk, and dropped all later records")
	}
	return kind, decoder{data: record[recordHeaderBytes:checksumIndex]}, nil
}

// hasRecordChanged reports whether the current record no longer starts with
// seen. Its writer is then still running, and the file ends here for now.
func (s *scanner) hasRecordChanged(seen []byte) bool {
	current := make([]byte, len(seen))
	_, err := s.source.ReadAt(current, s.recordOffset)
	return err == nil && !bytes.Equal(current, seen)
}

// verifyTail returns io.EOF if only zeros follow the end or the torn record.
func (s *scanner) verifyTail() error {
	for {
		if err := s.fill(1); errors.Is(err, io.ErrUnexpectedEOF) {
			return io.EOF
		} else if err != nil {
			return err
		}
		if slices.ContainsFunc(s.unread, func(value byte) bool { return value != 0 }) {
			return s.newError("data follows the last record")
		}
		s.consume(len(s.unread))
	}
}

// decoder reads the fields of a payload. A malformed field reads as zero and
// makes isValid return false.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) isValid() bool { return !d.hasFailed && len(d.data) == 0 }

func (d *decoder) readUint64() uint64 {
	value, byteCount := binary.Uvarint(d.data)
	if byteCount <= 0 {
		d.hasFailed = true
		return 0
	}
	d.data = d.data[byteCount:]
	return value
}

func (d *decoder) readInt64() int64 {
	value := d.readUint64()
	return int64(value>>1) ^ -int64(value&1)
}

// readBounded reads a value that must be at most limit.
func (d *decoder) readBounded(limit uint64) uint64 {
	value := d.readUint64()
	if value > limit {
		d.hasFailed = true
		return 0
	}
	return value
}

func (d *decoder) readUint32() uint32 { return uint32(d.readBounded(math.MaxUint32)) }

func (d *decoder) readUint16() uint16 { return uint16(d.readBounded(math.MaxUint16)) }

func (d *decoder) readBool() bool { return d.readBounded(1) == 1 }

func (d *decoder) readEpoch() uint64 { return uint64(d.readUint32())<<32 | uint64(d.readUint32()) }

func (d *decoder) readBytes(byteCount int) []byte {
	if byteCount > len(d.data) {
		d.hasFailed = true
		return make([]byte, byteCount)
	}
	field := d.data[:byteCount]
	d.data = d.data[byteCount:]
	return field
}

func (d *decoder) readFixed64() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readName() string { return string(d.readBytes(int(d.readBounded(MaxNameBytes)))) }

func (d *decoder) readClock() Clock {
	return Clock{Domain: d.readFixed64(), WallOffset: time.Duration(d.readInt64())}
}
