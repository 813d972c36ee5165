// Package precopy sends rounds of dirty memory until the rest fits a pause. It is
// a library for VMM drivers.
package precopy

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"drainless/internal/vmm"
)

// KeepaliveInterval is the least time between two messages to the destination
// while the pause is not permitted yet.
const KeepaliveInterval = 250 * time.Millisecond

// Memory is the memory of a running guest, with dirty tracking.
type Memory interface {
	// SendRound sends the memory that is dirty; in the first round, all of it.
	SendRound(ctx context.Context) error
	// GetRemainingBytes returns how much memory is dirty now.
	GetRemainingBytes() uint64
	// SetThrottle stops the vCPUs for this fraction of the time, in fine slices.
	SetThrottle(ctx context.Context, fraction float64) error
}

// Copier is the pre-copy of one attempt. It is not safe for concurrent use.
type Copier struct {
	memory Memory
	stream vmm.Stream
	policy *convergence
	// throttle is the fraction that was last passed to SetThrottle.
	throttle float64
	// remainingBytes were dirty after the last round, and dirtyBytesPerSecond is their share of its duration.
	remainingBytes, dirtyBytesPerSecond uint64
	// getZeroBytes is SelfPause.GetZeroBytes, and returns 0 for any other VMM.
	getZeroBytes func() uint64
}

// NewCopier returns a Copier whose last pages may take budget.
func NewCopier(memory Memory, stream vmm.Stream, memoryBytes uint64, budget time.Duration) *Copier {
	policy := newConvergence(budget, memoryBytes)
	policy.throttleLimit = stream.GetMaxThrottle()
	return &Copier{memory: memory, stream: stream, policy: policy, remainingBytes: memoryBytes, getZeroBytes: func() uint64 { return 0 }}
}

// SetCollectedLate declares that Memory.SendRound collects each page's dirty bit just before it copies the page, not at its start.
func (c *Copier) SetCollectedLate() { c.policy.isCollectedLate = true }

// SendRound returns once the destination has applied the round, so that no
// pre-copy data is queued ahead of the pause.
func (c *Copier) SendRound(ctx context.Context) error {
	startTime, startBytes, startZeroBytes := time.Now(), c.stream.GetSentBytes(), c.getZeroBytes()
	c.stream.BeginRound(c.remainingBytes, c.dirtyBytesPerSecond)
	if err := c.memory.SendRound(ctx); err != nil {
		return err
	}
	if _, err := c.stream.WaitForChunkAck(); err != nil {
		return err
	}
	duration := time.Since(startTime)
	c.remainingBytes = c.memory.GetRemainingBytes()
	c.dirtyBytesPerSecond = uint64(float64(c.remainingBytes) / max(duration, time.Microsecond).Seconds())
	c.policy.recordRound(c.stream.GetSentBytes()-startBytes, c.remainingBytes, startTime, duration)
	c.policy.recordZeroPages(c.getZeroBytes()-startZeroBytes, duration)
	c.stream.ReportRound()
	return nil
}

// Converge sends rounds, and throttles if it must, until the rest fits the
// budget. isUrgent does not wait for the dirty set to stop shrinking.
func (c *Copier) Converge(ctx context.Context, isUrgent bool) error {
	return c.convergeWith(ctx, c.memory.GetRemainingBytes, isUrgent)
}

func (c *Copier) convergeWith(ctx context.Context, getDirtyBytes func() uint64, isUrgent bool) error {
	for !c.policy.shouldPause(getDirtyBytes(), isUrgent) {
		if c.policy.cannotConverge {
			return fmt.Errorf("%w within a --max-throttle of %.3g%%: each round leaves about %s dirty, and the link sends %s/s; it keeps running",
				vmm.ErrCannotConverge, 100*c.policy.throttleLimit, humanize.IBytes(c.remainingBytes), humanize.IBytes(uint64(c.policy.bytesPerSecond)))
		}
		if c.throttle != c.policy.throttle {
			c.throttle = c.policy.throttle
			c.stream.ReportThrottle(c.throttle)
			c.stream.LimitDiskReads(c.policy.getReadLimit())
			if err := c.memory.SetThrottle(ctx, c.throttle); err != nil {
				return err
			}
		}
		if err := c.SendRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// WaitForPauseTime keeps the dirty set small until the pause is permitted and the
// time of any barrier has come.
func (c *Copier) WaitForPauseTime(ctx context.Context) (hasBarrier bool, err error) {
	startTime := time.Now()
	for timeout := KeepaliveInterval; ; timeout = max(KeepaliveInterval, c.policy.getWaitingRoundInterval(time.Since(startTime))) {
		barrierTime, isPermitted, err := c.stream.WaitForPausePermission(timeout)
		switch {
		case err != nil, isPermitted && barrierTime.IsZero():
			return false, err
		case isPermitted:
			return true, c.waitForBarrier(ctx, barrierTime)
		}
		if err := c.SendRound(ctx); err != nil {
			return false, err
		}
	}
}
