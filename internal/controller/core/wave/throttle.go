package wave

import (
	"cmp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

// throttledDirtyShare is the dirty rate, as a share of the transfer rate, from which pre-copy throttles a guest.
const throttledDirtyShare = 0.5

// ValidateMaxThrottle returns an error unless fraction is from 0 to 1.
func ValidateMaxThrottle(fraction float64) error {
	if isInRange := fraction >= 0 && fraction <= 1; !isInRange {
		return apicall.NewInvalidError("max_throttle is %v, expected a fraction from 0 to 1", fraction)
	}
	return nil
}

// CheckThrottleOption accepts nil.
func (s *Scheduler) CheckThrottleOption(options *apiv1.HandoffOptions) error {
	return ValidateMaxThrottle(options.GetMaxThrottle())
}

// addThrottlePrediction needs the plan's transfer rate. The spec of a stand-in states its dirty rate.
func addThrottlePrediction(plan *apiv1.WavePlan, v *VM) {
	dirtyRate := max(v.GetDirtyBytesPerSecond(), v.Spec.GetStandin().GetDirtyBytesPerSecond())
	switch {
	case v.WasThrottled || float64(dirtyRate) > throttledDirtyShare*float64(plan.TransferBytesPerSecond):
		if plan.ThrottledVmCount++; len(plan.ThrottledVmNames) < maxPlanBlockerCount {
			plan.ThrottledVmNames = append(plan.ThrottledVmNames, v.Spec.Name)
		}
	case v.DirtyBytesPerSecond == nil && v.Spec.GetStandin() == nil:
		plan.UnmeasuredVmCount++
	}
}

// hostRateSamples has completed attempts by their source.
type hostRateSamples map[string][]transferSample

type transferSample struct {
	startNs, endNs int64
	memoryBytes    uint64
}

// addSample ignores an attempt with a bandwidth limit, which says nothing about the link.
func (s hostRateSamples) addSample(migration *apiv1.Migration, memoryBytes uint64) {
	if migration.Options.GetBandwidthBytesPerSecond() == 0 {
		s[migration.Source] = append(s[migration.Source], transferSample{migration.StartUnixNs, migration.EndUnixNs, memoryBytes})
	}
}

// getBytesPerSecond divides the memory by the time in which its hosts had any attempt. It returns 0 without samples.
func (s hostRateSamples) getBytesPerSecond() uint64 {
	var memoryBytes uint64
	var busyNs int64
	for _, samples := range s {
		var lastEndNs int64
		for _, sample := range slices.SortedFunc(slices.Values(samples), func(first, second transferSample) int { return cmp.Compare(first.startNs, second.startNs) }) {
			memoryBytes += sample.memoryBytes
			busyNs += max(0, sample.endNs-max(sample.startNs, lastEndNs))
			lastEndNs = max(lastEndNs, sample.endNs)
		}
	}
	return uint64(float64(memoryBytes) / time.Duration(max(1, busyNs)).Seconds())
}

// recordDirtyRate keeps what a final attempt has measured, for later plans.
func (s *Scheduler) recordDirtyRate(v *VM, a *Attempt) {
	metrics := a.Result.GetMetrics()
	if metrics.GetPrecopyRoundCount() > 0 {
		stored := v.edit()
		stored.DirtyBytesPerSecond, stored.WasThrottled = new(metrics.DirtyBytesPerSecond), metrics.MaxThrottle > 0
	}
}
