package volume

import (
	"slices"
	"time"
)

// SetStopsDrained implements vmm.Disks.
func (s *Set) SetStopsDrained(isDrained bool) {
	for _, v := range s.listBlockVolumes() {
		v.device.SetStopsDrained(isDrained)
	}
}

// HasPendingRequests implements vmm.Disks.
func (s *Set) HasPendingRequests() bool {
	return slices.ContainsFunc(s.listBlockVolumes(), func(v *volume) bool { return v.device.GetPendingCount() > 0 })
}

// GetStopTime implements vmm.Disks.
func (s *Set) GetStopTime(since time.Time) (earliest time.Time) {
	for _, v := range s.listBlockVolumes() {
		if stopTime := v.device.GetStopTime(); stopTime.After(since) && (earliest.IsZero() || stopTime.Before(earliest)) {
			earliest = stopTime
		}
	}
	return earliest
}
