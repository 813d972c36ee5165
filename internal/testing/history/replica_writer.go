package history

import (
	"encoding/binary"
	"fmt"
	"net/url"
	"sync"
	"time"

	"drainless/internal/platform/clock"
)

// ReplicaWriter records one process of a store node. It is safe for concurrent
// use, and reads the clock itself. After an I/O error it records nothing more,
// the file reads as damaged, and Close returns the error.
type ReplicaWriter struct {
	mutex        sync.Mutex
	output       *appender
	getTime      func() time.Duration
	recordedTime time.Duration
}

// NewReplicaWriter creates a new file for node, and directory if needed.
func NewReplicaWriter(directory, node string) (*ReplicaWriter, error) {
	localClock, err := getLocalClock()
	if err != nil {
		return nil, err
	}
	return NewReplicaWriterWithClock(directory, ReplicaHeader{Node: node, Clock: localClock}, clock.Now)
}

// NewReplicaWriterWithClock is NewReplicaWriter with an injected clock.
func NewReplicaWriterWithClock(directory string, header ReplicaHeader, getTime func() time.Duration) (*ReplicaWriter, error) {
	if len(header.Node) > MaxNameBytes {
		return nil, fmt.Errorf("history header has a node name of %d bytes, the limit is %d", len(header.Node), MaxNameBytes)
	}
	output, err := createAppender(directory, fmt.Sprintf("%s%.64s", replicaFilePrefix, url.PathEscape(header.Node)))
	if err != nil {
		return nil, err
	}
	output.commitRecord(appendString(appendClock(output.beginRecord(kindReplicaHeader), header.Clock), header.Node))
	return &ReplicaWriter{output: output, getTime: getTime}, nil
}

func (w *ReplicaWriter) beginRecord(kind Kind, replica Replica) []byte {
	now := w.getTime()
	record := binary.AppendVarint(w.output.beginRecord(kind), int64(now-w.recordedTime))
	w.recordedTime = now
	record = binary.LittleEndian.AppendUint64(record, replica.DiskID)
	record = appendUvarints(record, uint64(replica.Segment), uint64(replica.ConfigVersion), uint64(replica.JoinedVersion))
	return appendEpoch(appendBool(record, replica.IsVoting), replica.Fence)
}

func appendEpoch(record []byte, epoch uint64) []byte {
	return appendUvarints(record, epoch>>32, uint64(uint32(epoch)))
}

// RecordWrite records the epoch check of a write. replica.Fence is the fence
// that the write was compared with.
func (w *ReplicaWriter) RecordWrite(replica Replica, write Write) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record := appendEpoch(w.beginRecord(KindWrite, replica), write.Epoch)
	record = appendUvarints(record, write.Sequence, write.FirstBlock, uint64(write.BlockCount))
	w.output.commitRecord(appendBool(record, write.IsAccepted))
}

// RecordFence records that replica.Fence has become durable.
func (w *ReplicaWriter) RecordFence(replica Replica) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.output.commitRecord(w.beginRecord(KindFence, replica))
}

// Close ends the file and returns the writer's first error. Later records are
// dropped. A process that is killed without it loses nothing.
func (w *ReplicaWriter) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.close()
}
