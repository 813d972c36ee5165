package apiv1

import "cmp"

// GrowTo raises SizeBytes to sizeBytes, unless it is larger, and keeps the first value in InitialSizeBytes.
func (x *DiskSpec) GrowTo(sizeBytes uint64) {
	if sizeBytes > x.SizeBytes {
		x.InitialSizeBytes, x.SizeBytes = cmp.Or(x.InitialSizeBytes, x.SizeBytes), sizeBytes
	}
}
