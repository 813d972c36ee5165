package agent

import (
	"errors"
	"fmt"

	"drainless/internal/agent/lifecycle"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

func (a *agent) handleCommand(session *controlSession, command *nodepb.HostCommand) {
	reply := handoff.NewReplySender(command, session.enqueue)
	if peers := command.GetSetNetworkPeers(); peers != nil {
		a.setNetworkPeers(session, peers)
	} else if answer := command.GetDomainAnswer(); answer != nil {
		a.libvirt.driver.HandleAnswer(answer)
	} else if command.GetWatchQemuSupport() != nil {
		a.watchQEMUSupport(session)
	} else if err := a.executeCommand(command, reply); err != nil {
		reply(handoff.NewReply(err))
	}
}

// executeCommand calls reply unless it returns an error.
func (a *agent) executeCommand(command *nodepb.HostCommand, reply handoff.Reply) error {
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_ReleaseBarrier:
		a.releaseBarrier(body.ReleaseBarrier)
		reply(handoff.NewReply(nil))
		return nil
	case *nodepb.HostCommand_SetReleaseMark:
		a.setReleaseMark(body.SetReleaseMark)
		reply(handoff.NewReply(nil))
		return nil
	case *nodepb.HostCommand_CheckHealth:
		go func() { reply(a.answerHealthCheck(body.CheckHealth)) }()
		return nil
	case *nodepb.HostCommand_Start:
		if err := a.verifyAssignment(body.Start.Assignment, ""); err != nil {
			return err
		}
	case *nodepb.HostCommand_Revoke:
		if sendReply := reply; a.checkRecordIntact(body.Revoke.VmId) != nil {
			reply = func(answer *nodepb.CommandReply) {
				answer.IsGrantUnused = false // The grant floor is unknown.
				sendReply(answer)
			}
		}
	}
	vmID, execute := lifecycle.BindCommand(a.machineConfig.Host, command, reply)
	switch {
	case execute == nil:
		return fmt.Errorf("the agent does not support a command of type %T with the unknown fields %.32x", command.Body, []byte(command.ProtoReflect().GetUnknown()))
	case vmID == 0:
		return errors.New("the command names no VM")
	case a.answerForHeldCopy(vmID, command, reply):
		return nil
	}
	a.getVM(vmID).Update(func(machine *handoff.Machine) {
		if execute(machine); command.GetAcknowledge() != nil {
			a.findOrCreateVM(vmID).acknowledgeEndState(command.GetAcknowledge().AttemptId)
		}
	})
	return nil
}
