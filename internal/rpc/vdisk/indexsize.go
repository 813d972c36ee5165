package vdisk

const (
	zeroRangeBytes = 4 << 20
	// ZeroRecordBytes is the space of a zero range of at most zeroRangeBytes. The engine counts three checkpoints, each with a record of 41 bytes.
	ZeroRecordBytes = 3 * 41
)

// EstimateIndexBytes returns the space that a replica needs for the holes of an import into a disk of diskBytes.
func EstimateIndexBytes(diskBytes uint64) uint64 {
	return diskBytes / zeroRangeBytes * ZeroRecordBytes
}
