// Package worker runs the controller's tasks on a store node: the fence or the cut of disks that no VM uses,
// and the copy of a snapshot. A task is a store client with a grant, like an import.
package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
)

// Runner has the tasks of one stream to a controller. It is not safe for concurrent use.
type Runner struct {
	poolConfig pool.Config
	tasks      map[uint64]*task
	goroutines sync.WaitGroup
}

type task struct {
	cancel   context.CancelFunc
	progress image.Progress
	// hasEnded is closed once err and storeStates are final.
	hasEnded    chan struct{}
	err         error
	storeStates [][]byte

	mutex  sync.Mutex
	source *image.Snapshot
}

// NewRunner returns a Runner whose tasks each have a pool with poolConfig.
func NewRunner(poolConfig pool.Config) *Runner {
	return &Runner{poolConfig: poolConfig, tasks: map[uint64]*task{}}
}

// ApplyCommand takes every command that the node has accepted, and ignores those that do not concern tasks.
func (r *Runner) ApplyCommand(ctx context.Context, command *nodepb.StoreCommand) {
	switch body := command.Body.(type) {
	case *nodepb.StoreCommand_Admit:
		r.cancelTasks() // Another leader has taken over the stream.
	case *nodepb.StoreCommand_CancelTask:
		r.removeTask(body.CancelTask)
	case *nodepb.StoreCommand_StartTask:
		r.removeTask(body.StartTask.Id)
		t := &task{hasEnded: make(chan struct{})}
		ctx, t.cancel = context.WithCancel(ctx)
		r.tasks[body.StartTask.Id] = t
		r.goroutines.Go(func() {
			defer close(t.hasEnded)
			t.err = t.run(ctx, r.poolConfig, body.StartTask)
		})
	}
}

func (r *Runner) removeTask(id uint64) {
	if t := r.tasks[id]; t != nil {
		t.cancel()
		delete(r.tasks, id)
	}
}

func (r *Runner) cancelTasks() {
	for id := range r.tasks {
		r.removeTask(id)
	}
}

// Close cancels the tasks, and waits for them.
func (r *Runner) Close() {
	r.cancelTasks()
	r.goroutines.Wait()
}

// HasEndedTask reports whether TakeReports has a result.
func (r *Runner) HasEndedTask() bool {
	for _, t := range r.tasks {
		if t.isEnded() {
			return true
		}
	}
	return false
}

// TakeReports returns a report of each task, and forgets those that have ended.
func (r *Runner) TakeReports() (reports []*nodepb.TaskReport) {
	for id, t := range r.tasks {
		report := &nodepb.TaskReport{Id: id, HasEnded: t.isEnded(), DoneBytes: t.progress.DoneBytes.Load(), DataBytes: t.progress.DataBytes.Load()}
		t.mutex.Lock()
		if t.source != nil {
			report.NextBlocks = t.source.GetNextBlocks()
		}
		t.mutex.Unlock()
		if report.HasEnded {
			if report.StoreStates = t.storeStates; t.err != nil {
				report.Error = t.err.Error()
			}
			r.removeTask(id)
		}
		reports = append(reports, report)
	}
	return reports
}

func (t *task) isEnded() bool {
	select {
	case <-t.hasEnded:
		return true
	default:
		return false
	}
}

func (t *task) run(ctx context.Context, poolConfig pool.Config, start *nodepb.StartTask) error {
	storePool := pool.New(poolConfig)
	defer storePool.Close()
	var disks []*image.Disk
	defer func() {
		for _, disk := range disks {
			disk.Stop()
			t.storeStates = append(t.storeStates, disk.ExportState())
		}
	}()
	for _, grant := range start.Disks {
		disk, err := image.Attach(ctx, storePool, grant)
		if disk != nil {
			disks = append(disks, disk)
		}
		if err != nil {
			return fmt.Errorf("disk %s: %w", grant.Disk.GetName(), err)
		}
	}
	switch request := start.GetCopy(); {
	case start.Work == nil:
		return nil // Attach has fenced the disks.
	case start.GetCutId() != 0:
		return image.CutDisks(ctx, vdisk.SnapshotID(start.GetCutId()), disks)
	case request != nil && len(disks) == 1:
		// One goroutine serves each direction of a connection, and the writes alone saturate it.
		readPool := pool.New(poolConfig)
		defer readPool.Close()
		source, err := image.OpenSnapshot(ctx, readPool, request.Grant, request.Segments, start.Disks[0].Disk.GetSizeBytes())
		if err != nil {
			return err
		}
		source.SetNextBlocks(request.NextBlocks)
		return t.copySnapshot(source, disks[0])
	}
	return errors.New("the task has neither a cut_id, nor a copy and one disk")
}

func (t *task) copySnapshot(source *image.Snapshot, target *image.Disk) error {
	t.mutex.Lock()
	t.source = source
	t.mutex.Unlock()
	if err := target.CopySnapshot(source, &t.progress); err != nil {
		return err
	}
	return target.SetIncomplete(false)
}
