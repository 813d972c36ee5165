package core

import (
	"time"
)

// hostsPerRetryInterval bounds the rate at which a wave's VMs look for the store nodes that a survey needs.
const hostsPerRetryInterval = 200

// surveyLimit is the part of Core that counts the segments of the open holder surveys.
type surveyLimit struct {
	surveyLimitedWaves []*wave
}

// waitForSurveySlot reports whether w must wait for the end of a survey before it moves v.
func (c *Core) waitForSurveySlot(w *wave, v *vm) bool {
	if !v.grants.ExceedsSurveyLimit() {
		return false
	}
	c.surveyLimitedWaves = addItem(c.surveyLimitedWaves, w)
	return true
}

func (c *Core) releaseSurveySlots() {
	for _, w := range c.surveyLimitedWaves {
		c.waveQueue.Push(w)
	}
	c.surveyLimitedWaves = nil
}

// getHolderRetryInterval returns when v repeats checkGrants, if no survey of its disks ends earlier.
func (c *Core) getHolderRetryInterval(v *vm) time.Duration {
	if v.IsActive && v.Stop == nil && v.Move == nil {
		if w := c.getDrainingWave(v); w != nil {
			return blockedStartInterval * time.Duration(1+w.hosts.Len()/hostsPerRetryInterval)
		}
	}
	return blockedStartInterval
}
