package image

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/store/wire"
)

const (
	// maxInFlightBytes bounds the reads of a snapshot, of which each counts as at least minReadCostBytes.
	maxInFlightBytes, minReadCostBytes = 64 << 20, 128 << 10
	cutPollInterval                    = 2 * time.Millisecond
)

// Snapshot reads one disk of a snapshot, without a fence.
type Snapshot struct {
	// ctx ends, with the cause, when the snapshot can no longer be read.
	ctx    context.Context
	reader *client.SnapshotReader
	// layout has the size of the disk at the snapshot.
	layout   vdisk.Layout
	inFlight *semaphore.Weighted
	// cuts has the cut of each segment, after a copy.
	cuts []vdisk.Version
	// listsLostBlocks makes a copy pass zeros for the blocks without an intact copy, and list them in its Progress, instead of failing.
	listsLostBlocks bool

	mutex      sync.Mutex
	nextBlocks []uint64
}

// rangeWriter gets disjoint ranges of a disk, concurrently. data is nil for zeros, and is valid only during the call.
type rangeWriter func(offset, length int64, data []byte) error

// OpenSnapshot takes the fields of a GrantSnapshotResponse. Closing storePool releases the snapshot.
func OpenSnapshot(ctx context.Context, storePool *pool.Pool, grant []byte, segments [][]byte, sizeBytes uint64) (*Snapshot, error) {
	reader, err := storePool.OpenSnapshot(grant, segments, signalCompletions)
	if err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	go watchQuorum(ctx, reader.GetStall, fail)
	layout := reader.GetLayout()
	layout.DiskBytes = sizeBytes
	return &Snapshot{
		ctx: ctx, reader: reader, layout: layout, inFlight: semaphore.NewWeighted(maxInFlightBytes),
		cuts: make([]vdisk.Version, layout.SegmentCount), nextBlocks: make([]uint64, layout.SegmentCount),
	}, nil
}

// GetNextBlocks returns, for each segment, the block before which the copy has finished.
func (s *Snapshot) GetNextBlocks() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.nextBlocks)
}

// SetNextBlocks makes the copy continue an earlier one to the same target.
func (s *Snapshot) SetNextBlocks(nextBlocks []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copy(s.nextBlocks, nextBlocks)
}

// copyChanges passes every block that was written after bases, which has a cut or zero for each segment, to write.
func (s *Snapshot) copyChanges(bases []vdisk.Version, write rangeWriter, progress *Progress) error {
	group, ctx := errgroup.WithContext(s.ctx)
	for index, firstBlock := range s.GetNextBlocks() {
		group.Go(func() error { return s.copySegment(ctx, index, bases[index], firstBlock, write, progress) })
	}
	return waitForCopy(s.ctx, group)
}

func (s *Snapshot) copySegment(ctx context.Context, index int, base vdisk.Version, firstBlock uint64, write rangeWriter, progress *Progress) error {
	blockCount := s.layout.GetSegmentBlocks(index)
	progress.DoneBytes.Add(min(firstBlock, blockCount) * blockBytes)
	for firstBlock < blockCount {
		pages := make(chan client.Changes, 1)
		s.reader.ListChanges(index, base, firstBlock, func(page client.Changes) { pages <- page })
		page, err := receiveValue(ctx, pages)
		if err != nil {
			return err
		}
		if s.cuts[index] = page.Cut; page.Cut.Less(base) {
			return fmt.Errorf("the base is later than the snapshot: segment %d has the cuts %s and %s", index, base, page.Cut)
		}
		endBlock := blockCount
		if page.NextBlock != 0 {
			endBlock = min(page.NextBlock, blockCount)
		}
		copiedCount, err := s.copyPage(ctx, index, page, endBlock, write, progress)
		if err != nil {
			return err
		}
		progress.DoneBytes.Add((endBlock - firstBlock - copiedCount) * blockBytes)
		s.mutex.Lock()
		firstBlock, s.nextBlocks[index] = endBlock, endBlock
		s.mutex.Unlock()
	}
	return nil
}

// copyPage returns the number of blocks that it has read, and has counted in progress.
func (s *Snapshot) copyPage(ctx context.Context, index int, page client.Changes, endBlock uint64, write rangeWriter, progress *Progress) (readCount uint64, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for offset, length := range s.splitRanges(index, page.ZeroRanges, endBlock, maxHoleBytes) {
			if err := write(offset, length, nil); err != nil {
				return err
			}
		}
		return nil
	})
	for offset, length := range s.splitRanges(index, page.DataRanges, endBlock, chunkBytes) {
		costBytes := max(length, minReadCostBytes)
		if s.inFlight.Acquire(groupCtx, costBytes) != nil {
			break
		}
		readCount += uint64(length / blockBytes)
		group.Go(func() error {
			defer s.inFlight.Release(costBytes)
			return s.copyRange(groupCtx, offset, length, write, progress)
		})
	}
	return readCount, waitForCopy(ctx, group)
}

// splitRanges yields the blocks of a segment's ranges that precede endBlock, as byte offsets and lengths on the disk.
func (s *Snapshot) splitRanges(index int, ranges []wire.Range, endBlock uint64, maxBytes uint64) func(yield func(offset, length int64) bool) {
	return func(yield func(offset, length int64) bool) {
		for _, blocks := range ranges {
			for block, end := blocks.FirstBlock, min(blocks.GetEnd(), endBlock); block < end; {
				diskBlock := s.layout.GetDiskBlock(index, block)
				count := s.layout.LocateRange(diskBlock, min(end-block, maxBytes/blockBytes)).BlockCount
				if block += count; !yield(int64(diskBlock*blockBytes), int64(count*blockBytes)) {
					return
				}
			}
		}
	}
}

func (s *Snapshot) copyRange(ctx context.Context, offset, length int64, write rangeWriter, progress *Progress) error {
	request, done := newRequest(vdisk.OperationRead, offset, length), make(chan struct{})
	request.Owner = done
	s.reader.SubmitRead(request)
	if _, err := receiveValue(ctx, done); err != nil {
		return err
	} else if s.listsLostBlocks && errors.Is(request.Err, client.ErrDataLoss) {
		return progress.bisectLoss(ByteRange{offset, length}, request.Err,
			func(part ByteRange) error { return s.copyRange(ctx, part.Offset, part.Length, write, progress) },
			func() error { return write(offset, length, nil) })
	} else if request.Err != nil {
		return fmt.Errorf("read the snapshot at offset %d: %w", offset, request.Err)
	}
	defer request.Data.Release()
	err := writeRuns(offset, request.Data.Bytes, func(offset, length int64, data []byte) error {
		progress.DataBytes.Add(uint64(len(data)))
		return write(offset, length, data)
	})
	progress.DoneBytes.Add(uint64(length))
	return err
}

// writeRuns passes the runs of zero blocks in data without their data.
func writeRuns(offset int64, data []byte, write rangeWriter) error {
	for run, isZero := range splitRuns(data) {
		length := int64(len(run))
		if isZero {
			run = nil
		}
		if err := write(offset, length, run); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// CopySnapshot writes source to a disk that has zeros, or a part of the same copy. Every byte is durable on a quorum when it returns.
func (d *Disk) CopySnapshot(source *Snapshot, progress *Progress) error {
	var written Progress
	err := source.copyChanges(make([]vdisk.Version, len(source.cuts)), func(offset, length int64, data []byte) error {
		if data == nil {
			return nil
		}
		return d.writeRange(offset, length, data, &written)
	}, progress)
	if err != nil {
		return err
	}
	return d.settle()
}

// CutDisks takes a cut across disks of one pool, and waits for its confirmation.
func CutDisks(ctx context.Context, snapshot vdisk.SnapshotID, disks []*Disk) error {
	var attachments []*client.Attachment
	for _, d := range disks {
		if err := d.settle(); err != nil {
			return err
		}
		attachments = append(attachments, d.attachment)
	}
	pending, err := client.CutDisks(snapshot, attachments...)
	for isReady := false; err == nil && !isReady; {
		if err = clock.Sleep(ctx, cutPollInterval); err == nil {
			isReady, err = pending.CheckProgress()
		}
	}
	return err
}
