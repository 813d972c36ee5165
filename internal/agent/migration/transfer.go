// Package migration moves a VM's state between two hosts. A Transfer is the
// source's order of events, and is deterministic. An Endpoint has the connections.
package migration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/task"
	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

const (
	// keepaliveInterval is the time between two messages of a source that waits.
	keepaliveInterval = 250 * time.Millisecond
	// A round trip is too long only if it stays so for this long after its first sample.
	roundTripSampleTime = time.Second
	// minSignificantRoundTrip is the round trip below which scheduling dominates the distance.
	minSignificantRoundTrip = 5 * time.Millisecond
	// The guest's stop, last memory and start are expected to take this share of the pause deadline.
	pauseWorkDivisor = 8
)

// Link is the source's end of an attempt's connection. Its methods are for work.
type Link interface {
	// SendPrepare returns once the destination's VMM can take chunks.
	SendPrepare(prepare *handoff.Message) error
	// These are as in vmm.Stream.
	SendChunk(parts ...[]byte) error
	Flush() error
	WaitForChunkAck() (report []byte, err error)
	SendBulk(send func() error) error
	OpenChannels() ([]vmm.Channel, error)
	// SupportsMarkers reports whether the destination knows the markers of package pages.
	SupportsMarkers() bool
	// AnnouncePause gives both hosts priority, once something is flushed, for a pause that begins after lead.
	AnnouncePause(lead time.Duration) error
	// BeginPause lifts the bandwidth limit, and tells the destination, whose acknowledgements then wait for no store node.
	BeginPause() error
	// SendState keeps the connection open for the rest of the exchange.
	SendState(state *handoff.Message, roundTrip time.Duration) error
	// BeginCompletions has onClose called when the connection has ended.
	BeginCompletions(onClose func())
	SendCompletions(completions *handoff.Completions) error
	ReachPhase(phase Phase)
}

// Dialer connects to the destination of command. The Link fails the attempt if
// the connection ends, and is closed if ctx ends before SendState.
type Dialer func(ctx context.Context, command *nodepb.StartAttempt) (Link, error)

// TransferConfig describes one attempt.
type TransferConfig struct {
	Command   *nodepb.StartAttempt
	MaxPause  time.Duration
	Machine   *handoff.Machine
	Scheduler task.Scheduler
	Dial      Dialer
	// DiskBaseline goes to the destination.
	DiskBaseline *apiv1.DiskBaseline
	// OnPause is a callback that runs when the pause begins.
	OnPause func()
}

// Transfer is the source's side of one attempt. It implements
// handoff.Transfer, and vmm.Stream for the driver.
type Transfer struct {
	config    TransferConfig
	attemptID uint64
	ctx       context.Context
	cancel    context.CancelFunc
	wake      chan struct{}

	link        Link
	volumes     *volume.Set
	isSuspended bool
	// barrierTime is zero unless a barrier has been released.
	barrierTime       time.Time
	hasAnnouncedPause bool
	// state is the message that ConfirmPause has prepared.
	state               *handoff.Message
	pauseTime, stopTime time.Time

	mutex   sync.Mutex
	metrics *apiv1.AttemptMetrics
	// throttle is the current fraction. metrics.ThrottledNs has the time before throttleTime.
	throttle     float64
	throttleTime time.Time
	round        round
	// forwarder is nil until the pause is confirmed.
	forwarder *volume.Forwarder
}

// NewTransfer returns a Transfer that ends with ctx or Stop.
func NewTransfer(ctx context.Context, config TransferConfig) *Transfer {
	t := &Transfer{config: config, attemptID: config.Command.Assignment.AttemptId, wake: make(chan struct{}, 1), metrics: &apiv1.AttemptMetrics{IsDiskImpactMeasured: true}}
	t.ctx, t.cancel = context.WithCancel(ctx)
	return t
}

// Wake implements handoff.Transfer.
func (t *Transfer) Wake() { task.SendSignal(t.wake) }

// Stop implements handoff.Transfer.
func (t *Transfer) Stop() { t.cancel() }

// GetMetrics implements handoff.Transfer.
func (t *Transfer) GetMetrics() (snapshot *apiv1.AttemptMetrics) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		snapshot = proto.CloneOf(metrics)
		snapshot.ThrottledNs += t.getUncountedThrottleNs()
	})
	return snapshot
}

// getUncountedThrottleNs needs the mutex.
func (t *Transfer) getUncountedThrottleNs() int64 {
	return int64(t.throttle * float64(t.config.Scheduler.Now().Sub(t.throttleTime)))
}

// AddBystanderImpact adds impact to the metrics.
func (t *Transfer) AddBystanderImpact(impact *apiv1.BystanderImpact) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { metrics.BystanderImpact = metrics.BystanderImpact.Add(impact) })
}

func (t *Transfer) useMetrics(use func(*apiv1.AttemptMetrics)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	use(t.metrics)
}

// Run is the work that sends Prepare, the guest and State.
func (t *Transfer) Run(guest vmm.Instance, volumes *volume.Set) error {
	err := t.sendGuest(guest, volumes)
	// Not deferred: a simulated crash unwinds this call while another one holds the mutex of volumes.
	volumes.LimitReads(0)
	return err
}

func (t *Transfer) sendGuest(guest vmm.Instance, volumes *volume.Set) (err error) {
	command := t.config.Command
	if err := command.Assignment.Spec.CheckDevicePause(t.config.MaxPause); err != nil {
		return &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: err}
	}
	if t.link, err = t.config.Dial(t.ctx, command); err != nil {
		return err
	}
	t.volumes = volumes
	prepare := t.newMessage(handoff.Kind_KIND_PREPARE)
	prepare.Assignment, prepare.VmmDescription, prepare.QemuCpu = command.Assignment, guest.Describe(), guest.GetMachine().GetCpu()
	prepare.DiskBaseline = t.config.DiskBaseline
	if command.Options.GetWaitForBarrier() {
		prepare.ExpectedReplayCount = uint32(volumes.CountPendingRequests())
	}
	if err := t.link.SendPrepare(prepare); err != nil {
		return err
	}
	if err := t.checkRoundTrip(); err != nil {
		return err
	}
	options := vmm.MigrationOptions{Command: command, MemoryBytes: command.Assignment.Spec.MemoryBytes, MaxPause: t.config.MaxPause, MustDrain: t.mustDrain()}
	if err := guest.Migrate(t.ctx, t, options); errors.Is(err, vmm.ErrCannotConverge) {
		return &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: err}
	} else if err != nil {
		return handoff.AttributeError(handoff.SideSource, err)
	}
	var roundTrip time.Duration
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		metrics.TransferNs = max(1, int64(t.config.Scheduler.Now().Sub(t.stopTime)))
		roundTrip = time.Duration(metrics.RoundTripNs)
	})
	volumes.AddTimings(t.state.Disks, roundTrip)
	return t.link.SendState(t.state, roundTrip)
}

func (t *Transfer) mustDrain() bool {
	return t.config.Command.Options.GetMode() == apiv1.HandoffMode_HANDOFF_MODE_DRAIN
}

func (t *Transfer) newMessage(kind handoff.Kind) *handoff.Message {
	return &handoff.Message{Kind: kind, VmId: t.config.Command.Assignment.Spec.Id, AttemptId: t.attemptID}
}

// attributeToLink keeps an error that passes through the driver from counting against the source.
func attributeToLink(err error) error {
	return handoff.AttributeError(apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, err)
}

// checkRoundTrip refuses a destination that is too far away. State, Loaded and
// Commit each cross the link inside the pause.
func (t *Transfer) checkRoundTrip() error {
	maxPause := t.config.MaxPause
	limit := max(minSignificantRoundTrip, (maxPause-maxPause/pauseWorkDivisor)/3*2)
	var sampledTime time.Duration
	for sampleCount := 1; ; sampleCount++ {
		startTime := t.config.Scheduler.Now()
		_, err := t.WaitForChunkAck()
		roundTrip := t.config.Scheduler.Now().Sub(startTime)
		if err != nil || roundTrip <= limit || t.mustDrain() {
			return err
		}
		if sampleCount == 1 {
			continue // Its answer may have waited for an echo from the store.
		}
		if sampledTime += roundTrip; sampledTime >= roundTripSampleTime {
			testhook.MarkBranch("migration.long_round_trip")
			return attributeToLink(fmt.Errorf("the round trip to %s is %s, and a --max-pause of %s allows at most %s",
				t.config.Command.Destination, roundTrip.Round(time.Millisecond), maxPause, limit.Truncate(time.Millisecond)))
		}
	}
}

// SendChunk implements vmm.Stream.
func (t *Transfer) SendChunk(parts ...[]byte) error { return t.sendCounted(t.link.SendChunk, parts) }

func (t *Transfer) sendCounted(sink vmm.ChunkSink, parts [][]byte) error {
	if err := sink(parts...); err != nil {
		return attributeToLink(err)
	}
	chunkBytes := uint64(sumLengths(parts))
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		if metrics.SentBytes += chunkBytes; metrics.PauseStartUnixNs != 0 {
			metrics.PauseSentBytes += chunkBytes
		}
	})
	return nil
}

func sumLengths(parts [][]byte) (totalBytes int) {
	for _, part := range parts {
		totalBytes += len(part)
	}
	return totalBytes
}

// Flush implements vmm.Stream.
func (t *Transfer) Flush() error { return attributeToLink(t.link.Flush()) }

// SendBulk implements vmm.Stream.
func (t *Transfer) SendBulk(send func() error) error {
	return attributeToLink(t.link.SendBulk(func() error { return handoff.AttributeError(handoff.SideSource, send()) }))
}

// GetSentBytes implements vmm.Stream.
func (t *Transfer) GetSentBytes() uint64 { return t.GetMetrics().SentBytes }

// WaitForChunkAck implements vmm.Stream.
func (t *Transfer) WaitForChunkAck() (report []byte, err error) {
	startTime := t.config.Scheduler.Now()
	if report, err = t.link.WaitForChunkAck(); err != nil {
		return nil, attributeToLink(err)
	}
	elapsedNs := int64(t.config.Scheduler.Now().Sub(startTime))
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		if metrics.RoundTripNs == 0 || elapsedNs < metrics.RoundTripNs {
			metrics.RoundTripNs = elapsedNs
		}
	})
	return report, nil
}

// ReportRound implements vmm.Stream.
func (t *Transfer) ReportRound() {
	var isFirst bool
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		metrics.PrecopyRoundCount++
		if isFirst = metrics.PrecopyRoundCount == 1; t.round.number == 1 {
			metrics.FirstRoundNs = int64(t.config.Scheduler.Now().Sub(t.round.startTime))
		}
	})
	if isFirst {
		t.config.Scheduler.RunCallback(func() { t.config.Machine.ReportProgress(t.attemptID) })
		t.link.ReachPhase(PhasePrecopy)
	}
}

// ReportThrottle implements vmm.Stream.
func (t *Transfer) ReportThrottle(fraction float64) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		metrics.MaxThrottle = max(metrics.MaxThrottle, fraction)
		metrics.ThrottledNs += t.getUncountedThrottleNs()
		t.throttle, t.throttleTime = fraction, t.config.Scheduler.Now()
	})
}

// GetMaxThrottle implements vmm.Stream.
func (t *Transfer) GetMaxThrottle() float64 {
	return t.config.Command.Options.GetMaxThrottleOrDefault()
}

// LimitDiskReads implements vmm.Stream.
func (t *Transfer) LimitDiskReads(bytesPerSecond uint64) { t.volumes.LimitReads(bytesPerSecond) }

// ReportSelfStop implements vmm.Stream.
func (t *Transfer) ReportSelfStop(startTime time.Time) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { metrics.SelfStopNs = max(0, int64(t.pauseTime.Sub(startTime))) })
	if err := t.volumes.CheckFlashWait(startTime, t.config.MaxPause); err != nil {
		// The store's latency counts against neither host.
		t.config.Scheduler.RunCallback(func() { t.config.Machine.FailTransfer(t.attemptID, attributeToLink(err)) })
	}
}

// WaitForPausePermission implements vmm.Stream.
func (t *Transfer) WaitForPausePermission(timeout time.Duration) (barrierTime time.Time, isPermitted bool, err error) {
	scheduler := t.config.Scheduler
	for deadline := scheduler.Now().Add(timeout); ; {
		scheduler.RunCallback(func() { barrierTime, isPermitted = t.config.Machine.CheckPause(t.attemptID) })
		t.barrierTime = barrierTime
		// QEMU starts its dirty log directly after the permission.
		if err := t.volumes.CheckRingsLoggable(); err != nil {
			return barrierTime, false, &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: fmt.Errorf("%w: %w", vmm.ErrUnloadable, err)}
		}
		if isPermitted || !scheduler.WaitForSignal(t.ctx, t.wake, max(0, deadline.Sub(scheduler.Now()))) {
			return barrierTime, isPermitted, t.ctx.Err()
		}
	}
}

// AnnouncePause implements vmm.Stream. Only its first call has an effect.
func (t *Transfer) AnnouncePause() error {
	if t.hasAnnouncedPause {
		return nil
	}
	t.hasAnnouncedPause = true
	if err := t.link.AnnouncePause(max(0, t.barrierTime.Sub(t.config.Scheduler.Now()))); err != nil {
		return attributeToLink(err)
	}
	return t.checkRoundTrip()
}

// BeginPause implements vmm.Stream.
func (t *Transfer) BeginPause() error {
	var isPermitted bool
	t.config.Scheduler.RunCallback(func() {
		if _, isPermitted = t.config.Machine.CheckPause(t.attemptID); isPermitted {
			t.config.OnPause()
			t.config.Machine.RequestPause(t.attemptID)
		}
	})
	if !isPermitted {
		return errors.New("the attempt has ended before the pause")
	}
	t.pauseTime = t.config.Scheduler.Now()
	t.ReportThrottle(0)
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		metrics.PauseStartUnixNs, metrics.Progress = t.pauseTime.UnixNano(), nil
	})
	return attributeToLink(t.link.BeginPause())
}

// DrainDisks implements vmm.Stream. It waits as long as the destination answers.
func (t *Transfer) DrainDisks() error {
	drained := make(chan struct{})
	t.config.Scheduler.RunCallback(func() { t.volumes.Drain(func() { close(drained) }) })
	for !t.config.Scheduler.WaitForSignal(t.ctx, drained, keepaliveInterval) {
		if _, err := t.WaitForChunkAck(); err != nil {
			return err
		}
	}
	return nil
}

// SuspendDisks implements vmm.Stream.
func (t *Transfer) SuspendDisks() {
	t.volumes.Suspend()
	t.isSuspended = true
}

// ConfirmPause implements vmm.Stream.
func (t *Transfer) ConfirmPause() error {
	if !t.isSuspended {
		// The VMM may have read its last pages already, and would miss a running device's writes.
		t.volumes.ForbidStarts()
		if err := t.volumes.CheckStopped(); err != nil {
			return &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: err}
		}
		t.SuspendDisks()
	}
	t.mutex.Lock()
	t.forwarder = t.volumes.NewForwarder()
	t.mutex.Unlock()
	var carriedCount int
	t.state = t.newMessage(handoff.Kind_KIND_STATE)
	t.state.Disks, carriedCount = t.volumes.ExportState()
	t.stopTime = t.config.Scheduler.Now()
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		metrics.StopNs, metrics.CarriedRequestCount = max(1, int64(t.stopTime.Sub(t.pauseTime))), uint32(carriedCount)
	})
	t.link.ReachPhase(PhasePaused)
	return nil
}
