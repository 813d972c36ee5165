package qemu

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"drainless/internal/vmm"
	"drainless/internal/vmm/precopy"
)

// The last pages may take this share of the pause deadline. It is large, because
// QEMU's rounds include a bitmap sync and so understate the link's rate.
const pauseBudgetDivisor = 2

// Migrate implements vmm.Instance. QEMU pauses the guest by itself once little
// memory is dirty, so it starts only when the pause is permitted.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	stream = &serializedStream{Stream: stream}
	if err := waitForPauseTime(ctx, stream); err != nil {
		return err
	}
	optionalKinds, err := stream.WaitForChunkAck()
	if err != nil {
		return err
	}
	o, err := i.StartOutgoing(ctx, func(parts ...[]byte) error {
		if err := stream.SendChunk(parts...); err != nil {
			return err
		}
		return stream.Flush() // The destination loads each device while the source saves the next.
	})
	if err != nil {
		return err
	}
	o.optionalKinds, o.waitForChunkAck = optionalKinds, precopyStream{stream, o.paused}.WaitForChunkAck
	// The acknowledgement keeps the pause from waiting for the destination's commands.
	if err := o.sendPCIAddresses(ctx); err != nil {
		return err
	} else if _, err := stream.WaitForChunkAck(); err != nil {
		return err
	}
	if err := o.offerNICRings(ctx, stream); err != nil {
		return err
	}
	if i.canCopyPages() {
		if err := o.preparePageCopy(stream); err != nil {
			return err
		}
	}
	// The pause deadline starts once QEMU has paused and the sent pages are compared, even while
	// the stream is blocked. A deadline that included the comparison could fail every attempt.
	beginPause := sync.OnceValue(func() error {
		if err := o.repairer.compareSentPages(ctx); err != nil {
			return err
		}
		err := stream.BeginPause()
		if startTime := i.migration.getStopStartTime(); !startTime.IsZero() {
			stream.ReportSelfStop(startTime)
		}
		return err
	})
	waitForSwitchover := o.startSwitchover(ctx)
	go func() {
		select {
		case <-o.Paused():
			_ = beginPause() // The call below gets the same result.
		case <-ctx.Done():
		}
	}()
	err = precopy.NewCopier(o, precopyStream{stream, o.paused}, options.MemoryBytes, options.MaxPause/pauseBudgetDivisor).CopyUntilPaused(ctx, o)
	if i.isSuspendAbort(err) && o.isPaused() {
		err = nil
	}
	if err != nil {
		return err
	}
	if err := beginPause(); err != nil {
		return err
	}
	if err := waitForSwitchover(); err != nil {
		return err
	}
	if err := i.Pause(ctx); err != nil {
		return fmt.Errorf("pause the guest: %w", err)
	}
	if err := stream.ConfirmPause(); err != nil {
		return err
	}
	return o.SendFinal(ctx)
}

func waitForPauseTime(ctx context.Context, stream vmm.Stream) error {
	for {
		barrierTime, isPermitted, err := stream.WaitForPausePermission(precopy.KeepaliveInterval)
		if err != nil {
			return err
		}
		if isPermitted {
			select {
			case <-time.After(time.Until(barrierTime)):
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		if _, err := stream.WaitForChunkAck(); err != nil {
			return err
		}
	}
}

// EndMigration implements vmm.Instance. It undoes a pause that only QEMU asked for.
func (i *instance) EndMigration(ctx context.Context) error {
	current := i.getOutgoing()
	if current == nil {
		return nil
	}
	return current.end(ctx)
}

// GetSelfPauseTime implements vmm.Instance. A completed migration's downtime ends
// with QEMU's last write to the FIFO.
func (i *instance) GetSelfPauseTime(ctx context.Context) (time.Time, error) {
	if !i.cancelledPauseTime.IsZero() {
		return i.cancelledPauseTime, nil
	}
	if runState, err := i.getRunState(ctx); err != nil || runState != runStatePostMigrate && runState != runStateFinishMigrate {
		return time.Time{}, err
	}
	info, err := i.queryMigration(ctx)
	if err != nil {
		return time.Time{}, err
	}
	stream, err := os.Stat(filepath.Join(i.directory, streamFileName))
	if err != nil {
		return time.Time{}, err
	}
	return stream.ModTime().Add(-time.Duration(info.DowntimeMs) * time.Millisecond), nil
}

// GetLoadReport implements vmm.Instance. It lists the optional chunk kinds that this agent loads.
func (i *instance) GetLoadReport() []byte {
	return []byte{chunkConsoleInput, chunkNICRings, chunkInputRequests, chunkSuspendRequest, chunkPages, chunkPCIAddresses, chunkPCIBridge}
}
