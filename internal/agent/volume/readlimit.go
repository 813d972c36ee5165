package volume

import (
	"context"
	"time"
)

const (
	readLimitInterval = time.Millisecond
	// maxReadCreditTime bounds the burst after an idle time or a late wake-up.
	maxReadCreditTime = 4 * readLimitInterval
)

// GetLargeReadBytes returns how much guest memory large reads have written so far.
func (s *Set) GetLargeReadBytes() (totalBytes uint64) {
	for _, v := range s.volumes {
		totalBytes += v.device.GetLargeReadBytes()
	}
	return totalBytes
}

// LimitLargeReads is work that paces the large reads of all disks, in turn, until ctx ends.
func (s *Set) LimitLargeReads(ctx context.Context, getBytesPerSecond func() float64) {
	scheduler := s.config.Scheduler
	var creditBytes float64
	for previousTime, turn := scheduler.Now(), 0; ctx.Err() == nil; scheduler.WaitForSignal(ctx, nil, readLimitInterval) {
		now, bytesPerSecond := scheduler.Now(), getBytesPerSecond()
		creditBytes = min(creditBytes+bytesPerSecond*now.Sub(previousTime).Seconds(), bytesPerSecond*maxReadCreditTime.Seconds())
		previousTime = now
		for idleCount := 0; creditBytes >= 0 && idleCount < len(s.volumes); turn++ {
			sizeBytes := s.volumes[turn%len(s.volumes)].device.ReleaseLargeRead()
			if idleCount++; sizeBytes > 0 {
				creditBytes, idleCount = creditBytes-float64(sizeBytes), 0
			}
		}
	}
	for _, v := range s.volumes {
		v.device.ReleaseAllLargeReads()
	}
}
