package standin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"drainless/internal/handoff"
	"drainless/internal/vmm"
	"drainless/internal/vmm/precopy"
	"drainless/internal/vmm/standin/control"
)

// The last pages may take this share of the pause deadline.
const pauseBudgetDivisor = 8

// Migrate implements vmm.Instance.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	o, err := i.StartOutgoing(stream)
	if err != nil {
		return err
	}
	copier := precopy.NewCopier(o, stream, options.MemoryBytes, options.MaxPause/pauseBudgetDivisor)
	copier.SetCollectedLate()
	if err := stream.SendBulk(func() error { return copier.SendRound(ctx) }); err != nil {
		return err
	}
	if err := o.checkLoadReport(stream); err != nil {
		return err
	}
	if err := i.checkResponsive(ctx); err != nil {
		return err
	}
	if err := convergeForPause(ctx, copier, stream); err != nil {
		return err
	}
	if err := i.pauseForMigration(ctx, stream, options.MustDrain); err != nil {
		return fmt.Errorf("pause the guest: %w", err)
	}
	return o.SendFinal(ctx)
}

// checkResponsive finds a guest that has frozen in the first round, which the agent copies without it.
func (i *instance) checkResponsive(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, handoff.VMMTimeout, handoff.ErrVMMTimeout)
	defer cancel()
	if _, err := i.connection.call(ctx, control.GetStatus, 0); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func convergeForPause(ctx context.Context, copier *precopy.Copier, stream vmm.Stream) error {
	hasBarrier, err := copier.WaitForPauseTime(ctx)
	if err != nil {
		return err
	}
	if err := copier.Converge(ctx, hasBarrier); err != nil {
		return err
	}
	if err := stream.AnnouncePause(); err != nil {
		return err
	}
	return copier.Converge(ctx, hasBarrier) // A burst may have begun during the announcement.
}

func (i *instance) pauseForMigration(ctx context.Context, stream vmm.Stream, mustDrain bool) error {
	if err := stream.BeginPause(); err != nil {
		return err
	}
	if mustDrain {
		if err := i.Pause(ctx, stream.DrainDisks); err != nil {
			return err
		}
		stream.SuspendDisks()
	} else if err := i.SuspendAndPause(ctx, stream.SuspendDisks); err != nil {
		return err
	}
	return stream.ConfirmPause()
}

// EndMigration implements vmm.Instance.
func (i *instance) EndMigration(context.Context) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.outgoing == nil {
		return nil
	}
	return i.outgoing.Close()
}

// GetSelfPauseTime implements vmm.Instance. The stand-in pauses only on request.
func (i *instance) GetSelfPauseTime(context.Context) (time.Time, error) { return time.Time{}, nil }

// GetLoadReport implements vmm.Instance. The report is the number of loaded chunks that have a sequence number.
func (i *instance) GetLoadReport() []byte {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.incoming == nil {
		return nil
	}
	return byteOrder.AppendUint32(nil, i.incoming.nextSequence.Load())
}

// checkLoadReport finds a destination that lacks memory before the guest pauses for it.
func (o *outgoing) checkLoadReport(stream vmm.Stream) error {
	report, err := stream.WaitForChunkAck()
	if expected := byteOrder.AppendUint32(nil, o.nextSequence); len(report) > 0 && !bytes.Equal(report, expected) {
		return fmt.Errorf("the destination's load report is %x, expected %x", report, expected)
	}
	return err
}
