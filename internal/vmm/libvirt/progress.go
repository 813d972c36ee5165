package libvirt

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
)

const (
	// sampleInterval gives each of the stream's reports at least two samples.
	sampleInterval = 400 * time.Millisecond
	// QEMU raises its throttle by throttleStepPercent at a time, and has no parameter in libvirt for the highest step.
	throttleStepPercent = 10
	// A copy that has had this many rounds and this much time at the highest permitted throttle does not converge.
	maxThrottledRoundCount = 30
	maxThrottledTime       = 30 * time.Second
)

// jobSample has libvirt's statistics of a migration's memory.
type jobSample struct {
	roundNumber, sentBytes, remainingBytes, dirtyBytesPerSecond, throttlePercent uint64
}

func newJobSample(parameters []golibvirt.TypedParam) jobSample {
	values := map[string]uint64{}
	for _, parameter := range parameters {
		switch value := parameter.Value.I.(type) {
		case uint64:
			values[parameter.Field] = value
		case int32:
			values[parameter.Field] = uint64(max(0, value))
		}
	}
	return jobSample{
		roundNumber: values[golibvirt.DomainJobMemoryIteration], sentBytes: values[golibvirt.DomainJobMemoryProcessed], remainingBytes: values[golibvirt.DomainJobMemoryRemaining],
		dirtyBytesPerSecond: values[golibvirt.DomainJobMemoryDirtyRate] * values[golibvirt.DomainJobMemoryPageSize], throttlePercent: values[golibvirt.DomainJobAutoConvergeThrottle],
	}
}

func getThrottlePercent(fraction float64) uint64 { return uint64(math.Floor(100*fraction + 1e-6)) }

// listThrottleParameters makes one of QEMU's steps limitPercent, which must be positive. The first is 20%, or up to 9% less.
func listThrottleParameters(limitPercent uint64) []golibvirt.TypedParam {
	initialPercent := min(limitPercent, throttleStepPercent+1+(limitPercent-1)%throttleStepPercent)
	return []golibvirt.TypedParam{
		{Field: golibvirt.MigrateParamAutoConvergeInitial, Value: *golibvirt.NewTypedParamValueInt(int32(initialPercent))},
		{Field: golibvirt.MigrateParamAutoConvergeIncrement, Value: *golibvirt.NewTypedParamValueInt(throttleStepPercent)},
	}
}

// progressTracker passes the samples of one migration to its stream.
type progressTracker struct {
	stream vmm.Stream
	latest jobSample
	// limitTime is zero until the throttle has reached its limit, which it did in limitRoundNumber.
	limitTime        time.Time
	limitRoundNumber uint64
}

// addSample returns vmm.ErrCannotConverge if the migration needs more than the stream's highest throttle.
func (p *progressTracker) addSample(sample jobSample, now time.Time) error {
	if sample.roundNumber == 0 {
		return nil // The copy has not begun, or has ended.
	}
	p.stream.CountSentBytes(sample.sentBytes - min(sample.sentBytes, p.latest.sentBytes))
	for roundNumber := p.latest.roundNumber; roundNumber < sample.roundNumber; roundNumber++ {
		p.stream.BeginRound(sample.remainingBytes, sample.dirtyBytesPerSecond)
	}
	p.stream.ReportThrottle(float64(sample.throttlePercent) / 100)
	limitPercent := getThrottlePercent(p.stream.GetMaxThrottle())
	if p.latest = sample; sample.throttlePercent < limitPercent {
		return nil
	}
	if p.limitTime.IsZero() {
		p.limitTime, p.limitRoundNumber = now, sample.roundNumber
	}
	if sample.throttlePercent > limitPercent || sample.roundNumber >= p.limitRoundNumber+maxThrottledRoundCount && now.Sub(p.limitTime) >= maxThrottledTime {
		return fmt.Errorf("%w within a --max-throttle of %d%%, after %d rounds; it keeps running", vmm.ErrCannotConverge, limitPercent, sample.roundNumber)
	}
	return nil
}

// watchProgress reports the copy to stream until stop, which does not wait for libvirt. getRefusal returns the first error of addSample.
func (i *instance) watchProgress(ctx context.Context, stream vmm.Stream) (getRefusal func() error, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	var refusal error
	tracker := &progressTracker{stream: stream}
	takeSample := func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		_, parameters, err := client.DomainGetJobStats(domain, 0)
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			refusal = cmp.Or(refusal, tracker.addSample(newJobSample(parameters), time.Now()))
		}
		return err
	}
	go func() {
		for clock.Sleep(ctx, sampleInterval) == nil {
			_ = i.useDomain(ctx, takeSample) // Only a sample is missing.
		}
	}()
	getRefusal = func() error {
		mutex.Lock()
		defer mutex.Unlock()
		return refusal
	}
	return getRefusal, func() {
		mutex.Lock()
		defer mutex.Unlock()
		cancel()
	}
}
