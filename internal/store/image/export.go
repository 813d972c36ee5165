package image

import (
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
// block and each block of ListLostOffsets.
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
		return d.exportIntactBlocks(image, offset, length, progress)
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

// exportIntactBlocks bisects a range that has a lost block.
func (d *Disk) exportIntactBlocks(image io.WriterAt, offset, length int64, progress *Progress) error {
	if length > blockBytes {
		firstLength := length / blockBytes / 2 * blockBytes
		if err := d.exportChunk(image, offset, firstLength, progress); err != nil {
			return err
		}
		return d.exportChunk(image, offset+firstLength, length-firstLength, progress)
	}
	progress.DoneBytes.Add(blockBytes)
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.lostOffsets = append(progress.lostOffsets, offset)
	return nil
}

// ListLostOffsets returns the sorted byte offsets of the blocks of which an export
// has found no intact copy.
func (p *Progress) ListLostOffsets() []int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Sorted(slices.Values(p.lostOffsets))
}
