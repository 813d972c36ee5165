package volume

import (
	"slices"

	"drainless/internal/virtio/blk"
)

// CountRequests returns the completed reads and writes of the attached disks, and those over blk.SlowRequestLatency.
func (s *Set) CountRequests() (requestCount, slowCount uint64) {
	lastFastBucket := slices.Index(blk.LatencyBounds[:], blk.SlowRequestLatency)
	for _, disk := range s.ListLatencies() {
		for bucket, readCount := range disk.Reads.Counts {
			count := readCount + disk.Writes.Counts[bucket]
			if requestCount += count; bucket > lastFastBucket {
				slowCount += count
			}
		}
	}
	return requestCount, slowCount
}

// CountPendingRequests returns the requests that a pause would carry now.
func (s *Set) CountPendingRequests() (pendingCount int) {
	for _, v := range s.listBlockVolumes() {
		pendingCount += v.device.GetPendingCount()
	}
	return pendingCount
}
