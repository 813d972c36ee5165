package migration

import (
	"context"

	apiv1 "drainless/api/v1"
)

// GetLargeReadBytes implements vmm.Stream.
func (t *Transfer) GetLargeReadBytes() uint64 { return t.volumes.GetLargeReadBytes() }

// LimitLargeReads implements vmm.Stream.
func (t *Transfer) LimitLargeReads(bytesPerSecond uint64) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { metrics.ReadLimitBytesPerSecond = bytesPerSecond })
	if t.cancelReadLimit != nil {
		return
	}
	var ctx context.Context
	ctx, t.cancelReadLimit = context.WithCancel(t.ctx)
	scheduler := t.config.Scheduler
	// The work may outlast the volumes, whose stopped devices then ignore it.
	scheduler.RunCallback(func() {
		scheduler.StartWork(func() error {
			t.volumes.LimitLargeReads(ctx, t.getReadLimit)
			return nil
		}, func(error) {})
	})
}

func (t *Transfer) getReadLimit() (bytesPerSecond float64) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { bytesPerSecond = float64(metrics.ReadLimitBytesPerSecond) })
	return bytesPerSecond
}

func (t *Transfer) endReadLimit() {
	if t.cancelReadLimit != nil {
		t.cancelReadLimit()
	}
}
