package core

import (
	"cmp"
	"math"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
)

// journal/wave-estimate.md has the measurements behind these.
const (
	// Without earlier migrations, a host sends at the lower of these two rates.
	assumedBytesPerSecondPerCPU = 256 << 20
	linkPayloadShare            = 0.94
	// attemptSetupTime is the part of an attempt that does not depend on its memory.
	attemptSetupTime = 250 * time.Millisecond
	// The host rate comes from the last maxSampleCount attempts that sent at least minSampleBytes.
	maxSampleCount = 1000
	minSampleBytes = 512 << 20
	// Pre-copy throttles a guest that dirties more than this share of what it sends in the same time.
	maxConvergingDirtyShare = 0.8
	// A throttled guest sends about this multiple of its memory.
	maxResendFactor = 2.5
	// A dirty set that takes less than this to send fits the pause.
	pauseTransferTime = 10 * time.Millisecond
)

// measureTransferRate sets the plan's rate to the bytes that sources sent while they had an attempt open.
func (c *Core) measureTransferRate(plan *apiv1.WavePlan) {
	var sentBytes uint64
	var busyNanoseconds int64
	// The attempts come in descending order of their starts.
	earliestStarts := map[string]int64{}
	c.residentAttempts.Reverse(func(_ uint64, a *attempt) bool {
		if metrics := a.Result.GetMetrics(); a.State == migrationCompleted && metrics.GetSentBytes() >= minSampleBytes && a.Options.GetBandwidthBytesPerSecond() == 0 {
			sentBytes += metrics.SentBytes
			busyNanoseconds += max(0, min(a.EndUnixNs, cmp.Or(earliestStarts[a.Source], math.MaxInt64))-a.StartUnixNs)
			earliestStarts[a.Source] = a.StartUnixNs
			plan.SampleCount++
		}
		return plan.SampleCount < maxSampleCount
	})
	if busyNanoseconds > 0 {
		plan.TransferBytesPerSecond = uint64(float64(sentBytes) / time.Duration(busyNanoseconds).Seconds())
	}
}

// estimator predicts the time of a plan's moves, and lists the VMs that will be throttled.
type estimator struct {
	core *Core
	plan *apiv1.WavePlan
	// measuredRate is zero without earlier migrations.
	measuredRate uint64
	isListed     map[uint64]bool
}

func (c *Core) newEstimator(plan *apiv1.WavePlan, hosts []*host) *estimator {
	c.measureTransferRate(plan)
	e := &estimator{core: c, plan: plan, measuredRate: plan.TransferBytesPerSecond, isListed: map[uint64]bool{}}
	var rateSum float64
	for _, h := range hosts {
		rateSum += e.getHostRate(h)
	}
	plan.TransferBytesPerSecond = uint64(rateSum / float64(len(hosts)))
	return e
}

// applyLimit returns the lower of rate and limit, where a limit of zero is none.
func applyLimit(rate, limit float64) float64 { return min(rate, cmp.Or(limit, rate)) }

func (e *estimator) getHostRate(h *host) float64 {
	rate := cmp.Or(e.measuredRate, uint64(max(h.CpuCount, 1))*assumedBytesPerSecondPerCPU)
	return applyLimit(float64(rate), linkPayloadShare*float64(h.survey.result.GetLinkBytesPerSecond()))
}

// estimateMoves returns the time in which each element's VMs leave one host, all hosts at once.
func (e *estimator) estimateMoves(vmsByHost [][]*placement.VM) time.Duration {
	var longestSeconds, slotSeconds, sentBytes float64
	for _, vms := range vmsByHost {
		if len(vms) > 0 {
			slotCount := float64(min(len(vms), int(e.plan.Policy.MaxPerSource), int(e.plan.Policy.Concurrency)))
			seconds, hostBytes := e.estimateHost(vms, slotCount)
			longestSeconds, slotSeconds, sentBytes = max(longestSeconds, seconds), slotSeconds+slotCount*seconds, sentBytes+hostBytes
		}
	}
	seconds := max(longestSeconds, slotSeconds/applyLimit(float64(e.plan.Policy.Concurrency), float64(e.core.config.MaxMigrations)))
	seconds = max(seconds, sentBytes/applyLimit(math.Inf(1), float64(e.plan.Policy.BandwidthBytesPerSecond)))
	return time.Duration(seconds * float64(time.Second))
}

func (e *estimator) estimateHost(vms []*placement.VM, slotCount float64) (seconds, sentBytes float64) {
	var nonzeroBytes, longestSeconds float64
	for _, placed := range vms {
		nonzeroBytes += float64(e.core.getMemorySurvey(e.core.vms[placed.Spec.Id]).NonzeroBytes)
	}
	attemptLimit := float64(e.plan.Policy.Options.BandwidthBytesPerSecond)
	for _, placed := range vms {
		v := e.core.vms[placed.Spec.Id]
		hostRate := float64(e.plan.TransferBytesPerSecond)
		if h := e.core.getShownHost(v); h != nil {
			hostRate = e.getHostRate(h)
		}
		hostRate = applyLimit(hostRate, slotCount*attemptLimit)
		survey := e.core.getMemorySurvey(v)
		// The host's bandwidth goes first to the VMs that would finish last.
		rate := applyLimit(hostRate*max(1/slotCount, float64(survey.NonzeroBytes)/max(nonzeroBytes, 1)), attemptLimit)
		vmBytes := float64(survey.NonzeroBytes) / max(1-float64(survey.DirtyBytesPerSecond)/rate, 1/maxResendFactor)
		sentBytes, seconds = sentBytes+vmBytes, seconds+vmBytes/hostRate+attemptSetupTime.Seconds()/slotCount
		longestSeconds = max(longestSeconds, vmBytes/applyLimit(hostRate, attemptLimit))
		fitsPause := float64(survey.DirtyBytesPerSecond) <= rate*pauseTransferTime.Seconds()
		if float64(survey.PeakDirtyBytesPerSecond) > maxConvergingDirtyShare*rate && !fitsPause && !e.isListed[v.Spec.Id] {
			e.isListed[v.Spec.Id] = true
			if e.plan.ThrottledVmCount++; e.plan.ThrottledVmCount <= maxPlanListLength {
				e.plan.ThrottledVms = append(e.plan.ThrottledVms, &apiv1.ThrottledVm{
					Name: v.Spec.Name, Host: v.Owner.GetHost(), DirtyBytesPerSecond: survey.PeakDirtyBytesPerSecond, TransferBytesPerSecond: uint64(rate),
				})
			}
		}
	}
	return max(seconds, longestSeconds), sentBytes
}
