package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

const (
	blockBytes   = vdisk.BlockBytes
	chunkBytes   = 1 << 20
	maxHoleBytes = vdisk.MaxZeroBlocks * blockBytes
	// chunkCount chunks are in flight at once.
	chunkCount = 32
)

var zeroBlock [blockBytes]byte

// Progress counts the bytes of a copy that are done, and those of them that are not zero blocks.
type Progress struct {
	DoneBytes, DataBytes atomic.Uint64

	mutex      sync.Mutex
	lostRanges []ByteRange
}

// Import replaces the contents of the disk with the first imageBytes of image,
// followed by zeros. Holes and zero blocks take only index records. Every byte is durable
// on a quorum when it returns.
func (d *Disk) Import(image *os.File, imageBytes int64, progress *Progress) error {
	return d.importRuns(image, imageBytes, runSelection{hasZeros: true, hasData: true}, progress)
}

// Overwrite is Import for a disk that has data. It reads the image twice, and writes all zeros
// before any data, so that the disk never needs more space than it had before or has afterwards.
func (d *Disk) Overwrite(image *os.File, imageBytes int64, progress *Progress) error {
	if err := d.importRuns(image, imageBytes, runSelection{hasZeros: true}, progress); err != nil {
		return err
	}
	return d.importRuns(image, imageBytes, runSelection{hasData: true}, progress)
}

// runSelection has the kinds of runs that a pass over an image writes.
type runSelection struct{ hasZeros, hasData bool }

func (d *Disk) importRuns(image *os.File, imageBytes int64, selection runSelection, progress *Progress) error {
	if imageBytes > d.sizeBytes {
		return fmt.Errorf("the image has %d bytes, and the disk only %d", imageBytes, d.sizeBytes)
	}
	group, ctx := errgroup.WithContext(d.ctx)
	group.SetLimit(chunkCount)
	for offset := int64(0); offset < d.sizeBytes && ctx.Err() == nil; {
		start, dataOffset := offset, findData(image, offset, imageBytes, d.sizeBytes)
		if dataOffset > start {
			length := min(dataOffset-start, maxHoleBytes)
			if selection.hasZeros {
				group.Go(func() error { return d.writeRange(start, length, nil, progress) })
			}
			offset += length
			continue
		}
		length := min(d.sizeBytes-start, chunkBytes)
		group.Go(func() error {
			return d.importChunk(io.NewSectionReader(image, 0, imageBytes), start, length, selection, progress)
		})
		offset += length
	}
	if err := waitForCopy(d.ctx, group); err != nil {
		return err
	}
	return d.settle()
}

func waitForCopy(ctx context.Context, group *errgroup.Group) error {
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx) // The loop may have ended early.
}

// findData returns the first block from offset on that may have data, or diskBytes.
func findData(image *os.File, offset, imageBytes, diskBytes int64) int64 {
	dataOffset, err := image.Seek(offset, unix.SEEK_DATA)
	switch {
	case offset >= imageBytes || errors.Is(err, unix.ENXIO):
		return diskBytes
	case err != nil:
		return offset // A block device has no holes.
	}
	return min(dataOffset&^(blockBytes-1), diskBytes)
}

func (d *Disk) importChunk(image *io.SectionReader, offset, length int64, selection runSelection, progress *Progress) error {
	chunk := buffer.Get(int(length))
	defer chunk.Release()
	imageLength := min(length, image.Size()-offset)
	if _, err := image.ReadAt(chunk.Bytes[:imageLength], offset); err != nil {
		return fmt.Errorf("read the image at offset %d: %w", offset, err)
	}
	clear(chunk.Bytes[imageLength:])
	var group errgroup.Group
	for run, isZero := range splitRuns(chunk.Bytes) {
		runOffset, runLength := offset, int64(len(run))
		if offset += runLength; isZero {
			run = nil
		}
		if isZero && selection.hasZeros || !isZero && selection.hasData {
			group.Go(func() error { return d.writeRange(runOffset, runLength, run, progress) })
		}
	}
	return group.Wait()
}

// writeRange writes data, or zeros if it is nil.
func (d *Disk) writeRange(offset, length int64, data []byte, progress *Progress) error {
	request := newRequest(vdisk.OperationZero, offset, length)
	if data != nil {
		request.Operation, request.Data = vdisk.OperationWrite, buffer.Get(len(data))
		copy(request.Data.Bytes, data)
	}
	if err := d.execute(request); err != nil {
		return fmt.Errorf("write the disk at offset %d: %w", offset, err)
	}
	request.Data.Release()
	progress.DoneBytes.Add(uint64(length))
	progress.DataBytes.Add(uint64(len(data)))
	return nil
}

func newRequest(operation vdisk.Operation, offset, length int64) *vdisk.Request {
	return &vdisk.Request{Operation: operation, FirstBlock: uint64(offset / blockBytes), BlockCount: uint32(length / blockBytes)}
}

// splitRuns yields the maximal runs of zero blocks and of other blocks, in order.
func splitRuns(blocks []byte) iter.Seq2[[]byte, bool] {
	isZero := func(offset int) bool { return bytes.Equal(blocks[offset:offset+blockBytes], zeroBlock[:]) }
	return func(yield func([]byte, bool) bool) {
		for start, end := 0, 0; start < len(blocks); start = end {
			isZeroRun := isZero(start)
			for end = start + blockBytes; end < len(blocks) && isZero(end) == isZeroRun; {
				end += blockBytes
			}
			if !yield(blocks[start:end], isZeroRun) {
				return
			}
		}
	}
}
