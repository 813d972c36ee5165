package libvirt

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

type recordingStream struct {
	vmm.Stream
	maxThrottle           float64
	sentBytes, roundCount uint64
}

func (s *recordingStream) CountSentBytes(sentBytes uint64) { s.sentBytes += sentBytes }
func (s *recordingStream) BeginRound(_, _ uint64)          { s.roundCount++ }
func (s *recordingStream) GetMaxThrottle() float64         { return s.maxThrottle }
func (*recordingStream) ReportThrottle(float64)            {}

func TestTheStreamGetsLibvirtsBytesAndRounds(t *testing.T) {
	stream := &recordingStream{maxThrottle: 0.99}
	tracker := &progressTracker{stream: stream}
	for _, sample := range []jobSample{{}, {roundNumber: 1, sentBytes: 100}, {roundNumber: 4, sentBytes: 250}, {}} {
		require.NoError(t, tracker.addSample(sample, time.Now()))
	}
	require.Equal(t, &recordingStream{maxThrottle: 0.99, sentBytes: 250, roundCount: 4}, stream)
}

func TestACopyThatNeedsMoreThanTheHighestThrottleIsRefused(t *testing.T) {
	startTime := time.Now()
	for _, limitPercent := range []uint64{0, 57, 99} {
		tracker := &progressTracker{stream: &recordingStream{maxThrottle: float64(limitPercent) / 100}}
		require.NoError(t, tracker.addSample(jobSample{roundNumber: 1, throttlePercent: limitPercent}, startTime))
		require.NoError(t, tracker.addSample(jobSample{roundNumber: 2, throttlePercent: limitPercent}, startTime.Add(time.Hour)), "a large guest has long rounds")
		require.ErrorIs(t, tracker.addSample(jobSample{roundNumber: 2, throttlePercent: limitPercent + 1}, startTime), vmm.ErrCannotConverge)
		require.NoError(t, tracker.addSample(jobSample{roundNumber: 100, throttlePercent: limitPercent}, startTime.Add(time.Second)))
		require.ErrorIs(t, tracker.addSample(jobSample{roundNumber: 101, throttlePercent: limitPercent}, startTime.Add(time.Hour)), vmm.ErrCannotConverge)
	}
}

func TestOneStepOfTheThrottleIsItsLimit(t *testing.T) {
	for limitPercent := int32(1); limitPercent <= 99; limitPercent++ {
		initialPercent := listThrottleParameters(uint64(limitPercent))[0].Value.I.(int32)
		require.True(t, initialPercent >= 1 && initialPercent <= min(limitPercent, 20), initialPercent)
		require.Zero(t, (limitPercent-initialPercent)%throttleStepPercent)
	}
}
