// Package image copies raw images to and from disks. It is a store client
// like any host: it registers a controller's grant, fences the disk, runs
// recovery, and is deposed by any later grant.
package image

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
)

// quorumTimeout is how long a copy waits for a quorum to answer one request.
const quorumTimeout = 30 * time.Second

const (
	// replicationTimeout outlasts the silence after which a link is down.
	replicationTimeout      = 10 * time.Second
	replicationPollInterval = 5 * time.Millisecond
)

// Disk is a disk that this process has fenced.
type Disk struct {
	// ctx ends, with the cause, when the disk can no longer be used.
	ctx        context.Context
	attachment *client.Attachment
	session    vdisk.Session
	sizeBytes  int64
	// held receives once per session.
	held         chan struct{}
	isIncomplete bool
}

// Attach takes over the disk of a grant, until ctx ends. Closing storePool releases it.
// A Disk that it returns with an error supports only Stop and ExportState.
func Attach(ctx context.Context, storePool *pool.Pool, grant *apiv1.GrantDiskResponse) (*Disk, error) {
	ctx, fail := context.WithCancelCause(ctx)
	held := make(chan struct{}, 1)
	attachment, err := storePool.Attach(client.Config{
		Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes),
		OnHeld: func(vdisk.Epoch) { held <- struct{}{} },
		OnDeposed: func(fence vdisk.Epoch) {
			fail(fmt.Errorf("grant %d has taken over the disk: a VM or another copy has started", fence.GrantNumber()))
		},
	})
	if err != nil {
		fail(err)
		return nil, err
	}
	if err := attachment.ImportPreviousStates(grant); err != nil {
		slog.Warn("ignoring the previous store state", "error", err)
	}
	go watchQuorum(ctx, attachment.GetStall, fail)
	registered := make(chan error, 1)
	attachment.Register(func(_ client.Registration, err error) { registered <- err })
	select {
	case err = <-registered:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if _, isTooLow := errors.AsType[*client.GrantTooLowError](err); isTooLow {
		err = fmt.Errorf("%w, so the disk may be in use", err)
	}
	d := &Disk{ctx: ctx, attachment: attachment, sizeBytes: int64(grant.Disk.GetSizeBytes()), held: held, isIncomplete: grant.Disk.GetIsIncomplete()}
	if d.isIncomplete {
		// A fence with a lower count would remove the mark, for good if the copy ends before its next start.
		attachment.SetFirstStartCount(vdisk.IncompleteStartCount)
	}
	if err == nil {
		err = d.startSession()
	}
	if err != nil {
		fail(err)
	}
	return d, err
}

func (d *Disk) startSession() (err error) {
	d.session, err = d.attachment.Start(vdisk.StartRecovery, signalCompletions)
	if err != nil {
		return err
	}
	d.session.EndReplay()
	return d.wait(d.held)
}

func signalCompletions(finished []*vdisk.Request) {
	for _, request := range finished {
		close(request.Owner.(chan struct{}))
	}
}

// SetIncomplete sets, and later removes, the mark of vdisk.IncompleteStartCount, which outlasts the controller's records.
func (d *Disk) SetIncomplete(isIncomplete bool) error {
	if isIncomplete == d.isIncomplete {
		return nil
	}
	d.isIncomplete = isIncomplete
	d.session.Stop()
	return d.startSession()
}

// Stop ends the use of the disk, so that no write finishes after ExportState.
func (d *Disk) Stop() {
	if d.session != nil {
		d.session.Stop()
	}
}

// ExportState returns the store state for ReleaseDisk.
func (d *Disk) ExportState() []byte { return d.attachment.ExportState() }

// watchQuorum fails a copy that would otherwise wait for the store without limit.
func watchQuorum(ctx context.Context, getStall func() (client.Stall, time.Duration), fail context.CancelCauseFunc) {
	for clock.Sleep(ctx, time.Second) == nil {
		switch stall, duration := getStall(); {
		case stall.Reason == client.StallDenied:
			fail(fmt.Errorf("the store refuses the disk: %s", stall.Detail))
		case duration >= quorumTimeout && stall.Reason == client.StallNoSpace:
			fail(fmt.Errorf("the store nodes keep their remaining space for guests; delete this disk or other data, or add store nodes: %s", stall))
		case duration >= quorumTimeout:
			fail(fmt.Errorf("no store quorum has answered for %s: %s", quorumTimeout, stall))
		}
	}
}

// settle returns once the store treats every finished write as settled. It also waits for the third
// replicas, whose queued writes would end with this process. One that still lags has reported itself as behind.
func (d *Disk) settle() error {
	done := make(chan struct{})
	d.attachment.Settle(func() { close(done) })
	err := d.wait(done)
	for deadline := time.Now().Add(replicationTimeout); err == nil && d.attachment.HasLaggingMember() && time.Now().Before(deadline); {
		err = clock.Sleep(d.ctx, replicationPollInterval)
	}
	return err
}

func (d *Disk) wait(done <-chan struct{}) error {
	_, err := receiveValue(d.ctx, done)
	return err
}

func receiveValue[T any](ctx context.Context, values <-chan T) (value T, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// execute returns once request has completed. It is safe for concurrent use.
func (d *Disk) execute(request *vdisk.Request) error {
	done := make(chan struct{})
	request.Owner = done
	d.session.Submit([]*vdisk.Request{request})
	if err := d.wait(done); err != nil {
		return err
	}
	return request.Err
}
