package inflight

import (
	"encoding/binary"
	"iter"
	"sync/atomic"
)

// NoRangeChecksum is the checksum of a request that writes nothing, or that an agent of
// release 1396873 or earlier has logged. A checksum is the request's non-zero mark.
const NoRangeChecksum = 1

const rangeChecksumBytes = 4

// GetRangeChecksum returns the checksum of the marked request at head.
func (q *Queue) GetRangeChecksum(head uint16) uint32 { return q.entries[head].isInflight.Load() }

// SetRangeChecksum sets the checksum of the marked request at head.
func (q *Queue) SetRangeChecksum(head uint16, checksum uint32) {
	storeRangeChecksum(&q.entries[head].isInflight, checksum)
}

func storeRangeChecksum(mark *atomic.Uint32, checksum uint32) {
	if checksum > NoRangeChecksum {
		mark.Store(checksum)
	}
}

// iterateMarks yields the marks of the requests that Export includes, in its order.
func (l *Log) iterateMarks() iter.Seq[*atomic.Uint32] {
	return func(yield func(*atomic.Uint32) bool) {
		if l.hasFlag(flagAbandoned | flagImporting) {
			return
		}
		for index := range l.queues {
			for head := range l.queues[index].IterateMarked() {
				if !yield(&l.queues[index].entries[head].isInflight) {
					return
				}
			}
		}
	}
}

// ExportRangeChecksums complements Export, whose format earlier releases must read.
func (l *Log) ExportRangeChecksums() (exported []byte) {
	for mark := range l.iterateMarks() {
		exported = binary.LittleEndian.AppendUint32(exported, mark.Load())
	}
	return exported
}

// ImportRangeChecksums follows Import. exported is empty if the source has an earlier release.
func (l *Log) ImportRangeChecksums(exported []byte) {
	for mark := range l.iterateMarks() {
		if len(exported) < rangeChecksumBytes {
			return
		}
		storeRangeChecksum(mark, binary.LittleEndian.Uint32(exported))
		exported = exported[rangeChecksumBytes:]
	}
}
