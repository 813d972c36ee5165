package agent

import (
	"context"
	"fmt"
	"sync/atomic"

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
	// acceptsNetworkReports is set by the stream's first network peers, before which the leader expects no report.
	acceptsNetworkReports atomic.Bool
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
		hello.Origin, hello.BootCheck = origin.New(a.config.MachineID, a.runtime.resolvedPath), bootCheck
		hello.Origin.KernelBootId, hello.Origin.PidNamespace = a.runtime.kernelBootID, a.runtime.pidNamespace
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
			a.priority.WaitForPauses()
			undeferredCount = len(session.Load().queue)
		}
	}
}
