package agent

import (
	"errors"
	"os"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// shutdownSchedulePath exists from `shutdown -r +N` until the reboot or its cancellation.
const shutdownSchedulePath = "/run/systemd/shutdown/scheduled"

func (a *agent) answerHealthCheck(command *nodepb.CheckHealth) *nodepb.CommandReply {
	if _, err := os.Stat(shutdownSchedulePath); err != nil {
		return handoff.NewReply(a.checkHealth(command))
	}
	reply := handoff.NewReply(errors.New("a shutdown of the machine is scheduled"))
	reply.IsShutdownScheduled = true
	return reply
}
