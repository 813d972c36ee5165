package volume

import (
	"math/rand/v2"
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/virtio/guestmem"
)

const (
	// A survey samples one page in pagesPerSample, within the two bounds.
	pagesPerSample                 = 1024
	minSampleCount, maxSampleCount = 2048, 16384
	// samplesPerLock bounds the time for which a survey delays the disk's requests.
	samplesPerLock = 8
	// significantChangeCount changed samples give a rate with an error of about a quarter.
	significantChangeCount = 16
)

// surveyDelays are when the samples are read again. A page that changes twice within one
// delay counts once, so the shortest delay with enough changes gives the best rate.
var surveyDelays = []time.Duration{15 * time.Millisecond, 60 * time.Millisecond, 250 * time.Millisecond, time.Second}

type pageSample struct {
	pageIndex uint64
	checksum  uint32
}

// SurveyMemory estimates how much of the guest's memory a migration would send, and how fast the
// guest changes it. It takes a second. It returns nil if no disk is running, which maps that memory.
func (s *Set) SurveyMemory() *nodepb.MemorySurvey {
	var pageCount uint64
	if !s.inspectMemory(func(memory *guestmem.Memory) { pageCount = memory.CountPages() }) || pageCount == 0 {
		return nil
	}
	samples := make([]pageSample, min(max(pageCount/pagesPerSample, minSampleCount), maxSampleCount, pageCount))
	for index := range samples {
		samples[index].pageIndex = (uint64(index)*pageCount + rand.Uint64N(pageCount)) / uint64(len(samples))
	}
	// countChanges compares with the stored checksums, which are at first those of zero pages.
	countChanges := func(storesChecksums bool) (changeCount uint64) {
		for batch := range slices.Chunk(samples, samplesPerLock) {
			s.inspectMemory(func(memory *guestmem.Memory) {
				for index, sample := range batch {
					if checksum := memory.HashPage(sample.pageIndex); checksum != sample.checksum {
						if changeCount++; storesChecksums {
							batch[index].checksum = checksum
						}
					}
				}
			})
		}
		return changeCount
	}
	bytesPerSample := pageCount * guestmem.PageBytes / uint64(len(samples))
	survey := &nodepb.MemorySurvey{VmId: s.config.Assignment.Spec.Id, NonzeroBytes: countChanges(true) * bytesPerSample}
	// The first pass was slowed by page faults.
	startTime := time.Now()
	countChanges(true)
	for _, delay := range surveyDelays {
		time.Sleep(time.Until(startTime.Add(delay)))
		elapsed, changeCount := time.Since(startTime), countChanges(false)
		survey.DirtyBytesPerSecond = uint64(float64(changeCount*bytesPerSample) / elapsed.Seconds())
		if changeCount >= significantChangeCount {
			survey.PeakDirtyBytesPerSecond = max(survey.PeakDirtyBytesPerSecond, survey.DirtyBytesPerSecond)
		}
	}
	return survey
}

func (s *Set) inspectMemory(inspect func(*guestmem.Memory)) bool {
	return slices.ContainsFunc(s.volumes, func(v *volume) bool { return v.device.InspectMemory(inspect) })
}
