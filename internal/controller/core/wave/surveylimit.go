package wave

import (
	"time"

	"drainless/internal/platform/sliceset"
)

// hostsPerRetryInterval bounds the rate at which a wave's VMs look for the store nodes that a survey needs.
const hostsPerRetryInterval = 200

// waitForSurveySlot reports whether w must wait for the end of a survey before it moves v.
func (s *Scheduler) waitForSurveySlot(w *Wave, v *VM) bool {
	if !v.ExceedsSurveyLimit() {
		return false
	}
	s.surveyLimitedWaves = sliceset.Add(s.surveyLimitedWaves, w)
	return true
}

// ReleaseSurveySlots follows the end of a survey.
func (s *Scheduler) ReleaseSurveySlots() {
	for _, w := range s.surveyLimitedWaves {
		s.waveQueue.Push(w)
	}
	s.surveyLimitedWaves = nil
}

// GetHolderRetryInterval stretches the interval at which v asks for its grants again, if it is in a large wave.
func (s *Scheduler) GetHolderRetryInterval(v *VM, interval time.Duration) time.Duration {
	if v.IsActive && v.Stop == nil && v.Move == nil {
		if w := s.GetDrainingWave(v); w != nil {
			return interval * time.Duration(1+w.hosts.Len()/hostsPerRetryInterval)
		}
	}
	return interval
}
