package core

import (
	"slices"
	"time"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// surveyTimeout is how long a plan waits for a host's survey, which takes a second.
const surveyTimeout = 5 * time.Second

// hostSurvey is a host's latest answer to SurveyHost, and the command that is still unanswered.
type hostSurvey struct {
	result    *nodepb.HostSurvey
	commandID uint64
	deadline  time.Time
}

// startSurveys returns a function that reports whether every host has answered or timed out.
// Topic.isSurvey is notified when that may have changed.
func (c *Core) startSurveys(hosts []*host) (isDone func() bool) {
	deadline := c.now.Add(surveyTimeout)
	for _, h := range hosts {
		if len(h.vms) > 0 && h.isConnected() && h.supports(feature.Survey) && !c.isSurveyOpen(h) {
			c.lastCommandID++
			h.survey.commandID, h.survey.deadline = c.lastCommandID, deadline
			c.sendToHost(h, &nodepb.HostCommand{CommandId: c.lastCommandID, Body: &nodepb.HostCommand_Survey{Survey: &nodepb.SurveyHost{}}})
		}
	}
	c.endGroup()
	c.schedule(deadline, func() { c.config.Sink.Notify(Topic{isSurvey: true}) })
	return func() bool { return c.isDeadlineReached(deadline) || !slices.ContainsFunc(hosts, c.isSurveyOpen) }
}

func (c *Core) isSurveyOpen(h *host) bool {
	return h.survey.commandID != 0 && !c.isDeadlineReached(h.survey.deadline)
}

func (c *Core) applySurvey(h *host, result *nodepb.HostSurvey) {
	h.survey = hostSurvey{result: result}
	c.config.Sink.Notify(Topic{isSurvey: true})
}

// getMemorySurvey assumes idle memory without zero pages if the VM's host has not surveyed it.
func (c *Core) getMemorySurvey(v *vm) *nodepb.MemorySurvey {
	if h := c.getShownHost(v); h != nil {
		for _, survey := range h.survey.result.GetVms() {
			if survey.VmId == v.Spec.Id {
				return survey
			}
		}
	}
	return &nodepb.MemorySurvey{NonzeroBytes: v.Spec.MemoryBytes}
}
