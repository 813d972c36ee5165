package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// ErrClosed reports the use of a closed attachment.
var ErrClosed = errors.New("attachment is closed")

// Config describes one attachment. The callbacks may be nil. They run with no
// lock held, and never inside a method of the Attachment or its session.
type Config struct {
	// Grant is the token of this host's grant.
	Grant []byte
	// Segments has one configuration token per segment, in any order.
	Segments [][]byte
	// State is StateBytes of 8-byte-aligned memory that survives the process.
	// All zero means a cold start.
	State []byte
	// OnFenced fires once, with the grant's number, when a quorum of every segment rejects
	// the earlier grants. It waits for no recovery, and also counts the replies to stopped sessions.
	OnFenced func(grantNumber uint32)
	// OnHeld fires once per session, when it holds every segment and recovery has finished.
	OnHeld func(vdisk.Epoch)
	// OnDeposed fires once, with the fence that rejected a live session. That
	// session completes nothing more, and the attachment cannot start again.
	OnDeposed func(vdisk.Epoch)
	// OnSegment fires for each newer configuration that a replica reports.
	OnSegment func(token []byte)
	// OnStall fires when the reason why the disk waits changes, and with the zero Stall when the wait ends.
	// It repeats a Stall with NeedsRecovery.
	OnStall func(Stall)
	// GetFenceDelay returns how long the first Start after a handoff postpones its explicit fences. Requests
	// carry their own, so only OnFenced and OnHeld wait. Unlike the others, it runs with a lock held.
	GetFenceDelay func() time.Duration
}

// Attachment is one disk under one grant. It implements vdisk.Storage.
type Attachment struct {
	client *Client
	config Config
	id     uint32
	grant  vdisk.Grant
	layout vdisk.Layout

	mutex    sync.Mutex
	state    durableState
	segments []segment
	lanes    []*lane
	// inexactPositions may be nil.
	inexactPositions *snapshot
	// unfencedCount is the number of segments whose isFenced is false.
	unfencedCount int
	// session is nil unless one is running. lastSession outlasts Stop.
	session, lastSession *session
	probe                *probe
	registration         *registration
	query                *fenceQuery
	// listener is that of the latest stopped session until forwarding ends, or nil.
	listener       *Listener
	acceptor       acceptor
	forwardedCount uint64
	// lastRoundID numbers the registrations, queries, probes and settlements.
	lastRoundID uint64
	// startErr is set once the attachment is closed, deposed or has resigned.
	startErr error
	isClosed bool

	retryDeadline, stallDeadline time.Duration
	// fenceDeadline is that of the session's postponed fences.
	fenceDeadline time.Duration
	reportedStall Stall
	// callbacks wait for unlockAndNotify.
	callbacks []func()
}

// Attach verifies the tokens and opens the links. It sends nothing.
func (c *Client) Attach(config Config) (*Attachment, error) {
	grant, err := vdisk.VerifyToken[vdisk.Grant](c.environment.Verifier, config.Grant)
	if err != nil {
		return nil, fmt.Errorf("grant: %w", err)
	}
	if grant.Number == 0 {
		return nil, fmt.Errorf("grant of disk %s has the number 0, expected at least 1", grant.Disk)
	}
	config.Grant = slices.Clone(config.Grant)
	return c.attachGrant(grant, config)
}

func (c *Client) attachGrant(grant vdisk.Grant, config Config) (*Attachment, error) {
	a := &Attachment{client: c, config: config, grant: grant, retryDeadline: noDeadline, stallDeadline: noDeadline, fenceDeadline: noDeadline}
	configs, err := a.verifyAllConfigs(config.Segments)
	if err != nil {
		return nil, err
	}
	if a.state, err = openState(config.State, grant.Disk, len(configs)); err != nil {
		return nil, err
	}
	a.segments, a.unfencedCount = make([]segment, len(configs)), len(configs)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := c.addAttachment(a); err != nil {
		return nil, err
	}
	for index := range configs {
		a.installConfig(&configs[index], config.Segments[index])
	}
	return a, nil
}

// verifyAllConfigs sets the geometry, and requires one token per segment.
func (a *Attachment) verifyAllConfigs(tokens [][]byte) ([]vdisk.SegmentConfig, error) {
	if len(tokens) == 0 {
		return nil, fmt.Errorf("disk %s has no segment configuration", a.grant.Disk)
	}
	configs := make([]vdisk.SegmentConfig, len(tokens))
	var seenIndexes uint64
	for index, token := range tokens {
		config, err := wire.VerifyConfig(a.client.environment.Verifier, token)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			a.layout = config.GetLayout()
		}
		if err := a.checkGeometry(&config); err != nil {
			return nil, err
		}
		if count := a.layout.SegmentCount; count != len(tokens) || seenIndexes&(1<<config.Index) != 0 {
			return nil, fmt.Errorf("the %d configurations of disk %s do not name each of its %d segments once", len(tokens), config.Disk, count)
		}
		seenIndexes |= 1 << config.Index
		configs[index] = config
	}
	return configs, nil
}

func (a *Attachment) checkGeometry(config *vdisk.SegmentConfig) error {
	if config.Disk != a.grant.Disk || config.GetLayout() != a.layout {
		return fmt.Errorf("segment %d of disk %s, with the layout %+v, does not match the attached disk %s",
			config.Index, config.Disk, config.GetLayout(), a.grant.Disk)
	}
	return nil
}

// Start implements vdisk.Storage.
func (a *Attachment) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.startErr != nil {
		return nil, a.startErr
	}
	previous := a.state.getEpoch()
	if previous >= vdisk.NewEpoch(a.grant.Number, math.MaxUint32) {
		return nil, fmt.Errorf("grant %d of disk %s has no epoch above %s", a.grant.Number, a.grant.Disk, previous)
	}
	a.stopSession()
	if mode == vdisk.StartRecovery {
		a.state.markRecoveryPending()
	}
	epoch := max(previous, vdisk.NewEpoch(a.grant.Number, 0)) + 1
	a.state.setEpoch(epoch)
	a.session = newSession(a, epoch, complete)
	a.lastSession = a.session
	a.startAcceptor(previous)
	a.scheduleStallCheck(a.session.startTime)
	a.scheduleOutageReport()
	a.session.scheduleFenceRefresh(a.session.startTime)
	a.session.scheduleFences(previous)
	return a.session, nil
}

// IsRecoveryPending is true from a cold start or a vdisk.StartRecovery until a session holds
// every segment, in this process or in one from which the state comes.
func (a *Attachment) IsRecoveryPending() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.state.isRecoveryPending()
}

// SetFirstStartCount makes the first Start use startCount, which is above 1. It follows Register and ImportPositions.
func (a *Attachment) SetFirstStartCount(startCount uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.state.setEpoch(max(a.state.getEpoch(), vdisk.NewEpoch(a.grant.Number, startCount-1)))
	}
}

func (a *Attachment) stopSession() {
	a.session = nil
	for _, l := range a.lanes {
		l.abandonQueue()
	}
}

// GetEpoch returns the epoch of the latest start, or zero after Close.
func (a *Attachment) GetEpoch() vdisk.Epoch {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return 0
	}
	return a.state.getEpoch()
}

// HasQuorum reports whether the links to a quorum of every segment are connected.
func (a *Attachment) HasQuorum() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range a.segments {
		if seg := &a.segments[index]; !seg.isQuorum(seg.dataSlots & seg.getSlotsInState(linkUp)) {
			return false
		}
	}
	return !a.isClosed
}

// ExportState returns what the next owner needs, or nil after Close. Call it
// after the session has stopped.
func (a *Attachment) ExportState() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return nil
	}
	return a.state.takeSnapshot().encode()
}

// ImportState adopts the result of ExportState, before the first Start.
func (a *Attachment) ImportState(exported []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return ErrClosed
	}
	return a.state.adopt(exported, a.grant)
}

// ImportPositions takes only the positions from the last owner's ExportState,
// before a cold start. It does nothing if exported is empty, or after a Start.
func (a *Attachment) ImportPositions(exported []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return ErrClosed
	}
	if len(exported) == 0 || a.state.getEpoch() != 0 {
		return nil
	}
	previous, err := decodeSnapshot(exported, a.grant.Disk, len(a.segments))
	if err != nil {
		return err
	}
	a.state.adoptPositions(previous)
	return nil
}

// UpdateSegments installs the configurations that are newer than the current ones.
func (a *Attachment) UpdateSegments(tokens [][]byte) error {
	for _, token := range tokens {
		config, err := a.verifyConfig(token)
		if err != nil {
			return err
		}
		a.mutex.Lock()
		if !a.isClosed {
			a.installConfig(&config, token)
			a.deferNotification()
		}
		a.mutex.Unlock()
	}
	return nil
}

func (a *Attachment) verifyConfig(token []byte) (vdisk.SegmentConfig, error) {
	config, err := wire.VerifyConfig(a.client.environment.Verifier, token)
	if err != nil {
		return config, err
	}
	return config, a.checkGeometry(&config)
}

// Close stops the session, and sends its last watermarks without waiting for an
// answer. Config.State is not accessed after it returns.
func (a *Attachment) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return
	}
	a.isClosed, a.startErr = true, ErrClosed
	a.stopSession()
	a.endForwarding()
	a.sendFinalWatermarks()
	a.lastSession, a.registration, a.query, a.probe, a.callbacks = nil, nil, nil, nil, nil
	a.retryDeadline, a.stallDeadline = noDeadline, noDeadline
	for _, l := range a.lanes {
		l.isClosed = true
		a.client.closeLane(l)
	}
	a.lanes = nil
	for index := range a.segments {
		a.segments[index].context.Retire()
	}
	a.client.removeAttachment(a)
}

func (a *Attachment) tick(now time.Duration) {
	a.mutex.Lock()
	if now >= a.retryDeadline {
		a.retryDeadline = noDeadline
		a.retryDeferred(now)
	}
	a.client.scheduleTick(a.retryDeadline)
	if a.session != nil {
		a.session.sendDueFences(now)
		a.session.sendHedges(now)
		a.session.resendLostOperations(now)
		a.session.sendIdleWatermarks(now)
		a.session.reportOutages(now)
		a.session.refreshFences(now)
	}
	a.checkStall(now)
	a.unlockAndNotify(nil)
}

// armDeadline sets a deadline that is not set yet to delay from now.
func (a *Attachment) armDeadline(deadline *time.Duration, delay time.Duration) {
	if *deadline == noDeadline {
		*deadline = a.client.environment.Now() + delay
		a.client.scheduleTick(*deadline)
	}
}

// deferNotification lets the next tick run the callbacks that a method of the
// host has produced.
func (a *Attachment) deferNotification() {
	if len(a.callbacks) > 0 || (a.session != nil && len(a.session.finished) > 0) {
		a.client.scheduleTick(a.client.environment.Now())
	}
}

// unlockAndNotify releases the mutex, then runs the completer and the callbacks.
// It swaps spare for the session's list of finished requests, and returns the
// list that the caller may use as spare next time.
func (a *Attachment) unlockAndNotify(spare []*vdisk.Request) []*vdisk.Request {
	s, callbacks := a.session, a.callbacks
	a.callbacks = nil
	if s != nil && len(s.finished) > 0 {
		s.finished, spare = spare, s.finished
	}
	a.mutex.Unlock()
	if len(spare) > 0 {
		s.complete(spare)
		clear(spare)
	}
	for _, callback := range callbacks {
		callback()
	}
	return spare[:0]
}

// queueCallback makes unlockAndNotify call callback, unless it is nil.
func queueCallback[T any](a *Attachment, callback func(T), argument T) {
	if callback != nil {
		a.callbacks = append(a.callbacks, func() { callback(argument) })
	}
}
