package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

const (
	// waitRoundInterval is the least time between pre-copy rounds while the pause is
	// not permitted yet, and between keepalives during other waits.
	waitRoundInterval = 250 * time.Millisecond
)

// transfer is the source's goroutine for one attempt. It implements handoff.Transfer.
type transfer struct {
	source    *vmCopy
	command   *nodepb.StartAttempt
	attemptID uint64
	ctx       context.Context
	cancel    context.CancelFunc
	wake      chan struct{}
	// finished is closed when the goroutine no longer pauses or reads the guest,
	// and closed when it has also ended dirty tracking.
	finished, closed chan struct{}

	stream   *stream
	outgoing vmm.Outgoing
	// yieldsToPauses is set for a first round, which would fill the link's queue ahead of
	// other VMs' last messages. A VMM that pauses by itself would wait for its own pause.
	yieldsToPauses bool
	// limiter is nil without a bandwidth limit. It applies until precopyCtx ends, at the pause.
	limiter    *rate.Limiter
	precopyCtx context.Context
	endPrecopy context.CancelFunc

	sentBytes, pauseSentBytes       atomic.Uint64
	stopNs, transferNs, roundTripNs atomic.Int64
	roundCount, carriedCount        atomic.Uint32
	maxThrottle                     atomic.Pointer[float64]
}

// startTransfer starts the goroutine, which first waits for previous to close.
func startTransfer(source *vmCopy, command *nodepb.StartAttempt, previous *transfer) *transfer {
	t := &transfer{
		source:    source,
		command:   command,
		attemptID: command.Assignment.AttemptId,
		wake:      make(chan struct{}, 1),
		finished:  make(chan struct{}),
		closed:    make(chan struct{}),
	}
	t.ctx, t.cancel = context.WithCancel(source.ctx)
	t.precopyCtx, t.endPrecopy = context.WithCancel(t.ctx)
	t.maxThrottle.Store(new(float64))
	if limit := command.Options.GetBandwidthBytesPerSecond(); limit > 0 {
		t.limiter = rate.NewLimiter(rate.Limit(limit), vmm.MaxChunkBytes)
	}
	go func() {
		defer close(t.closed)
		if previous != nil {
			<-previous.closed
		}
		err := source.useInstance(t.run)
		close(t.finished)
		if err != nil {
			t.fail(err)
		}
		// Ending dirty tracking takes messages to the VMM, so it waits for the outcome.
		<-t.ctx.Done()
		if t.outgoing != nil {
			_ = t.outgoing.Close() // It fails only if the VMM is gone.
		}
	}()
	return t
}

// Wake implements handoff.Transfer.
func (t *transfer) Wake() { notify(t.wake) }

// Stop implements handoff.Transfer.
func (t *transfer) Stop() { t.cancel() }

// GetMetrics implements handoff.Transfer.
func (t *transfer) GetMetrics() *apiv1.AttemptMetrics {
	return &apiv1.AttemptMetrics{
		StopNs:              t.stopNs.Load(),
		TransferNs:          t.transferNs.Load(),
		CarriedRequestCount: t.carriedCount.Load(),
		SentBytes:           t.sentBytes.Load(),
		PauseSentBytes:      t.pauseSentBytes.Load(),
		PrecopyRoundCount:   t.roundCount.Load(),
		MaxThrottle:         *t.maxThrottle.Load(),
		RoundTripNs:         t.roundTripNs.Load(),
	}
}

func (t *transfer) fail(cause error) {
	if t.ctx.Err() == nil {
		t.source.vm.update(func(machine *handoff.Machine) { machine.FailTransfer(t.attemptID, cause) })
	}
}

func (t *transfer) run(instance vmm.Instance) (err error) {
	defer processors.Reserve()() // Disk requests must not wait behind the TLS handshake.
	v, command := t.source.vm, t.command
	event := newPhaseEvent(command.Assignment, v.agent.machineConfig.Host, command.Destination)
	v.agent.config.OnPhase(*event)
	destination := &handoff.Peer{Name: command.Destination, Address: command.DestinationAddress}
	if t.stream, err = v.agent.dialStream(t.ctx, destination, peerTimeout); err != nil {
		return err
	}
	t.stream.attemptID, t.stream.owner, t.stream.phaseEvent = t.attemptID, v, event
	v.runCallback(func() {
		if t.ctx.Err() == nil {
			v.stream = t.stream
		}
	})
	go func() {
		t.fail(fmt.Errorf("the stream to %s ended: %w", command.Destination, t.stream.readFrames(idleTimeout)))
	}()
	// Closing the stream interrupts a blocked write. Once State is sent, the stream
	// must instead stay open for the rest of the exchange.
	keepStream := context.AfterFunc(t.ctx, t.stream.close)

	prepare := t.newMessage(handoff.Kind_KIND_PREPARE)
	prepare.Assignment, prepare.SourceAddress = command.Assignment, v.agent.config.AdvertiseAddress
	if err := t.stream.sendMessage(prepare); err != nil {
		return err
	}
	// Allocating a large guest's memory can take longer than peerTimeout.
	if err := t.waitWithKeepalive(t.stream.launched); err != nil {
		return err
	}
	releaseSlot, err := t.takeFirstRoundSlot()
	if err != nil {
		return err
	}
	defer releaseSlot()
	if t.outgoing, err = instance.StartOutgoing(t.ctx, t.sendChunk); err != nil {
		return err
	}
	if err := t.precopy(releaseSlot); err != nil {
		return err
	}
	if err := t.pauseAndSend(instance); err != nil {
		return err
	}
	keepStream()
	t.stream.startLossProbes(t.ctx, time.Duration(t.roundTripNs.Load()), v.agent.priority.getPauseCount())
	return nil
}

func newPhaseEvent(assignment *nodepb.Assignment, source, destination string) *PhaseEvent {
	return &PhaseEvent{
		Phase:       PhasePrepare,
		VMName:      assignment.Spec.Name,
		AttemptID:   assignment.AttemptId,
		Source:      source,
		Destination: destination,
	}
}

func (t *transfer) newMessage(kind handoff.Kind) *handoff.Message {
	return &handoff.Message{Kind: kind, VmId: t.source.vm.id, AttemptId: t.attemptID}
}

func (t *transfer) sendChunk(parts ...[]byte) error {
	chunkBytes := 0
	for _, part := range parts {
		chunkBytes += len(part)
	}
	if t.yieldsToPauses {
		t.source.vm.agent.priority.waitForPauses(t.ctx)
	}
	if t.limiter != nil {
		if err := t.limiter.WaitN(t.precopyCtx, chunkBytes); err != nil && t.precopyCtx.Err() == nil {
			return err
		}
	}
	if t.sentBytes.Add(uint64(chunkBytes)); t.precopyCtx.Err() != nil {
		t.pauseSentBytes.Add(uint64(chunkBytes))
	} else {
		defer processors.Yield()
	}
	// The destination of a self-pausing VMM loads each device while the source saves the next.
	return t.stream.writeFrame(frameChunk, t.isSelfPausing(), parts...)
}

// pauseAndSend is the source's half of the pause, up to State.
func (t *transfer) pauseAndSend(instance vmm.Instance) error {
	pauseTime := time.Now()
	if err := t.pauseGuest(instance); err != nil {
		return fmt.Errorf("pause the guest: %w", err)
	}
	state := t.newMessage(handoff.Kind_KIND_STATE)
	for _, disk := range t.source.disks {
		state.Disks = append(state.Disks, disk.exportState())
		t.carriedCount.Add(uint32(disk.device.GetPendingCount()))
	}
	stopTime := time.Now()
	t.stopNs.Store(int64(stopTime.Sub(pauseTime)))
	t.stream.reachPhase(PhasePaused)
	if err := t.outgoing.SendFinal(t.ctx); err != nil {
		return err
	}
	t.transferNs.Store(int64(time.Since(stopTime)))
	return t.stream.sendMessage(state)
}

// pauseGuest returns with the vCPUs stopped and the disks suspended.
func (t *transfer) pauseGuest(instance vmm.Instance) error {
	var drain func() error
	if t.command.Options.GetMode() == apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
		drain = t.drainDisks
	} else if suspendFirst, ok := instance.(vmm.SuspendFirst); ok {
		return suspendFirst.SuspendAndPause(t.ctx, t.suspendDisks)
	}
	err := instance.Pause(t.ctx, drain)
	if err == nil {
		t.source.isRunnable.Store(false)
		err = t.checkDevicesStopped()
	}
	if err == nil {
		t.suspendDisks() // The VMM has normally stopped the queues already.
	}
	return err
}

func (t *transfer) suspendDisks() {
	t.source.isRunnable.Store(false)
	for _, disk := range t.source.disks {
		disk.suspend()
	}
}

// drainDisks waits for every pending request, as the baseline does.
func (t *transfer) drainDisks() error {
	for _, disk := range t.source.disks {
		drained := make(chan struct{})
		disk.device.Drain(func() { close(drained) })
		if err := t.waitWithKeepalive(drained); err != nil {
			return err
		}
	}
	return nil
}

// waitWithKeepalive waits for signal as long as the destination answers.
func (t *transfer) waitWithKeepalive(signal <-chan struct{}) error {
	for {
		select {
		case <-signal:
			return nil
		case <-t.ctx.Done():
			return t.ctx.Err()
		case <-time.After(waitRoundInterval):
			if err := t.synchronize(); err != nil {
				return err
			}
		}
	}
}
