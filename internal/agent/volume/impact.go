package volume

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/virtio/blk"
)

// Latencies are those of one disk since it was opened on this host.
type Latencies struct {
	DiskID        uint64
	Reads, Writes blk.Histogram
}

// ListLatencies returns one element for each disk.
func (s *Set) ListLatencies() (latencies []Latencies) {
	for _, v := range s.listBlockVolumes() {
		reads, writes := v.device.GetHistograms()
		latencies = append(latencies, Latencies{v.spec.Id, reads, writes})
	}
	return latencies
}

func addImpact(total *apiv1.DiskImpact, impact blk.Impact) *apiv1.DiskImpact {
	total.StallNs, total.MaxLatencyNs = max(total.StallNs, int64(impact.Stall)), max(total.MaxLatencyNs, int64(impact.MaxLatency))
	total.RequestCount += impact.RequestCount
	total.SlowRequestCount += impact.SlowRequestCount
	return total
}

// TakeImpact is blk.Device.TakeImpact over all disks.
func (s *Set) TakeImpact() *apiv1.DiskImpact {
	total := &apiv1.DiskImpact{}
	for _, v := range s.listBlockVolumes() {
		addImpact(total, v.device.TakeImpact())
	}
	return total
}

// IsReplaying reports whether a running disk has a carried request pending.
func (s *Set) IsReplaying() bool {
	for _, v := range s.listBlockVolumes() {
		if v.device.IsReplaying() {
			return true
		}
	}
	return false
}

// AddTimings completes the result of ExportState just before it is sent.
func (s *Set) AddTimings(states []*handoff.DiskState, roundTrip time.Duration) {
	for index, v := range s.listVolumes() {
		if v.isFlash() {
			continue
		}
		timing := v.device.ExportTiming()
		states[index].Timing = &handoff.DiskTiming{
			Impact: addImpact(&apiv1.DiskImpact{}, timing.Impact), CurrentStallNs: int64(timing.CurrentStall),
			AgesUs: timing.AgesMicroseconds, TransitNs: int64(roundTrip / 2),
		}
	}
}

// importTiming accepts nil, from a source that measures nothing.
func (v *volume) importTiming(timing *handoff.DiskTiming) {
	impact := timing.GetImpact()
	v.device.ImportTiming(blk.Timing{
		Impact: blk.Impact{
			Stall: time.Duration(impact.GetStallNs()), MaxLatency: time.Duration(impact.GetMaxLatencyNs()),
			RequestCount: impact.GetRequestCount(), SlowRequestCount: impact.GetSlowRequestCount(),
		},
		CurrentStall: time.Duration(timing.GetCurrentStallNs()), AgesMicroseconds: timing.GetAgesUs(),
	}, time.Duration(timing.GetTransitNs()))
}
