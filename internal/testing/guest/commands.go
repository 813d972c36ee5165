package guest

import (
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/rawsocket"
	"drainless/internal/platform/realtime"
	"drainless/internal/vmm/standin/control"
)

const noDescriptor = -1

// acceptAgent replaces the control connection. The previous agent's unread
// commands are discarded, so none takes effect after the new agent's.
func (p *process) acceptAgent() error {
	connection, _, err := unix.Accept4(control.ListenerDescriptor, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if err != nil {
		slog.Warn("accept a control connection", "error", err)
		return nil
	}
	p.disconnectAgent()
	p.connection = connection
	return p.poller.addDescriptor(connection, 0)
}

// disconnectAgent ends throttling, which no agent would end otherwise.
func (p *process) disconnectAgent() {
	if p.connection != noDescriptor {
		_ = unix.Close(p.connection) // It also leaves the epoll set.
	}
	p.connection, p.waitingRequest = noDescriptor, control.Request{}
	p.setThrottle(0)
}

func (p *process) setThrottle(fraction float64) {
	if p.isRunning {
		p.machine.executeSteps(0) // The time so far counts at the previous rate.
		p.machine.markRegistersDirty()
	}
	p.machine.throttle.fraction = fraction
}

func (p *process) receiveCommand() {
	messageBytes, err := rawsocket.Read(p.connection, p.message[:])
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	if err != nil || messageBytes == 0 {
		p.disconnectAgent()
		return
	}
	request, err := control.ParseRequest(p.message[:messageBytes])
	if err != nil {
		slog.Warn("closing the control connection", "error", err)
		// An agent of another version then reports the version, not an exit.
		p.sendReply(control.Reply{Result: control.ResultFailed, Reason: err.Error()})
		p.disconnectAgent()
		return
	}
	p.executeCommand(request)
}

func (p *process) executeCommand(request control.Request) {
	reply := control.Reply{Sequence: request.Sequence}
	switch request.Command {
	case control.Attach:
		p.notifyLinks() // A new agent means new back ends.
		p.sendAttachment(reply)
		return
	case control.WaitReady:
		p.waitingRequest = request
		p.finishCommands()
		return
	case control.Pause:
		p.stopCPU()
		p.shouldRunQueues, p.waitingRequest = false, request
		for _, l := range p.links {
			l.requestStop(request.Argument == control.DevicesSuspended)
		}
		p.finishCommands()
		return
	case control.StopCPU:
		p.stopCPU()
	case control.Resume:
		if !p.mapping.IsLoaded() {
			reply.Result, reply.Reason = control.ResultFailed, "the guest cannot resume before its incoming migration has finished"
			break
		}
		// A disk that starts takes the new epoch, so the proof must end before the links learn of Resume.
		if err := control.SaveMilestone(control.MayHaveStepped); err != nil {
			reply.Result, reply.Reason = control.ResultFailed, "save the milestone: "+err.Error()
			break
		}
		p.isResuming, p.shouldRunQueues, p.mustRecordSuspend, p.waitingRequest = !p.isRunning, true, false, request
		p.notifyLinks()
		p.finishCommands()
		return
	case control.SetThrottle:
		p.setThrottle(float64(request.Argument) / control.FullThrottle)
	case control.GetStatus:
		if p.isRunning {
			p.machine.applyCommand(request.Command)
		}
	case control.StartWorkload, control.FinishWorkload, control.Shutdown:
		if !p.isRunning {
			reply.Result = control.ResultPaused
			break
		}
		p.machine.applyCommand(request.Command)
	}
	p.sendReply(reply)
}

func (p *process) stopCPU() {
	if p.isResuming = false; p.isRunning {
		p.machine.pause()
		p.isRunning, p.mustRecordSuspend = false, true
	}
}

// startCPU takes the step that ends a pause.
func (p *process) startCPU() {
	p.machine.resume(p.mapping.GetClockShift())
	p.isRunning, p.isResuming = true, false
	rawsocket.SignalEventfd(p.interrupt) // The caller may be a link, while runLoop waits.
}

func (p *process) notifyLinks() {
	for _, l := range p.links {
		l.notify()
	}
}

// finishCommands completes a Pause, a Resume or a WaitReady, if the links now allow it.
func (p *process) finishCommands() {
	isSuspended, isConnected, hasFinishedStarts := !p.shouldRunQueues, true, true
	var connectionFailure string
	for _, l := range p.links {
		isSuspended = isSuspended && (l.state == deviceStopped || l.state == deviceSuspended)
		isConnected = isConnected && l.isConnected
		// As under QEMU, the guest runs on without a disk that cannot start.
		hasFinishedStarts = hasFinishedStarts && (l.state == deviceRunning || l.err != nil)
		if !l.isConnected && l.err != nil && p.waitingRequest.Command == control.WaitReady {
			connectionFailure = fmt.Sprintf("connect disk %d: %v", l.disk.index, l.err)
		}
	}
	if isSuspended && p.mustRecordSuspend {
		p.mustRecordSuspend = false
		var carriedCount uint32
		for _, d := range p.machine.disks {
			carriedCount += d.countCarriedRequests()
		}
		p.machine.history.RecordSuspend(clock.Now(), carriedCount)
	}
	if p.isResuming && hasFinishedStarts && p.mapping.ClaimStep() {
		p.startCPU()
	}
	reply := control.Reply{Sequence: p.waitingRequest.Sequence}
	switch command := p.waitingRequest.Command; {
	case command == control.Pause && isSuspended, command == control.WaitReady && isConnected:
	case command == control.Resume && p.isRunning:
		defer realtime.LowerCallingThread() // The workload must not compete with other pauses.
	case connectionFailure != "":
		reply.Result, reply.Reason = control.ResultFailed, connectionFailure
	default:
		return
	}
	p.waitingRequest = control.Request{}
	p.sendReply(reply)
}

func (p *process) encodeReply(reply control.Reply) []byte {
	if p.mapping.IsLoaded() {
		reply.Status = p.machine.getStatus()
	}
	return reply.Append(p.message[:0])
}

// sendReply ignores a failure. An agent that is gone shows at the next read, and
// a full socket holds only replies to cancelled calls.
func (p *process) sendReply(reply control.Reply) {
	_, _ = rawsocket.Write(p.connection, p.encodeReply(reply))
}

func (p *process) sendAttachment(reply control.Reply) {
	descriptors := [control.AttachedCount]int{
		control.AttachedMemory:       int(p.memoryFile.Fd()),
		control.AttachedSharedRegion: int(p.sharedFile.Fd()),
		control.AttachedProcess:      p.pidfd,
	}
	if err := unix.Sendmsg(p.connection, p.encodeReply(reply), unix.UnixRights(descriptors[:]...), nil, unix.MSG_NOSIGNAL); err != nil {
		slog.Warn("send descriptors to the agent", "error", err)
		reply.Result, reply.Reason = control.ResultFailed, "send descriptors: "+err.Error()
		p.sendReply(reply)
	}
}
