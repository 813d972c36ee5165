package segments

import (
	"math"

	"drainless/internal/rpc/vdisk"
)

// ImportSize is the space that one replica of a whole disk needs for an import or a clone.
type ImportSize struct {
	// DataBytes may all be in one segment, while IndexBytes is spread evenly over the disk.
	DataBytes, IndexBytes uint64
}

// SplitImportBytes takes the import_data_bytes of an operator's request, which includes the index of a disk of diskBytes.
func SplitImportBytes(requestedBytes, diskBytes uint64) ImportSize {
	indexBytes := min(requestedBytes, vdisk.EstimateIndexBytes(diskBytes))
	return ImportSize{DataBytes: requestedBytes - indexBytes, IndexBytes: indexBytes}
}

// getShare returns the most that segments of segmentBytes in total can get of a disk of diskBytes.
func (s ImportSize) getShare(segmentBytes int64, diskBytes uint64) int64 {
	indexBytes := math.Ceil(float64(s.IndexBytes) * min(float64(segmentBytes)/float64(diskBytes), 1))
	return min(segmentBytes, int64(min(min(s.DataBytes, diskBytes)+uint64(indexBytes), diskBytes)))
}

// GetRunningImportSize returns the argument of BeginImport until EndImport, and otherwise zero.
func (d *Disk) GetRunningImportSize() ImportSize {
	if d.importBytes == nil {
		return ImportSize{}
	}
	return d.importSize
}
