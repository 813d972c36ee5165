package core

import (
	"errors"
	"time"

	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/snapshots"
	"drainless/internal/rpc/feature"
)

// A copy whose host was wrongly confirmed down can write to each disk until that has a later fence. The VM's next
// boot sets none on a disk that has left, so a store node sets it before the disk leaves a stopped VM.

const fenceRetryDelay = time.Second

// diskFence is the latest attempt to fence a detaching disk in this term.
type diskFence struct {
	// task is nil between attempts.
	task *snapshots.Fence
	// err is why the previous attempt has failed.
	err       error
	retryTime time.Time
}

// mayHaveUnfencedCopy is for a VM that, by the records, does not run.
func (v *vm) mayHaveUnfencedCopy() bool {
	return v.HasUnconfirmedCopy && (v.Owner.GetGrantNumber() != v.LastGrantNumber || !v.grants.HasOwnerReportedEnd())
}

// canFenceDisks excludes a VM that is only lost, since the fence would end a copy that its host may keep.
func (c *Core) canFenceDisks(v *vm) bool {
	return c.isKnownStopped(v) && v.Stop == nil && c.Features.IsEnabled(feature.FenceTasks)
}

// ensureDiskFenced requires canFenceDisks. It reports whether no copy of the VM of d can write to d, and otherwise queues that VM later.
func (c *Core) ensureDiskFenced(d *disk) bool {
	v := d.vm
	if d.fence == nil {
		d.fence = &diskFence{}
	}
	f := d.fence
	if f.task != nil {
		hasEnded, err := f.task.GetResult()
		switch {
		case f.task.GetGrantNumber() != v.LastGrantNumber: // A copy may have started since.
		case !hasEnded:
			return false
		case err == nil:
			d.fence = nil
			return true
		}
		f.task, f.err = nil, err
	}
	if c.clock.IsDeadlineReached(f.retryTime) {
		f.retryTime = c.clock.Now().Add(fenceRetryDelay)
		if reason := d.DescribeFenceWait(); reason != "" {
			f.err = errors.New(reason)
		} else if f.err = d.ensureNoImageTransfer(); f.err == nil {
			f.task, f.err = c.Snapshots.StartFence(d.Disk, func() { c.vmQueue.Push(v) })
		}
	}
	c.scheduleReconcile(v, f.retryTime)
	return false
}

// describeWait accepts nil.
func (f *diskFence) describeWait() string {
	if f == nil || f.err == nil {
		return "a store node has yet to answer"
	}
	return status.Convert(f.err).Message()
}
