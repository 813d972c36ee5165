package handoff

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

// NewReplySender returns the function that answers command through send. It sends
// nothing if the controller expects no reply.
func NewReplySender(command *nodepb.HostCommand, send func(*nodepb.HostMessage)) func(*nodepb.CommandReply) {
	return func(reply *nodepb.CommandReply) {
		if command.CommandId != 0 {
			reply = proto.CloneOf(reply)
			reply.CommandId = command.CommandId
			send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: reply}})
		}
	}
}

// BindCommand returns the VM that command names, and the function that executes it
// on that VM's Machine. execute is nil for a command that the host handles itself.
func BindCommand(command *nodepb.HostCommand, reply func(*nodepb.CommandReply)) (vmID uint64, execute func(*Machine)) {
	vmID, run := bindBody(command, reply)
	if run == nil {
		return 0, nil
	}
	return vmID, func(m *Machine) {
		if command.Term != 0 && command.Term < m.record.Term {
			reply(NewReply(fmt.Errorf("the command is from term %d, and a leader of term %d has replaced it", command.Term, m.record.Term)))
			return
		}
		m.record.Term = max(m.record.Term, command.Term)
		run(m)
	}
}

func bindBody(command *nodepb.HostCommand, reply Reply) (vmID uint64, execute func(*Machine)) {
	addReply := func(run func(*Machine)) func(*Machine) {
		return func(m *Machine) {
			run(m)
			reply(NewReply(nil))
		}
	}
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_Start:
		return body.Start.Assignment.GetSpec().GetId(), func(m *Machine) { m.StartCopy(body.Start, reply) }
	case *nodepb.HostCommand_Stop:
		return body.Stop.VmId, func(m *Machine) { m.StopCopy(body.Stop, reply) }
	case *nodepb.HostCommand_Revoke:
		return body.Revoke.VmId, func(m *Machine) { reply(m.answerRevocation(body.Revoke)) }
	case *nodepb.HostCommand_Migrate:
		return body.Migrate.Assignment.GetSpec().GetId(), addReply(func(m *Machine) { m.StartAttempt(body.Migrate) })
	case *nodepb.HostCommand_Cancel:
		return body.Cancel.VmId, addReply(func(m *Machine) { m.CancelAttempt(body.Cancel.AttemptId) })
	case *nodepb.HostCommand_Acknowledge:
		return body.Acknowledge.VmId, addReply(func(m *Machine) { m.AcknowledgeResult(body.Acknowledge.AttemptId) })
	}
	return 0, nil
}
