package handoff

import (
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
)

// NewReplySender returns the function that answers command through send. It sends
// nothing if the controller expects no reply.
func NewReplySender(command *apiv1.HostCommand, send func(*apiv1.HostMessage)) func(*apiv1.CommandReply) {
	return func(reply *apiv1.CommandReply) {
		if command.CommandId != 0 {
			reply = proto.CloneOf(reply)
			reply.CommandId = command.CommandId
			send(&apiv1.HostMessage{Body: &apiv1.HostMessage_Reply{Reply: reply}})
		}
	}
}

// BindCommand returns the VM that command names, and the function that executes it
// on that VM's Machine. execute is nil for a command that the host handles itself.
func BindCommand(command *apiv1.HostCommand, reply func(*apiv1.CommandReply)) (vmID uint64, execute func(*Machine)) {
	addReply := func(run func(*Machine)) func(*Machine) {
		return func(m *Machine) {
			run(m)
			reply(NewReply(nil))
		}
	}
	switch body := command.Body.(type) {
	case *apiv1.HostCommand_Start:
		return body.Start.Assignment.GetSpec().GetId(), func(m *Machine) { m.StartCopy(body.Start, reply) }
	case *apiv1.HostCommand_Stop:
		return body.Stop.VmId, func(m *Machine) { m.StopCopy(body.Stop, reply) }
	case *apiv1.HostCommand_Revoke:
		return body.Revoke.VmId, func(m *Machine) { reply(NewReply(m.RevokeGrants(body.Revoke))) }
	case *apiv1.HostCommand_Migrate:
		return body.Migrate.Assignment.GetSpec().GetId(), addReply(func(m *Machine) { m.StartAttempt(body.Migrate) })
	case *apiv1.HostCommand_Cancel:
		return body.Cancel.VmId, addReply(func(m *Machine) { m.CancelAttempt(body.Cancel.AttemptId) })
	case *apiv1.HostCommand_Acknowledge:
		return body.Acknowledge.VmId, addReply(func(m *Machine) { m.AcknowledgeResult(body.Acknowledge.AttemptId) })
	}
	return 0, nil
}
