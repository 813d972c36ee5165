package migration

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/agent/pacer"
	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

const (
	// minPacedBytes is the smallest chunk that can build a queue on the link.
	minPacedBytes = 32 << 10
	// queuedKeepaliveInterval applies while an attempt waits for its launch or a slot. On a busy
	// host, frequent keepalives of many attempts take the CPU time of the work that they wait for.
	queuedKeepaliveInterval = 2 * time.Second
)

// outgoingLink implements Link.
type outgoingLink struct {
	*stream
	destination *handoff.Peer
	ctx         context.Context
	// keepOpen keeps the end of ctx from closing the stream.
	keepOpen func() bool
	// limiter is nil without a bandwidth limit. It applies until precopyCtx ends, at the pause.
	limiter      *rate.Limiter
	precopyCtx   context.Context
	endPrecopy   context.CancelFunc
	paced        *pacer.Connection
	channelCount int
	// isInBulk is true during SendBulk.
	isInBulk bool
	// endAnnouncement is nil until AnnouncePause.
	endAnnouncement func()
}

// Dial is a Dialer.
func (e *Endpoint) Dial(ctx context.Context, command *nodepb.StartAttempt) (Link, error) {
	if err := e.preparations.waitForTurn(ctx); err != nil {
		return nil, err
	}
	defer processors.Reserve()() // Disk requests must not wait behind the TLS handshake.
	event := newPhaseEvent(command.Assignment, e.config.Host, command.Destination)
	e.reachPhase(*event, PhasePrepare)
	l := &outgoingLink{
		ctx: ctx, destination: &handoff.Peer{Name: command.Destination, Address: command.DestinationAddress},
	}
	flow := e.config.Pacer.NewFlow(command.Assignment.Spec.MemoryBytes)
	s, err := e.dialStream(ctx, e.config.Transport.WithReno().WithUnsentLimit(maxUnsentBytes).WithSocketControl(func(_, _ string, socket syscall.RawConn) error {
		l.paced = flow.AddSocket(socket)
		return nil
	}), l.destination, peerTimeout)
	if err != nil {
		return nil, attributeDialError(err)
	}
	s.key, s.phaseEvent = attemptKey{command.Assignment.Spec.Id, command.Assignment.AttemptId}, event
	s.flow, s.commitRepetitions = flow, make(chan *handoff.Message, 1)
	e.streams.Store(s.key, s)
	go func() {
		err := fmt.Errorf("the stream to %s ended: %w", command.Destination, s.readFrames(idleTimeout))
		e.config.GetVM(s.key.vmID).Update(func(machine *handoff.Machine) { machine.FailTransfer(s.key.attemptID, err) })
	}()
	// Closing the stream interrupts a blocked write.
	l.stream, l.keepOpen = s, context.AfterFunc(ctx, s.close)
	l.channelCount = min(GetChannelCount(command.Assignment.Spec.MemoryBytes), getCopyCPUCount())
	l.precopyCtx, l.endPrecopy = context.WithCancel(ctx)
	if limit := command.Options.GetBandwidthBytesPerSecond(); limit > 0 {
		l.limiter = rate.NewLimiter(rate.Limit(limit), vmm.MaxChunkBytes)
	}
	return l, nil
}

func attributeDialError(err error) error {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return handoff.AttributeError(handoff.SideDestination, err)
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return handoff.AttributeError(handoff.SideSource, err)
	}
	return err
}

// SendPrepare has no timeout of its own, because allocating a large guest's memory
// can take longer than peerTimeout. The destination bounds its launch.
func (l *outgoingLink) SendPrepare(prepare *handoff.Message) error {
	prepare.SourceAddress = l.endpoint.config.AdvertiseAddress
	if err := l.sendMessage(prepare); err != nil {
		return err
	}
	return l.waitWithKeepalive(func(ctx context.Context) error {
		select {
		case <-l.launched:
			go l.keepStandby(l.destination)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// waitWithKeepalive repeats wait until it succeeds, as long as the destination answers.
func (l *outgoingLink) waitWithKeepalive(wait func(context.Context) error) error {
	for {
		ctx, cancel := context.WithTimeout(l.ctx, queuedKeepaliveInterval)
		err := wait(ctx)
		if cancel(); err == nil {
			return nil
		}
		if _, err := l.WaitForChunkAck(); err != nil {
			return err
		}
	}
}

// SendBulk takes no slot if a bandwidth limit already paces the copy, or if the pacer bounds its channels.
func (l *outgoingLink) SendBulk(send func() error) error {
	if slots := l.endpoint.bulkSlots; l.limiter == nil && l.channelCount == 0 {
		if err := l.waitWithKeepalive(func(ctx context.Context) error { return slots.Acquire(ctx, 1) }); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	l.isInBulk = true
	defer func() { l.isInBulk = false }()
	return send()
}

func (l *outgoingLink) SendChunk(parts ...[]byte) error {
	if l.precopyCtx.Err() == nil {
		defer processors.Yield()
	}
	return l.sendPaced(l.stream, l.paced, parts, l.isInBulk, func() error { return l.writeFrame(frameChunk, false, parts...) })
}

// sendPaced runs write, which sends the chunk in parts on s, in a turn of its connection. Nothing waits in the pause.
func (l *outgoingLink) sendPaced(s *stream, connection *pacer.Connection, parts [][]byte, isBulk bool, write func() error) error {
	if l.precopyCtx.Err() != nil {
		return write()
	}
	byteCount := sumLengths(parts)
	if l.limiter != nil {
		if err := l.limiter.WaitN(l.precopyCtx, byteCount); err != nil && l.precopyCtx.Err() == nil {
			return err
		}
	}
	if isBulk {
		// It would fill the link's queue ahead of other VMs' last messages.
		l.endpoint.config.Pauses.WaitForPausesUntil(l.yieldCtx.Done())
	}
	if byteCount >= minPacedBytes {
		pieceBytes := min(byteCount, connection.GetMaxWriteBytes())
		connection.BeginWrite(l.yieldCtx, pieceBytes)
		defer connection.EndWrite()
		if pieceBytes < byteCount && l.yieldCtx.Err() == nil {
			return l.sendPieces(s, connection, parts, pieceBytes)
		}
	}
	return write()
}

// ReachPhase gets PhasePrecopy at the end of the first round.
func (l *outgoingLink) ReachPhase(phase Phase) {
	if phase == PhasePrecopy {
		l.flow.EndFirstRound()
	}
	l.stream.ReachPhase(phase)
}

func (l *outgoingLink) Flush() error { return l.useWriter(l.writer.Flush) }

func (l *outgoingLink) WaitForChunkAck() (report []byte, err error) {
	if err := l.writeFrame(frameSync, true); err != nil {
		return nil, err
	}
	select {
	case report := <-l.synced:
		return report, nil
	case <-time.After(peerTimeout):
		return nil, fmt.Errorf("%s is unreachable: no answer within %s", l.conn.Peer().Name, peerTimeout)
	case <-l.ctx.Done():
		return nil, l.ctx.Err()
	}
}

func (l *outgoingLink) AnnouncePause(lead time.Duration) error {
	l.endYielding()
	postponeCollection(lead)
	l.endAnnouncement = l.endpoint.config.Pauses.AnnouncePause(lead)
	context.AfterFunc(l.ctx, l.endAnnouncement)
	return l.writeFrame(framePauseNotice, false, []byte{byte(min(lead/leadUnit+1, math.MaxUint8))})
}

func (l *outgoingLink) BeginPause() error {
	l.endPrecopy()
	l.endYielding()
	// The priority of an announcement may have timed out.
	context.AfterFunc(l.ctx, l.endpoint.config.Pauses.BeginPause())
	if l.endAnnouncement != nil {
		l.endAnnouncement()
	}
	// After an announcement no acknowledgement is outstanding, so the notice can wait for the next flush.
	return l.writeFrame(framePauseNotice, l.endAnnouncement == nil)
}

func (l *outgoingLink) SendState(state *handoff.Message, roundTrip time.Duration) error {
	l.roundTrip.Store(int64(roundTrip))
	if err := l.sendMessage(state); err != nil {
		return err
	}
	l.keepOpen()
	l.startLossProbes(l.ctx, roundTrip)
	return nil
}
