package agent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
)

// maxQueuedMessages bounds the reports that wait for a slow controller.
const maxQueuedMessages = 4096

// controlSession is one connection to a controller.
type controlSession struct {
	queue  chan *nodepb.HostMessage
	cancel context.CancelCauseFunc
}

// enqueue never blocks. A full queue ends the session, which loses nothing: the
// next Hello carries the whole state.
func (s *controlSession) enqueue(message *nodepb.HostMessage) {
	if s == nil {
		return
	}
	select {
	case s.queue <- message:
	default:
		s.cancel(fmt.Errorf("more than %d messages wait for the controller", maxQueuedMessages))
	}
}

func (a *agent) serveController(ctx context.Context, link nodelink.HostStream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Each Hello has a new queue, so that no older report follows it.
	var session atomic.Pointer[controlSession]
	buildHello := func(bootCheck *nodepb.BootCheck) *nodepb.HostMessage {
		session.Store(&controlSession{queue: make(chan *nodepb.HostMessage, maxQueuedMessages), cancel: cancel})
		hello := a.attachSession(session.Load())
		hello.Origin, hello.BootCheck = origin.New(a.config.MachineID, a.runtime.path), bootCheck
		return &nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}}
	}
	message, bootChecks := buildHello(nil), make(chan *nodepb.BootCheck)
	go func() {
		for {
			command, err := link.Recv()
			if err != nil {
				cancel(err)
				return
			}
			if command.GetCheckBoot() == nil {
				a.handleCommand(session.Load(), command)
				continue
			}
			select {
			case bootChecks <- checkBoot(command.GetCheckBoot()):
			case <-ctx.Done():
			}
		}
	}()
	heartbeat := nodelink.NewHeartbeatTimer()
	defer heartbeat.Stop()
	for undeferredCount := 0; ; {
		if err := link.Send(message); err != nil {
			return err
		}
		select {
		case message = <-session.Load().queue:
		case bootCheck := <-bootChecks:
			message = buildHello(bootCheck)
		case <-heartbeat.C:
			heartbeat.ScheduleNext()
			message = &nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// One wait covers the messages that have queued meanwhile, so that a host
		// with continuous pauses still reports at full rate.
		if undeferredCount--; undeferredCount < 0 {
			a.priority.waitForPauses(ctx)
			undeferredCount = len(session.Load().queue)
		}
	}
}

func (a *agent) handleCommand(session *controlSession, command *nodepb.HostCommand) {
	reply := handoff.NewReplySender(command, session.enqueue)
	if start := command.GetStart(); start != nil {
		if err := a.verifyAssignment(start.Assignment); err != nil {
			reply(handoff.NewReply(err))
			return
		}
	}
	if vmID, execute := handoff.BindCommand(command, reply); execute != nil {
		if vmID == 0 {
			reply(handoff.NewReply(errors.New("the command names no VM")))
		} else {
			a.getVM(vmID).update(execute)
		}
		return
	}
	var err error
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_ControlGuest:
		go func() { reply(a.controlGuest(body.ControlGuest)) }()
		return
	case *nodepb.HostCommand_Describe:
		if current := a.getVM(body.Describe.VmId).getCopy(); current != nil {
			go func() { reply(&nodepb.CommandReply{Assignment: current.cloneAssignment()}) }()
			return
		}
		err = fmt.Errorf("%s has no copy of the VM", a.machineConfig.Host)
	case *nodepb.HostCommand_ReleaseBarrier:
		a.releaseBarrier(body.ReleaseBarrier)
	case *nodepb.HostCommand_UpdateSegments:
		if current := a.getVM(body.UpdateSegments.VmId).getCopy(); current != nil {
			go current.updateSegments(body.UpdateSegments.DiskId, body.UpdateSegments.Segments)
		}
	default:
		err = errors.New("this agent does not know the command")
	}
	reply(handoff.NewReply(err))
}

func (a *agent) controlGuest(command *nodepb.ControlCopy) *nodepb.CommandReply {
	current := a.getVM(command.VmId).getCopy()
	if current == nil {
		return handoff.NewReply(fmt.Errorf("the VM is not running on %s", a.machineConfig.Host))
	}
	status, err := current.controlGuest(command.Action)
	answer := handoff.NewReply(err)
	answer.GuestStatus = status
	return answer
}
