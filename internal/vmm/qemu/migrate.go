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
// QEMU's rounds include a bitmap sync and so understate the link's rate, and each
// of its throttling steps takes seconds.
const pauseBudgetDivisor = 2

// Migrate implements vmm.Instance. QEMU pauses the guest by itself once little
// memory is dirty, so it starts only when the pause is permitted.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	if err := waitForPauseTime(ctx, stream); err != nil {
		return err
	}
	o, err := i.StartOutgoing(ctx, stream)
	if err != nil {
		return err
	}
	defer func() { go o.unmapMemory() }()
	// The pause deadline starts as soon as QEMU has paused, even while the stream is blocked.
	beginPause := sync.OnceValue(stream.BeginPause)
	go func() {
		select {
		case <-o.Paused():
			_ = beginPause() // The call below gets the same result.
		case <-ctx.Done():
		}
	}()
	budget := options.MaxPause / pauseBudgetDivisor
	if err := o.copyUntilPaused(ctx, precopy.NewCopier(o, stream, options.MemoryBytes, budget), budget); err != nil {
		return err
	}
	if err := beginPause(); err != nil {
		return err
	}
	if startTime := i.migration.getStopStartTime(); !startTime.IsZero() {
		stream.ReportSelfStop(startTime)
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

func (o *outgoing) copyUntilPaused(ctx context.Context, copier *precopy.Copier, budget time.Duration) error {
	if err := copier.SendRound(ctx); err != nil {
		return err
	}
	if err := copier.Converge(ctx, false); err != nil {
		return err
	}
	for !o.isPaused() {
		if err := o.RaisePauseThreshold(ctx, budget); err != nil {
			return err
		}
		if err := copier.SendRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// EndMigration implements vmm.Instance. It undoes a pause that only QEMU asked for.
func (i *instance) EndMigration(ctx context.Context) error {
	i.mutex.Lock()
	current := i.outgoing
	i.mutex.Unlock()
	if current == nil {
		return nil
	}
	return current.end(ctx)
}

// GetSelfPauseTime implements vmm.Instance. A completed migration's downtime ends
// with QEMU's last write to the FIFO, or its total time after the creation of the listener.
func (i *instance) GetSelfPauseTime(ctx context.Context) (time.Time, error) {
	if runState, err := i.getRunState(ctx); err != nil || runState != runStatePostMigrate && runState != runStateFinishMigrate {
		return time.Time{}, err
	}
	info, err := i.queryMigration(ctx)
	if err != nil {
		return time.Time{}, err
	}
	downtime := time.Duration(info.DowntimeMs) * time.Millisecond
	if listener, err := os.Stat(filepath.Join(i.directory, listenerFileName)); err == nil {
		return listener.ModTime().Add(time.Duration(info.TotalTimeMs)*time.Millisecond - downtime), nil
	}
	stream, err := os.Stat(filepath.Join(i.directory, streamFileName))
	if err != nil {
		return time.Time{}, err
	}
	return stream.ModTime().Add(-downtime), nil
}

// GetLoadReport implements vmm.Instance. It is empty once the guest's memory is allocated.
func (i *instance) GetLoadReport() []byte {
	if current, _ := i.getIncoming(); current != nil && !current.pages.memory.allocator.IsDone() {
		return []byte("allocating")
	}
	return nil
}

// LoadChannel implements vmm.Instance.
func (i *instance) LoadChannel(_ int, channel vmm.Channel) error {
	current, _ := i.getIncoming()
	if current == nil {
		return errNoIncoming
	}
	return current.pages.loadChannel(channel)
}
