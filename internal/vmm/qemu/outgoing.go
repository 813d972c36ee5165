package qemu

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/vmm"
)

const (
	// QEMU stops the guest by itself once the dirty memory takes less than
	// downtime-limit to send. With zero it would stop after the first round, and
	// nothing else holds it back. Below these values, a round is mostly its bitmap
	// sync, and does not shorten the pause. See journal/qemu-rounds.md.
	initialDowntimeLimit        = 5 * time.Millisecond
	initialMultifdDowntimeLimit = 2 * time.Millisecond
	// maxDowntimeLimit is the highest value that QEMU accepts.
	maxDowntimeLimit = 2000 * time.Second
	// thresholdInterval is how often QEMU converts downtime-limit to bytes.
	thresholdInterval = 100 * time.Millisecond
)

// outgoing implements precopy.Memory. Before the pause, QEMU blocks
// whenever no method is relaying.
type outgoing struct {
	instance *instance
	link     vmm.Stream
	// ctx ends with the migration, or for the error of a worker. precopyCtx also ends at the pause.
	ctx, precopyCtx context.Context
	cancel          context.CancelCauseFunc
	// workers relay the multifd channels, and throttle.
	workers sync.WaitGroup
	paused  <-chan struct{}

	// relayMutex guards streams, reads of the main stream, rewriter and input.
	relayMutex sync.Mutex
	streams    streamSet
	// rewriter is nil until the first round.
	rewriter *streamRewriter
	// input has the bytes of the main stream that rewriter has not consumed.
	input []byte
	// relayed is closed when relayFinal has returned relayErr, at the latest after cancel.
	relayed  chan struct{}
	relayErr error

	canTrace bool
	// throttle is nil until the first SetThrottle with canTrace.
	throttle atomic.Pointer[float64]
	// isThrottleIdle is set once auto-converge has declined to throttle.
	isThrottleIdle bool
	// resetsTLBs is true if each bitmap sync resets all TLB entries of a guest with a pageVerifier.
	resetsTLBs bool
	// endedGeneration is that of the pageVerifier at the end of the previous round.
	endedGeneration int

	downtimeLimit time.Duration
	// roundTime is the time between the ends of the last two rounds.
	roundTime    time.Duration
	roundEndTime time.Time
	// nextRaiseTime is when QEMU has applied downtimeLimit.
	nextRaiseTime time.Time
	// consoleOffset is the end of the console log that was sent.
	consoleOffset  uint64
	remainingBytes atomic.Uint64
	// isPauseRequested is set by Instance.Pause. From then on only Resume may run the guest.
	isPauseRequested atomic.Bool

	endMutex sync.Mutex
	hasEnded atomic.Bool
}

func newOutgoing(ctx context.Context, i *instance, link vmm.Stream) *outgoing {
	o := &outgoing{
		instance: i, link: link, paused: i.migration.reset(), input: make([]byte, 0, 2*streamBufferBytes),
		relayed: make(chan struct{}), downtimeLimit: initialDowntimeLimit, endedGeneration: -1,
	}
	o.ctx, o.cancel = context.WithCancelCause(ctx)
	precopyCtx, endPrecopy := context.WithCancel(o.ctx)
	o.precopyCtx = precopyCtx
	go func() {
		defer close(o.relayed)
		select {
		case <-o.paused:
		case <-o.ctx.Done():
		}
		endPrecopy()
		o.relayErr = o.relayFinal()
	}()
	return o
}

func (o *outgoing) startWorker(work func() error) {
	o.workers.Go(func() {
		if err := work(); err != nil {
			o.cancel(err)
		}
	})
}

func (o *outgoing) Paused() <-chan struct{} { return o.paused }

func (o *outgoing) isPaused() bool { return isClosed(o.paused) }

// RaisePauseThreshold lets QEMU pause with twice the memory of the last round, and
// doubles that as often as QEMU reads it. After a `stop`, QEMU would instead sync its dirty
// bitmap up to three times in the pause.
func (o *outgoing) RaisePauseThreshold(ctx context.Context, budget time.Duration) error {
	if time.Now().Before(o.nextRaiseTime) {
		return nil
	}
	o.downtimeLimit, o.nextRaiseTime = min(2*max(o.downtimeLimit, min(o.roundTime, budget)), maxDowntimeLimit), time.Now().Add(thresholdInterval)
	return o.instance.setParameters(ctx, object{"downtime-limit": o.downtimeLimit.Milliseconds()})
}

// SendRound relays the stream until QEMU's next sync of its dirty bitmap.
func (o *outgoing) SendRound(ctx context.Context) error {
	_, err := o.sendRound(ctx)
	return err
}

func (o *outgoing) sendRound(ctx context.Context) (info migrationInfo, err error) {
	// The first sync belongs to the setup.
	_, startPass, _ := o.instance.migration.getState()
	if o.rewriter == nil {
		if err := o.startMigration(ctx); err != nil {
			return info, err
		}
	}
	if !o.isPaused() {
		_, err = o.relayUntil(func(pass uint64) bool { return pass > max(startPass, 1) || o.isPaused() })
	}
	if err == nil && !o.isPaused() {
		if verifier := o.rewriter.pages.verifier; o.resetsTLBs {
			// The sync that has ended this round follows all pages of endedGeneration. The next
			// one follows those up to now, because its event comes after the reply below.
			verifier.verifyPages(o.endedGeneration)
			o.endedGeneration = verifier.endGeneration()
		}
		info, err = o.instance.queryMigration(ctx)
	}
	if o.isPaused() {
		info = migrationInfo{}
	} else if err == nil && isFinalStatus(info.Status) {
		err = addOutput(fmt.Errorf("QEMU's migration is %s before the pause: %q", info.Status, info.ErrorDescription), o.instance.output)
	}
	o.roundTime, o.roundEndTime = time.Since(o.roundEndTime), time.Now()
	o.remainingBytes.Store(info.RAM.RemainingBytes)
	return info, err
}

func (o *outgoing) GetRemainingBytes() uint64 { return o.remainingBytes.Load() }

// relayFinal passes on the rest of the stream from the pause on. It waits for no
// call, because QEMU takes no command until it has written all of it.
func (o *outgoing) relayFinal() error {
	status, err := o.relayUntil(func(uint64) bool { return false })
	if err != nil {
		return err
	}
	if status != statusCompleted {
		return addOutput(fmt.Errorf("QEMU's migration is %s, expected %s", status, statusCompleted), o.instance.output)
	}
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	// The event follows QEMU's last write, and precedes the end of the stream by milliseconds.
	for count := 1; count > 0 && err == nil; {
		if count, err = readAvailable(o.streams.streams[0], o.getReadBuffer()); err == nil {
			err = o.relayInput(count)
		}
	}
	if err == nil && o.rewriter.position != inDevices {
		return errIncomplete
	}
	return err
}

// SendFinal waits until QEMU has completed the migration. The console follows
// while the destination loads the devices.
func (o *outgoing) SendFinal(ctx context.Context) error {
	select {
	case <-o.relayed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if o.relayErr != nil {
		return o.relayErr
	}
	if err := o.instance.collectConsole(ctx); err != nil {
		return err
	}
	if err := o.sendConsole(); err != nil {
		return err
	}
	if err := o.sendGuestState(); err != nil {
		return err
	}
	return o.sendChunk(chunkEnd)
}

func (o *outgoing) sendChunk(kind byte, parts ...[]byte) error {
	if err := o.link.SendChunk(append([][]byte{{chunkFormatVersion, kind}}, parts...)...); err != nil {
		return err
	}
	return o.link.Flush() // The destination loads each device while the source saves the next.
}

func (o *outgoing) sendStream(output []byte) error {
	return cmp.Or(o.sendChunk(chunkStream, output), context.Cause(o.ctx))
}

func (o *outgoing) sendConsole() error {
	text, endOffset := o.instance.console.getTail(o.consoleOffset)
	if len(text) == 0 {
		return nil
	}
	o.consoleOffset = endOffset
	return o.sendChunk(chunkConsole, binary.LittleEndian.AppendUint64(nil, endOffset), text)
}

func (o *outgoing) getReadBuffer() []byte {
	return o.input[len(o.input):min(cap(o.input), len(o.input)+streamBufferBytes)]
}

// relayInput takes the count bytes that were read into getReadBuffer.
func (o *outgoing) relayInput(count int) error {
	rest, err := o.rewriter.rewrite(o.input[:len(o.input)+count])
	if err != nil {
		return err
	} else if len(rest) == cap(o.input) {
		return errIncomplete
	}
	o.input = append(o.input[:0], rest...)
	return nil
}

// relayUntil relays the main stream until isDone or a final status, and returns the status.
func (o *outgoing) relayUntil(isDone func(pass uint64) bool) (string, error) {
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	if len(o.streams.streams) == 0 {
		return "", cmp.Or(context.Cause(o.ctx), errors.New("the guest has stopped before its migration began"))
	}
	stream := o.streams.streams[0]
	interruptRead := func() { _ = stream.SetReadDeadline(time.Now()) } // The next read reports a closed file.
	defer context.AfterFunc(o.ctx, interruptRead)()
	for {
		// The deadline is cleared first, so that no interruption is overwritten.
		if err := stream.SetReadDeadline(time.Time{}); err != nil {
			return "", err
		}
		status, pass, changed := o.instance.migration.getState()
		if err := context.Cause(o.ctx); err != nil || isFinalStatus(status) || isDone(pass) {
			return status, err
		}
		stop := context.AfterFunc(changed, interruptRead)
		count, err := stream.Read(o.getReadBuffer())
		stop()
		switch {
		case err == nil:
			err = o.relayInput(count)
		case errors.Is(err, os.ErrDeadlineExceeded):
			err = nil
		case errors.Is(err, io.EOF):
			// The final status is on its way over QMP.
			err = o.instance.waitForChange(o.ctx, changed)
		}
		if err != nil {
			o.cancel(err) // A later call must not continue after the bytes that were lost.
			return "", context.Cause(o.ctx)
		}
	}
}

// end returns once QEMU has ended the migration, completed or not.
func (o *outgoing) end(ctx context.Context) error {
	o.endMutex.Lock()
	defer o.endMutex.Unlock()
	if o.hasEnded.Load() {
		return nil
	}
	o.cancel(nil)
	<-o.relayed
	o.streams.startDiscarding()
	err := o.instance.endMigration(ctx, &o.streams)
	if err == nil && o.streams.listener != nil {
		err = o.instance.resetCapabilities(ctx)
	}
	if err == nil && !o.isPauseRequested.Load() {
		err = o.instance.undoSelfPause(ctx)
	}
	o.hasEnded.Store(err == nil)
	return err
}

// close releases the agent's resources, and leaves QEMU's migration as it is.
func (o *outgoing) close() {
	o.cancel(nil)
	go func() {
		<-o.relayed
		o.streams.close()
	}()
}
