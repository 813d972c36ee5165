package image

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"
)

// The engine counts three checkpoints, each with a record of 41 bytes per zero range of at most 4 MiB.
const zeroRangeBytes, zeroRecordBytes = 4 << 20, 3 * 41

// EstimateIndexBytes returns the space that a replica needs for the holes of an import into a disk of diskBytes.
func EstimateIndexBytes(diskBytes uint64) uint64 {
	return diskBytes / zeroRangeBytes * zeroRecordBytes
}

// EstimateDataBytes returns the size of the image without its holes, which bounds CountDataBytes. It reads no data.
func (s *Source) EstimateDataBytes() (dataBytes uint64) {
	for offset := findData(s.File, 0, s.SizeBytes, s.SizeBytes); offset < s.SizeBytes; {
		end, err := s.File.Seek(offset+blockBytes, unix.SEEK_HOLE)
		if err != nil {
			end = s.SizeBytes // This is the last block, or a block device.
		}
		dataBytes += uint64(end - offset)
		offset = findData(s.File, end, s.SizeBytes, s.SizeBytes)
	}
	return dataBytes
}

// CountDataBytes reads the image, and returns the size of its blocks that are not zero, plus a record for each run of zeros outside its holes.
func (s *Source) CountDataBytes(ctx context.Context) (dataBytes uint64, err error) {
	chunk := make([]byte, chunkBytes)
	for offset := findData(s.File, 0, s.SizeBytes, s.SizeBytes); offset < s.SizeBytes && ctx.Err() == nil; {
		length := min(s.SizeBytes-offset, chunkBytes)
		if _, err := s.File.ReadAt(chunk[:length], offset); err != nil {
			return 0, fmt.Errorf("read the image at offset %d: %w", offset, err)
		}
		clear(chunk[length:])
		for run, isZero := range splitRuns(chunk) {
			if isZero {
				dataBytes += zeroRecordBytes
			} else {
				dataBytes += uint64(len(run))
			}
		}
		offset = findData(s.File, offset+length, s.SizeBytes, s.SizeBytes)
	}
	return dataBytes, ctx.Err()
}
