package core

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/feature"
)

// throttledDirtyShare is the dirty rate, as a share of the transfer rate, from which pre-copy throttles a guest.
const throttledDirtyShare = 0.5

// checkMaxThrottle accepts nil.
func (c *Core) checkMaxThrottle(fraction *float64) error {
	if fraction == nil {
		return nil
	}
	if isInRange := *fraction >= 0 && *fraction <= 1; !isInRange {
		return newInvalidError("max_throttle is %v, expected a fraction from 0 to 1", *fraction)
	}
	return c.checkFeature(feature.MaxThrottle, "--max-throttle")
}

// checkThrottleOption accepts nil.
func (c *Core) checkThrottleOption(options *apiv1.HandoffOptions) error {
	return c.checkMaxThrottle(cmp.Or(options, &apiv1.HandoffOptions{}).MaxThrottle)
}

// limitThrottle returns options, or a copy with the VM's lower limit.
func (v *vm) limitThrottle(options *apiv1.HandoffOptions) *apiv1.HandoffOptions {
	if v.MaxThrottle == nil || *v.MaxThrottle >= options.GetMaxThrottleOrDefault() {
		return options
	}
	limited := &apiv1.HandoffOptions{}
	proto.Merge(limited, options)
	limited.MaxThrottle = v.MaxThrottle
	return limited
}

// recordDirtyRate keeps what a final attempt has measured, for later plans.
func (c *Core) recordDirtyRate(v *vm, a *attempt) {
	metrics := a.Result.GetMetrics()
	if metrics.GetPrecopyRoundCount() > 0 && c.isFeatureEnabled(feature.Records4) {
		stored := v.edit()
		stored.DirtyBytesPerSecond, stored.WasThrottled = new(metrics.DirtyBytesPerSecond), metrics.MaxThrottle > 0
	}
}

// addThrottlePrediction needs the plan's transfer rate. The spec of a stand-in states its dirty rate.
func addThrottlePrediction(plan *apiv1.WavePlan, v *vm) {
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
