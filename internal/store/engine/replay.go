package engine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"drainless/internal/rpc/vdisk"
)

const (
	// replayBatchBytes is the size up to which records are collected for a worker.
	replayBatchBytes = 256 << 10
	// maxQueuedBatchCount covers several large segments, which a checkpoint has one after the other.
	maxQueuedBatchCount = 1024
)

var replayBufferPool = sync.Pool{New: func() any { return new([replayBatchBytes]byte) }}

// parallelReplay divides the segments among goroutines with one index each. No record concerns two segments,
// apart from the layers and the retired key of one.
type parallelReplay struct {
	workers    []*replayWorker
	goroutines sync.WaitGroup
	// queued has one element for each batch that has not been applied.
	queued chan struct{}
	// imagingWorker has the latest image of the latest checkpoint.
	imagingWorker *replayWorker
}

type replayWorker struct {
	index index
	// pending is being collected.
	pending replayBatch
	batches chan replayBatch
	err     error
}

type replayBatch struct {
	records       []byte
	formatVersion uint32
}

func (e *Engine) startParallelReplay() {
	if e.options.ReplayWorkerCount < 2 {
		return
	}
	r := &parallelReplay{queued: make(chan struct{}, maxQueuedBatchCount)}
	e.replay = r
	for range e.options.ReplayWorkerCount {
		w := &replayWorker{batches: make(chan replayBatch, maxQueuedBatchCount)}
		w.index.segments = map[SegmentKey]*segment{}
		r.workers = append(r.workers, w)
		r.goroutines.Go(func() { r.applyBatches(w) })
	}
}

func (r *parallelReplay) applyBatches(w *replayWorker) {
	for batch := range w.batches {
		if w.err == nil {
			w.err = w.index.applyRecords(batch.records, batch.formatVersion)
		}
		replayBufferPool.Put((*[replayBatchBytes]byte)(batch.records[:replayBatchBytes]))
		<-r.queued
	}
}

func (r *parallelReplay) addRecord(w *replayWorker, record []byte, formatVersion uint32) {
	if len(w.pending.records)+len(record) > replayBatchBytes || w.pending.formatVersion != formatVersion {
		r.sendBatch(w)
	}
	if w.pending.records == nil {
		w.pending = replayBatch{replayBufferPool.Get().(*[replayBatchBytes]byte)[:0], formatVersion}
	}
	w.pending.records = append(w.pending.records, record...)
}

func (r *parallelReplay) sendBatch(w *replayWorker) {
	if w.pending.records != nil {
		r.queued <- struct{}{}
		w.batches <- w.pending
		w.pending = replayBatch{}
	}
}

// replayRecords applies the records of one commit, or passes them to the workers.
func (e *Engine) replayRecords(records []byte, formatVersion uint32) error {
	r := e.replay
	if r == nil {
		return e.index.applyRecords(records, formatVersion)
	}
	for d := (&decoder{remaining: records, formatVersion: formatVersion}); len(d.remaining) > 0; {
		record, kind := d.remaining, recordKind(d.remaining[0])
		if !kind.changesSegment() {
			if err := e.index.applyRecord(d); err != nil || d.isTruncated {
				return cmp.Or(err, errTruncatedRecord)
			}
			if kind == recordCheckpointStart {
				r.startCheckpoint(record[:len(record)-len(d.remaining)], formatVersion)
			}
			continue
		}
		d.readUint8()
		key := SegmentKey{Disk: vdisk.ID(d.readUint64()), Index: d.readUint32() &^ RetiredIndexBit}.getRoot()
		w := r.workers[mixBits(mixBits(uint64(key.Disk))+uint64(key.Index))%uint64(len(r.workers))]
		if d.skipFields(kind); d.isTruncated {
			return errTruncatedRecord
		}
		r.addRecord(w, record[:len(record)-len(d.remaining)], formatVersion)
		if kind == recordSegmentImage || kind == recordChunkImage || kind == recordUnpagedChunkImage {
			r.imagingWorker = w
		}
	}
	return nil
}

func (r *parallelReplay) startCheckpoint(record []byte, formatVersion uint32) {
	r.imagingWorker = nil
	for _, w := range r.workers {
		r.addRecord(w, record, formatVersion)
	}
}

// finishParallelReplay moves every segment to the engine's index, to which later records are applied directly.
func (e *Engine) finishParallelReplay() (err error) {
	r, x := e.replay, &e.index
	if e.replay = nil; r == nil {
		return nil
	}
	for _, w := range r.workers {
		r.sendBatch(w)
		close(w.batches)
	}
	r.goroutines.Wait()
	for _, w := range r.workers {
		if err = errors.Join(err, w.err); err == nil {
			x.adoptSegments(&w.index)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptLog, err)
	}
	if w := r.imagingWorker; w != nil && x.replayed != nil {
		x.replayed.current, x.replayed.nextChunk = w.index.replayed.current, w.index.replayed.nextChunk
	}
	return nil
}

func (x *index) adoptSegments(other *index) {
	for s := range other.iterateSegments() {
		x.handles = append(x.handles, s)
		x.segments[s.key], s.handle = s, uint32(len(x.handles))
		references := slices.Clone(s.unsettled.order)
		s.unsettled.order, s.unsettled.heads = s.unsettled.order[:0], nil
		for _, reference := range references {
			node := other.nodes.get(reference)
			x.putUnsettled(s, node.block, node.entry)
		}
	}
	x.imageBytes += other.imageBytes
	x.memoryBytes += other.memoryBytes
	x.indexPageCount += other.indexPageCount
	if x.replayed != nil {
		maps.Copy(x.replayed.imaged, other.replayed.imaged)
	}
}

func (k recordKind) changesSegment() bool {
	return k != recordNode && k != recordCheckpointStart && k != recordPagedSlot && k != recordScrubCursor
}

// skipFields reads past the fields that follow the segment key of a record.
func (d *decoder) skipFields(kind recordKind) {
	switch kind {
	case recordWrite:
		d.readBytes(1 + versionBytes + 8)
		d.readBytes(int(d.readUint32()) * (4 + d.getLocationBytes()))
	case recordZero:
		d.readBytes(writeRecordBytes - recordPrefixBytes)
	case recordSettle:
		d.readVersion()
	case recordVoid:
		d.readBytes(2 * versionBytes)
	case recordSegmentImage, recordLayerTable:
		d.readVersion()
		d.readBlob()
	case recordMetadata, recordChunkImage, recordChunkUpdate:
		d.readBlob()
	case recordMove:
		d.readBytes(8 + 2*d.getLocationBytes())
	case recordPagedMove:
		d.readBytes(8 + d.getLocationBytes())
	case recordPagedLoss:
		d.readBytes(pagedLossRecordBytes - recordPrefixBytes)
	case recordUnpagedChunkImage:
		d.skipUnpagedChunkImage()
	default: // A deletion or a retirement has no fields, and the worker refuses an unknown kind.
	}
}
