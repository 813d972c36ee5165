package qemu

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

const (
	// QEMU stops the guest by itself once the dirty memory takes less than
	// downtime-limit to send. With zero it would stop after the first round, and
	// nothing else holds it back. See journal/decisions/qemu-switchover.md.
	initialDowntimeLimit = time.Millisecond
	// maxDowntimeLimit is the highest value that QEMU accepts.
	maxDowntimeLimit = 2000 * time.Second
	// thresholdInterval is how often QEMU converts downtime-limit to bytes.
	thresholdInterval = 100 * time.Millisecond
	// unlimitedBandwidth keeps QEMU's rate limiter, which sleeps for up to 100 ms,
	// out of the pause. The agent has its own.
	unlimitedBandwidth = 1 << 40
)

var errOutgoingEnded = errors.New("the outgoing migration has ended")

// outgoing implements precopy.Memory. Before the pause, QEMU blocks
// whenever no method is relaying.
type outgoing struct {
	instance *instance
	// stream is a FIFO that QEMU has open for reading too, at the latest from the pause on. Its
	// writes then never fail, which would make it resume the guest, even if the agent dies.
	// With multifd a socket replaces it, and a stream holder has that role.
	stream atomic.Pointer[os.File]
	// pageCopy is nil without multifd.
	pageCopy atomic.Pointer[pageCopy]
	paused   <-chan struct{}
	sink     vmm.ChunkSink
	// waitForChunkAck is that of the precopyStream behind sink.
	waitForChunkAck func() ([]byte, error)
	// relayMutex guards reads of stream, buffer, the input of repairer and the counts of zero pages.
	relayMutex              sync.Mutex
	isMostlyZero            bool
	unacknowledgedZeroPages int
	buffer                  []byte
	repairer                *streamRepairer
	// relayed is closed when relayFinal has returned relayErr, at the latest after cancelRelay.
	relayed     chan struct{}
	relayErr    error
	cancelRelay context.CancelCauseFunc

	// optionalKinds has the optional chunk kinds that the destination loads.
	optionalKinds []byte
	// inputSequence is that of the last console request that was sent.
	inputSequence uint64

	hasStarted    bool
	throttle      vcpuThrottle
	downtimeLimit time.Duration
	// nextRaiseTime is when QEMU has applied downtimeLimit.
	nextRaiseTime time.Time
	// consoleOffset is the end of the console log that was sent.
	consoleOffset  uint64
	remainingBytes atomic.Uint64
	// isPauseRequested is set by Instance.Pause. From then on only Resume may run the guest.
	isPauseRequested atomic.Bool

	// decided ends at the first call of end, or at Instance.Close.
	decided     context.Context
	markDecided context.CancelFunc

	endMutex sync.Mutex
	hasEnded atomic.Bool
}

// openStream returns the agent's end of the FIFO, or an fs.ErrNotExist.
func openStream(directory string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, streamFileName), os.O_RDONLY|unix.O_NONBLOCK, 0)
}

// createStreamFIFO does nothing if the FIFO exists.
func createStreamFIFO(directory string) error {
	return createFIFO(filepath.Join(directory, streamFileName))
}

func createOutgoing(ctx context.Context, i *instance, sink vmm.ChunkSink) (*outgoing, error) {
	// The FIFO is empty, because an earlier migration ends only once both sides have closed it.
	if err := createStreamFIFO(i.directory); err != nil {
		return nil, err
	}
	stream, err := openStream(i.directory)
	if err != nil {
		return nil, err
	}
	o := &outgoing{
		instance: i, paused: i.migration.reset(), sink: sink,
		buffer: make([]byte, streamBufferBytes), relayed: make(chan struct{}), downtimeLimit: initialDowntimeLimit,
	}
	o.stream.Store(stream)
	o.repairer = newStreamRepairer(func(output []byte) error { return o.sendChunk(chunkStream, output) })
	if err := o.repairer.openBlocks(i.directory, i.spec, i.variablesPath); err != nil {
		o.repairer.closeBlocks()
		return nil, errors.Join(err, stream.Close())
	}
	o.decided, o.markDecided = context.WithCancel(context.Background())
	ctx, o.cancelRelay = context.WithCancelCause(ctx)
	go func() {
		defer close(o.relayed)
		if err := o.relayFinal(ctx); err != nil {
			o.relayErr = cmp.Or(context.Cause(ctx), err)
		}
	}()
	return o, nil
}

// startMigration is part of the first round, because QEMU may pause the guest at
// any time afterwards.
func (o *outgoing) startMigration(ctx context.Context) error {
	i := o.instance
	if err := cmp.Or(i.confirmInput(ctx, true), i.collectConsole(ctx)); err != nil {
		return err
	}
	if err := o.sendConsole(); err != nil {
		return err
	}
	if err := o.sendInputRequests(); err != nil {
		return err
	}
	parameters := object{"downtime-limit": o.downtimeLimit.Milliseconds(), "max-bandwidth": unlimitedBandwidth}
	if err := i.qmp.execute(ctx, "migrate-set-parameters", parameters, nil); err != nil {
		return err
	}
	if c := o.pageCopy.Load(); c != nil {
		return o.startMultifd(ctx, c)
	}
	accessMode := os.O_RDWR
	if i.version.isAtLeast(9, 2) {
		if err := i.disableMultifd(ctx); err != nil {
			return err
		}
		// The agent's death then ends a pre-copy. It must not if canAbortInDirtyLog.
		accessMode = os.O_WRONLY
	}
	remote, err := os.OpenFile(o.stream.Load().Name(), accessMode, 0)
	if err != nil {
		return err
	}
	defer remote.Close()
	// An abandoned getfd would leave QEMU with a descriptor that nothing closes.
	if err := i.startDirtyLog(ctx, func() error { return i.startStream(context.WithoutCancel(ctx), "migrate", remote) }); err != nil {
		return err
	}
	return resizeStream(remote)
}

func (o *outgoing) Paused() <-chan struct{} { return o.paused }

// IsPaused implements precopy.SelfPause.
func (o *outgoing) IsPaused() bool { return o.isPaused() }

func (o *outgoing) isPaused() bool {
	select {
	case <-o.paused:
		return true
	default:
		return false
	}
}

// RaisePauseThreshold implements precopy.SelfPause. It doubles downtime-limit as often as QEMU reads it. maxBytes applies only
// with multifd, since the limit otherwise is a time at a rate that QEMU measures. After a `stop`,
// QEMU would instead sync its dirty bitmap up to three times in the pause.
func (o *outgoing) RaisePauseThreshold(ctx context.Context, maxBytes uint64) error {
	if time.Now().Before(o.nextRaiseTime) {
		return nil
	}
	limit := 2 * o.downtimeLimit
	if o.pageCopy.Load() != nil { // QEMU's rate is then fixed, and far below the link's.
		limit = max(limit, time.Duration(o.GetRemainingBytes()/thresholdBytesPerMillisecond)*time.Millisecond)
		limit = time.Duration(min(uint64(limit.Milliseconds()), maxBytes/thresholdBytesPerMillisecond+1)) * time.Millisecond
	}
	o.downtimeLimit, o.nextRaiseTime = min(limit, maxDowntimeLimit), time.Now().Add(thresholdInterval)
	return o.instance.qmp.execute(ctx, "migrate-set-parameters", object{"downtime-limit": o.downtimeLimit.Milliseconds()}, nil)
}

// SendRound relays the stream until QEMU's next sync of its dirty bitmap.
func (o *outgoing) SendRound(ctx context.Context) (err error) {
	var info migrationInfo
	if !o.hasStarted {
		o.hasStarted = true
		if err := o.startMigration(ctx); err != nil {
			return err
		}
	}
	// The first sync belongs to the setup.
	_, startPass, _ := o.instance.migration.getState()
	c := o.pageCopy.Load()
	if c != nil {
		err = o.copyRound(ctx, c, max(startPass, 1))
	} else if !o.isPaused() {
		err = o.relayRound(ctx, max(startPass, 1))
	}
	if err == nil && !o.isPaused() {
		err = o.instance.confirmInput(ctx, false)
	}
	if err == nil && !o.isPaused() {
		info, err = o.instance.queryMigration(ctx)
	}
	if c != nil { // QEMU counts what it has named as sent.
		info.RAM.RemainingBytes += c.reader.dirtyLog.CountPages() * pageBytes
	}
	if o.isPaused() {
		info = migrationInfo{}
	} else if err == nil && isFinalStatus(info.Status) {
		err = addOutput(fmt.Errorf("QEMU's migration is %s before the pause: %q", info.Status, info.ErrorDescription), o.instance.output)
	}
	o.remainingBytes.Store(info.RAM.RemainingBytes)
	return cmp.Or(err, o.throttle.getError())
}

func (o *outgoing) GetRemainingBytes() uint64 { return o.remainingBytes.Load() }

// relayFinal passes on the rest of the stream from the pause on. It waits for no
// call, because QEMU takes no command until it has written all of it.
func (o *outgoing) relayFinal(ctx context.Context) error {
	select {
	case <-o.paused:
		go o.throttle.stop()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c := o.pageCopy.Load(); c != nil {
		c.reader.permitAllPages()
	}
	status, err := o.relayUntil(ctx, func(uint64) bool { return false })
	if o.instance.isSuspendAbort(err) {
		// The abort can precede the event. The destination's QEMU rejects a truncated stream.
		status, err = statusCompleted, nil
	}
	if err != nil {
		return err
	}
	if status != statusCompleted {
		return addOutput(fmt.Errorf("QEMU's migration is %s, expected %s", status, statusCompleted), o.instance.output)
	}
	// The event follows QEMU's last write, and precedes the end of the stream by milliseconds.
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	return cmp.Or(o.relayAvailable(ctx), o.repairer.checkComplete())
}

// relayAvailable empties the stream without waiting. It needs relayMutex.
func (o *outgoing) relayAvailable(ctx context.Context) error {
	for {
		count, err := readAvailable(o.stream.Load(), o.buffer)
		if o.decided.Err() != nil { // As in relayUntil.
			return errOutgoingEnded
		} else if err != nil || count == 0 {
			return err
		}
		if err := o.repairer.relayBytes(ctx, o.buffer[:count]); err != nil {
			return err
		}
	}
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
	if err := o.sendInputRequests(); err != nil {
		return err
	}
	if err := o.sendPendingInput(); err != nil {
		return err
	}
	if err := o.sendGuestState(ctx); err != nil {
		return err
	}
	return o.sendChunk(chunkEnd)
}

func (o *outgoing) sendPendingInput() error {
	if o.instance.serial == nil {
		return nil
	}
	text, err := o.instance.serial.input.peekPendingInput()
	if err != nil || len(text) == 0 {
		return err
	}
	return o.sendChunk(chunkConsoleInput, text)
}

func (o *outgoing) sendChunk(kind byte, parts ...[]byte) error {
	return o.sink(append([][]byte{{chunkFormatVersion, kind}}, parts...)...)
}

func (o *outgoing) sendConsole() error {
	text, endOffset := o.instance.console.getTail(o.consoleOffset)
	if len(text) == 0 {
		return nil
	}
	o.consoleOffset = endOffset
	return o.sendChunk(chunkConsole, binary.LittleEndian.AppendUint64(nil, endOffset), text)
}

// relayUntil passes the stream to the sink until isDone or a final status, and returns the status.
func (o *outgoing) relayUntil(ctx context.Context, isDone func(pass uint64) bool) (string, error) {
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	stream := o.stream.Load()
	interruptRead := func() { _ = stream.SetReadDeadline(time.Now()) } // The next read reports a closed file.
	defer context.AfterFunc(ctx, interruptRead)()
	for {
		// The deadline is cleared first, so that no interruption is overwritten.
		if err := stream.SetReadDeadline(time.Time{}); err != nil {
			return "", err
		}
		status, pass, changed := o.instance.migration.getState()
		if err := ctx.Err(); err != nil || isFinalStatus(status) || isDone(pass) {
			return status, err
		}
		stop := context.AfterFunc(changed, interruptRead)
		count, err := stream.Read(o.getReadBuffer())
		stop()
		switch {
		case o.decided.Err() != nil:
			// discardStream now reads the same FIFO, so the destination would get a stream with gaps.
			err = errOutgoingEnded
		case err == nil:
			o.recordRead(o.buffer[:count])
			err = o.repairer.relayBytes(ctx, o.buffer[:count])
		case errors.Is(err, os.ErrDeadlineExceeded):
			err = nil
		case errors.Is(err, io.EOF):
			// The final status is on its way over QMP.
			err = o.instance.waitForChange(ctx, changed)
		}
		if err != nil {
			return "", err
		}
	}
}

// end returns once QEMU has ended the migration, completed or not.
func (o *outgoing) end(ctx context.Context) error {
	o.markDecided()
	o.endMutex.Lock()
	defer o.endMutex.Unlock()
	if o.hasEnded.Load() {
		return nil
	}
	o.throttle.stop()
	o.cancelRelay(nil)
	<-o.relayed
	o.repairer.closeBlocks()
	c := o.pageCopy.Load()
	if c != nil {
		unblockCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		go o.unblockMultifd(unblockCtx, c)
	}
	err := o.instance.endMigration(ctx, discardStream(o.stream.Load()))
	if err == nil {
		c.close(unmapDelay)
	}
	if err == nil && !o.isPauseRequested.Load() {
		err = o.instance.undoSelfPause(ctx)
	}
	o.hasEnded.Store(err == nil)
	return err
}

// discardStream reads stream until QEMU has closed it, then closes it and the
// returned channel. In the final phase QEMU takes no command while a write is blocked.
func discardStream(stream *os.File) <-chan struct{} {
	discarded := make(chan struct{})
	go func() {
		defer close(discarded)
		defer stream.Close()
		for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
			_ = stream.SetReadDeadline(time.Time{}) // The read reports a closed file.
			_, err = io.Copy(io.Discard, stream)
		}
	}()
	return discarded
}
