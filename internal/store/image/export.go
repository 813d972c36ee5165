package image

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// Export writes the disk to image, an empty regular file, with a hole for each zero
// block and each of ListLostRanges.
func (d *Disk) Export(image *os.File, progress *Progress) error {
	if err := image.Truncate(d.sizeBytes); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(d.ctx)
	group.SetLimit(chunkCount)
	for offset := int64(0); offset < d.sizeBytes && ctx.Err() == nil; offset += chunkBytes {
		group.Go(func() error { return d.exportChunk(image, offset, min(d.sizeBytes-offset, chunkBytes), progress) })
	}
	return waitForCopy(d.ctx, group)
}

func (d *Disk) exportChunk(image io.WriterAt, offset, length int64, progress *Progress) error {
	request := newRequest(vdisk.OperationRead, offset, length)
	if err := d.execute(request); errors.Is(err, client.ErrDataLoss) {
		return progress.bisectLoss(ByteRange{offset, length}, err,
			func(part ByteRange) error { return d.exportChunk(image, part.Offset, part.Length, progress) },
			func() error { return nil })
	} else if err != nil {
		return fmt.Errorf("read the disk at offset %d: %w", offset, err)
	}
	defer request.Data.Release()
	for run, isZero := range splitRuns(request.Data.Bytes) {
		if !isZero {
			if _, err := image.WriteAt(run, offset); err != nil {
				return err
			}
			progress.DataBytes.Add(uint64(len(run)))
		}
		offset += int64(len(run))
	}
	progress.DoneBytes.Add(uint64(length))
	return nil
}

// ByteRange is a part of a disk.
type ByteRange struct{ Offset, Length int64 }

// bisectLoss follows a read of failed that has returned a client.ErrDataLoss. If all of the
// range is lost it lists that and calls writeZeros. Otherwise it passes both halves to copyPart.
func (p *Progress) bisectLoss(failed ByteRange, readErr error, copyPart func(ByteRange) error, writeZeros func() error) error {
	if failed.Length > blockBytes && !errors.Is(readErr, client.ErrLostRange) {
		firstLength := failed.Length / blockBytes / 2 * blockBytes
		if err := copyPart(ByteRange{failed.Offset, firstLength}); err != nil {
			return err
		}
		return copyPart(ByteRange{failed.Offset + firstLength, failed.Length - firstLength})
	}
	p.DoneBytes.Add(uint64(failed.Length))
	p.mutex.Lock()
	p.lostRanges = append(p.lostRanges, failed)
	p.mutex.Unlock()
	return writeZeros()
}

// ListLostRanges returns the maximal ranges of which an export has found no intact copy, in ascending order.
func (p *Progress) ListLostRanges() (ranges []ByteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slices.SortFunc(p.lostRanges, func(a, b ByteRange) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, lost := range p.lostRanges {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Length == lost.Offset {
			ranges[last].Length += lost.Length
		} else {
			ranges = append(ranges, lost)
		}
	}
	return ranges
}
