package core

import (
	"slices"
	"time"

	"drainless/internal/controller/core/wave"
	"drainless/internal/platform/sliceset"
)

const (
	// maxSurveyedSegmentCount is where waves stop starting surveys. The leader verifies a signature for
	// each replica, and with a longer backlog the surveys would time out and be repeated without end.
	maxSurveyedSegmentCount = 2048
	// hostsPerRetryInterval bounds the rate at which a wave's VMs look for the store nodes that a survey needs.
	hostsPerRetryInterval = 200
)

// surveyLimit is the part of Core that counts the segments of the open holder surveys.
type surveyLimit struct {
	surveyedSegmentCount int
	surveyLimitedWaves   []*wave.Wave
}

// waitForSurveySlot reports whether w must wait for the end of a survey before it moves v.
func (c *Core) waitForSurveySlot(w *wave.Wave, v *vm) bool {
	if c.surveyedSegmentCount < maxSurveyedSegmentCount || !slices.ContainsFunc(v.disks, func(d *disk) bool { return !d.isAccounted() }) {
		return false
	}
	c.surveyLimitedWaves = sliceset.Add(c.surveyLimitedWaves, w)
	return true
}

func (c *Core) releaseSurveySlots(segmentCount int) {
	c.surveyedSegmentCount -= segmentCount
	for _, w := range c.surveyLimitedWaves {
		c.scheduler.Queue(w)
	}
	c.surveyLimitedWaves = nil
}

// hasSurveyForWave reports whether a survey has just ended whose result could expire before the wave moves the VM of d.
func (d *disk) hasSurveyForWave(now time.Time) bool {
	return d.lastSurvey != nil && d.lastSurvey.endTime.Equal(now) && d.vm != nil && d.vm.waveEntry.wave != nil
}

// getHolderRetryInterval returns when v repeats checkGrants, if no survey of its disks ends earlier.
func (c *Core) getHolderRetryInterval(v *vm) time.Duration {
	if v.IsActive && v.Stop == nil && v.Move == nil {
		if w := c.scheduler.GetDrainingWave(&v.schedule); w != nil {
			return blockedStartInterval * time.Duration(1+w.CountHosts()/hostsPerRetryInterval)
		}
	}
	return blockedStartInterval
}
