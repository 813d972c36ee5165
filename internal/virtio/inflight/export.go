package inflight

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"drainless/internal/platform/testhook"
)

// An exported log is a sequence of unsigned varints, then their CRC-32C:
//
//	magic, version, queue count, queue size or that of a larger ring, flags
//	for each queue, unless there is a flag:
//	  ring size; nothing else if it is 0
//	  descriptor address, used index
//	  length of the open batch, then its heads
//	  number of marked requests, then the head and counter of each
const (
	checksumBytes = 4
	// maxCounter leaves room for the counters that follow an import.
	maxCounter = math.MaxInt64
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func appendVarints(bytes []byte, values ...uint64) []byte {
	for _, value := range values {
		bytes = binary.AppendUvarint(bytes, value)
	}
	return bytes
}

// Export serializes the log. It needs no guest memory: an open batch is
// exported as it is, and the importer's Inspect resolves it.
func (l *Log) Export() []byte {
	const typicalQueueBytes, typicalEntryBytes = 24, 6
	flags := l.header.flags.Load() & (flagAbandoned | flagImporting)
	bytes := make([]byte, 0, (1+len(l.queues))*typicalQueueBytes+l.CountMarked()*typicalEntryBytes)
	queueSize := l.queueSize
	for index := range l.queues {
		queueSize = max(queueSize, int(l.queues[index].getSize()))
	}
	bytes = appendVarints(bytes, logMagic, FormatVersion, uint64(len(l.queues)), uint64(queueSize), uint64(flags))
	if flags == 0 {
		for index := range l.queues {
			bytes = l.queues[index].appendExport(bytes)
		}
	}
	return binary.LittleEndian.AppendUint32(bytes, crc32.Checksum(bytes, castagnoliTable))
}

func (q *Queue) appendExport(bytes []byte) []byte {
	if !q.IsInitialized() {
		return appendVarints(bytes, 0)
	}
	batch := q.getOpenBatch()
	bytes = appendVarints(bytes, uint64(q.getSize()), q.trailer.descriptorAddress, uint64(q.getUsedIndex()), uint64(len(batch)))
	for _, head := range slices.Backward(batch) {
		bytes = appendVarints(bytes, uint64(head))
	}
	bytes = appendVarints(bytes, uint64(q.CountMarked()))
	for head, counter := range q.IterateMarked() {
		bytes = binary.AppendUvarint(binary.AppendUvarint(bytes, uint64(head)), counter)
	}
	return bytes
}

// Import replaces the log with an exported one. Invalid input changes nothing.
// After a crash in the middle, CheckComplete fails until the next Import.
func (l *Log) Import(exported []byte) error {
	if len(exported) < checksumBytes {
		return fmt.Errorf("the exported in-flight log has only %d bytes", len(exported))
	}
	body := exported[:len(exported)-checksumBytes]
	if actual, expected := crc32.Checksum(body, castagnoliTable), binary.LittleEndian.Uint32(exported[len(body):]); actual != expected {
		return fmt.Errorf("the exported in-flight log has checksum %#x, expected %#x", actual, expected)
	}
	decoder := &exportDecoder{unread: body}
	isAbandoned, err := l.decodeHeader(decoder)
	if err != nil {
		return err
	}
	queues := make([]exportedQueue, len(l.queues))
	if !isAbandoned {
		for index := range queues {
			queues[index] = decoder.readQueue(l.maxRingSize)
		}
	}
	if decoder.err != nil {
		return decoder.err
	}
	if len(decoder.unread) > 0 {
		return fmt.Errorf("the exported in-flight log has %d trailing bytes", len(decoder.unread))
	}
	l.storeQueues(queues, isAbandoned)
	return nil
}

func (l *Log) decodeHeader(decoder *exportDecoder) (isAbandoned bool, err error) {
	magic, version := decoder.readValue("magic", math.MaxUint32), decoder.readValue("version", math.MaxUint32)
	if err := checkFormat(uint32(magic), uint32(version)); err != nil {
		return false, err
	}
	queueCount, queueSize := decoder.readValue("queue count", MaxQueueCount), decoder.readValue("queue size", MaxQueueSize)
	flags := decoder.readValue("flags", flagAbandoned|flagImporting)
	if flags == flagImporting {
		return false, ErrIncompleteImport
	}
	return flags != 0, errors.Join(decoder.err, l.checkGeometry(queueCount, queueSize, l.maxRingSize))
}

func (l *Log) storeQueues(queues []exportedQueue, isAbandoned bool) {
	flags := l.header.flags.Load() & (flagShared | flagStartPending)
	l.header.flags.Store(flags | flagImporting)
	for index, exported := range queues {
		testhook.ReachCrashPoint("inflight.import")
		queue := &l.queues[index]
		if exported.ring.Size == 0 {
			queue.invalidate()
			continue
		}
		queue.Initialize(exported.ring, exported.usedIndex)
		for _, marked := range exported.marked {
			queue.Mark(marked.head, marked.counter)
		}
		queue.BeginBatch(exported.batch)
	}
	if isAbandoned {
		flags |= flagAbandoned
	}
	l.header.flags.Store(flags)
}

type exportedEntry struct {
	head    uint16
	counter uint64
}

type exportedQueue struct {
	ring      Ring
	usedIndex uint16
	batch     []uint16
	marked    []exportedEntry
}

// exportDecoder keeps its first error and returns zeroes after it.
type exportDecoder struct {
	unread []byte
	err    error
}

func (d *exportDecoder) readValue(name string, maxValue uint64) uint64 {
	value, length := binary.Uvarint(d.unread)
	switch {
	case d.err != nil:
	case length <= 0:
		d.err = fmt.Errorf("the exported in-flight log has no valid %s", name)
	case value > maxValue:
		d.err = fmt.Errorf("%s %d in the exported in-flight log exceeds %d", name, value, maxValue)
	default:
		d.unread = d.unread[length:]
		return value
	}
	return 0
}

func (d *exportDecoder) readQueue(maxSize int) exportedQueue {
	size := d.readValue("ring size", uint64(maxSize))
	if size == 0 {
		return exportedQueue{}
	}
	queue := exportedQueue{ring: Ring{Size: uint16(size), DescriptorAddress: d.readValue("descriptor address", math.MaxUint64)}}
	queue.usedIndex = uint16(d.readValue("used index", math.MaxUint16))
	queue.batch = make([]uint16, d.readValue("batch length", size))
	for index := range queue.batch {
		queue.batch[index] = uint16(d.readValue("head", size-1))
	}
	queue.marked = make([]exportedEntry, d.readValue("request count", size))
	for index := range queue.marked {
		queue.marked[index] = exportedEntry{uint16(d.readValue("head", size-1)), d.readValue("counter", maxCounter)}
	}
	return queue
}
