package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
	"drainless/internal/platform/mappedfile"
	"drainless/internal/platform/testhook"
)

// A record log is a sequence of entries, of which the last complete one counts.
// An entry is a little-endian 32-bit length, a CRC32C and a handoff.Record. The
// sequence ends at the end marker.
const (
	entryHeaderBytes = 8
	// endMarkerOffset is the highest byte of a length, and endMarker the value that ends the sequence.
	endMarkerOffset = 3
	endMarker       = 0xff
	// The size of a log is a power of two from idleLogBytes on, so it rarely has to grow.
	idleLogBytes = 4096
	// maxTornEntryBytes separates a damaged length from that of an append that a crash has cut off.
	maxTornEntryBytes = idleLogBytes
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// recordLog saves the record of one VM. Once it is reserved, a save needs no new
// space or descriptor: it appends to a mapped file, or starts over in a spare file
// and exchanges the two. Three saves are inside each pause.
type recordLog struct {
	path string
	// record is the latest one that was saved, or nil.
	record *handoff.Record
	// current and spare have equal sizes, and are nil while the record is idle.
	current, spare mappedfile.Mapping
	usedBytes      int
	// idleTime is when the record last became idle in this process.
	idleTime time.Time
	// isRebuilding is true while restore replaces a damaged record.
	isRebuilding bool
}

func (l *recordLog) exists() bool { return l.record != nil }

func (l *recordLog) isIdle() bool { return l.exists() && l.record.IsIdle() }

func (l *recordLog) getSparePath() string { return l.path + temporarySuffix }

// restore takes over the space that an earlier agent has reserved for record.
func (l *recordLog) restore(record *handoff.Record) error {
	if _, err := os.Lstat(l.path); err != nil {
		l.record, l.isRebuilding = nil, true
		defer func() { l.isRebuilding = false }()
		return l.reserve(record, handoff.RecordSpareBytes) // It is rebuilt, and the damaged file has another name.
	}
	if l.record = record; record.IsIdle() {
		return nil
	}
	err := l.reserve(record, handoff.RecordSpareBytes)
	if spare, statErr := os.Stat(l.getSparePath()); err != nil && statErr == nil && spare.Size() > idleLogBytes {
		return l.resize(record, int(spare.Size()))
	}
	return err
}

// reserve saves record, with space for it to grow by spareBytes.
func (l *recordLog) reserve(record *handoff.Record, spareBytes int) error {
	if sizeBytes := getLogBytes(record, spareBytes); l.current == nil || sizeBytes > len(l.current) {
		return l.resize(record, sizeBytes)
	}
	return nil
}

func getLogBytes(record *handoff.Record, spareBytes int) int {
	return max(idleLogBytes, 1<<bits.Len(uint(2*entryHeaderBytes+proto.Size(record)+spareBytes)))
}

// resize saves record and maps sizeBytes of both files. After an error the earlier reservation still holds.
func (l *recordLog) resize(record *handoff.Record, sizeBytes int) error {
	entry, err := encodeEntry(record)
	if err != nil {
		return err
	}
	// Only the spare file may grow, because zeros after the last entry would read as entries.
	first, err := mappedfile.Map(l.getSparePath(), sizeBytes)
	if err != nil {
		return err
	}
	writeEntry(first, entry)
	if err := l.exchangeFiles(); err != nil {
		return errors.Join(err, first.Close())
	}
	if l.isRebuilding {
		// A rebuilt record supersedes the mark of its damage, whose inode may be the only one left
		// for the spare file. The mark itself is not reused, because it may be no usable file.
		_ = os.Remove(l.path + damagedSuffix) // The mark then keeps the VM refused.
	}
	l.record, l.usedBytes = record, len(entry)
	second, err := mappedfile.Map(l.getSparePath(), sizeBytes)
	if err != nil {
		return errors.Join(err, first.Close())
	}
	err = l.close()
	l.current, l.spare = first, second
	return err
}

// exchangeFiles makes the spare file the current one.
func (l *recordLog) exchangeFiles() error {
	var flags uint
	if l.exists() {
		flags = unix.RENAME_EXCHANGE
	}
	if err := unix.Renameat2(unix.AT_FDCWD, l.getSparePath(), unix.AT_FDCWD, l.path, flags); err != nil {
		return fmt.Errorf("replace %s: %w", l.path, err)
	}
	l.current, l.spare = l.spare, l.current
	return nil
}

func (l *recordLog) save(record *handoff.Record) error {
	entry, err := encodeEntry(record)
	if err != nil {
		return err
	}
	neededBytes := len(entry) + entryHeaderBytes
	if l.current == nil || neededBytes > len(l.current) {
		return l.reserve(record, 0)
	}
	if l.record = record; l.usedBytes+neededBytes > len(l.current) {
		writeEntry(l.spare, entry)
		l.usedBytes = len(entry)
		return l.exchangeFiles()
	}
	writeEntry(l.current[l.usedBytes:], entry)
	l.usedBytes += len(entry)
	return nil
}

func encodeEntry(record *handoff.Record) ([]byte, error) {
	entry, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, entryHeaderBytes, 256), record)
	if err != nil {
		return nil, err
	}
	payload := entry[entryHeaderBytes:]
	binary.LittleEndian.PutUint32(entry, uint32(len(payload)))
	binary.LittleEndian.PutUint32(entry[4:], crc32.Checksum(payload, checksumTable))
	return entry, nil
}

// writeEntry replaces the end marker at the start of log with entry and a new marker.
// The old marker's byte is stored last, so a crash leaves the entry complete or absent.
func writeEntry(log, entry []byte) {
	log[len(entry)+endMarkerOffset] = endMarker
	copy(log, entry[:endMarkerOffset])
	copy(log[endMarkerOffset+1:], entry[endMarkerOffset+1:])
	testhook.ReachCrashPoint("record.written")
	log[endMarkerOffset] = entry[endMarkerOffset]
}

// releaseIfIdle frees the mappings and most of the space of an idle record. What
// remains is enough to raise its grant floor in a full runtime directory.
func (l *recordLog) releaseIfIdle() error {
	if l.current == nil || !l.record.IsIdle() {
		return nil
	}
	l.idleTime = time.Now()
	l.usedBytes = len(l.current) // The save then moves the record to the start of a file.
	if err := l.save(l.record); err != nil {
		return err
	}
	sizeBytes := int64(getLogBytes(l.record, 0))
	return errors.Join(os.Truncate(l.path, sizeBytes), os.Truncate(l.getSparePath(), sizeBytes), l.close())
}

func (l *recordLog) close() error {
	current, spare := l.current, l.spare
	if l.current, l.spare = nil, nil; current == nil {
		return nil
	}
	return errors.Join(current.Close(), spare.Close())
}

// parseRecordLog returns the last record whose append was complete. Without hasEndMarker, a
// file that is cut off counts as one whose last append a crash has interrupted.
func parseRecordLog(contents []byte, hasEndMarker bool) (*handoff.Record, error) {
	var last []byte
	for len(contents) <= endMarkerOffset || contents[endMarkerOffset] != endMarker {
		var length, checksum uint32
		if len(contents) >= entryHeaderBytes {
			length, checksum = binary.LittleEndian.Uint32(contents), binary.LittleEndian.Uint32(contents[4:])
		}
		if uint64(length)+entryHeaderBytes > uint64(len(contents)) {
			if hasEndMarker || length > maxTornEntryBytes {
				return nil, fmt.Errorf("VM record has %d bytes left for an entry of %d bytes, and no end marker", len(contents), length)
			}
			break
		}
		contents = contents[entryHeaderBytes:]
		last, contents = contents[:length], contents[length:]
		// After damage, the previous record could be one that the host has since acted against.
		if crc32.Checksum(last, checksumTable) != checksum {
			return nil, errors.New("VM record has a wrong checksum")
		}
	}
	return handoff.DecodeRecord(last)
}
