package image

import (
	"context"
	"fmt"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/rpc/vdisk"
)

// EstimateDataBytes returns the size of the image without its holes and that of its overlays, which bounds CountDataBytes. It reads no data.
func (s *Source) EstimateDataBytes() (dataBytes uint64) {
	for offset := findData(s.File, 0, s.SizeBytes, s.SizeBytes); offset < s.SizeBytes; {
		end, err := s.File.Seek(offset+blockBytes, unix.SEEK_HOLE)
		if err != nil {
			end = s.SizeBytes // This is the last block, or a block device.
		}
		dataBytes += uint64(end - offset)
		offset = findData(s.File, end, s.SizeBytes, s.SizeBytes)
	}
	for _, overlay := range s.Overlays {
		if info, err := os.Stat(overlay.Path); err == nil { // Otherwise the restore fails at that file.
			dataBytes += uint64(info.Size())
		}
	}
	return dataBytes
}

// CountDataBytes reads the image, and returns the size of its blocks that are not zero, plus a record for each run of zeros outside its holes.
// A block with data in several files counts once.
func (s *Source) CountDataBytes(ctx context.Context) (dataBytes uint64, err error) {
	overlayBlocks, err := s.findOverlayBlocks(ctx)
	if err != nil {
		return 0, err
	}
	chunk := make([]byte, chunkBytes)
	for offset := findData(s.File, 0, s.SizeBytes, s.SizeBytes); offset < s.SizeBytes && ctx.Err() == nil; {
		length := min(s.SizeBytes-offset, chunkBytes)
		if _, err := s.File.ReadAt(chunk[:length], offset); err != nil {
			return 0, fmt.Errorf("read the image at offset %d: %w", offset, err)
		}
		clear(chunk[length:])
		runOffset := offset
		for run, isZero := range splitRuns(chunk) {
			if isZero {
				dataBytes += vdisk.ZeroRecordBytes
			} else {
				dataBytes += uint64(len(run))
				overlayBlocks.removeRange(runOffset, int64(len(run)))
			}
			runOffset += int64(len(run))
		}
		offset = findData(s.File, offset+length, s.SizeBytes, s.SizeBytes)
	}
	for _, mask := range overlayBlocks {
		dataBytes += uint64(bits.OnesCount64(mask)) * blockBytes
	}
	return dataBytes, ctx.Err()
}

// blockSet has a mask for each 64 blocks of which it has any.
type blockSet map[int64]uint64

func (b blockSet) addRange(offset, length int64) {
	for block := offset / blockBytes; block < (offset+length)/blockBytes; block++ {
		b[block/64] |= 1 << (block % 64)
	}
}

func (b blockSet) removeRange(offset, length int64) {
	for block := offset / blockBytes; len(b) > 0 && block < (offset+length)/blockBytes; block++ {
		if mask, exists := b[block/64]; exists {
			b[block/64] = mask &^ (1 << (block % 64))
		}
	}
}

// findOverlayBlocks returns the blocks that have data in any overlay.
func (s *Source) findOverlayBlocks(ctx context.Context) (blockSet, error) {
	blocks := blockSet{}
	for _, overlay := range s.Overlays {
		if err := overlay.visitRanges(func(offset, _ int64, data []byte) error {
			blocks.addRange(offset, int64(len(data)))
			return ctx.Err()
		}); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}
