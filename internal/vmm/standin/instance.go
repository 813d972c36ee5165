package standin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/pages"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/standin/control"
)

// instance implements vmm.Instance.
type instance struct {
	guestPriority
	connection *connection
	memory     *mappedMemory
	process    *os.File
	exited     chan struct{}
	closeOnce  sync.Once
	lockPath   string

	mutex sync.Mutex
	// incoming is not nil from the Launch of an incoming copy until FinishIncoming.
	incoming *chunkLoader
	outgoing *outgoing
	// isPaused is true from a successful Pause until the next Resume is called.
	isPaused bool
	// hasUnreportedSuspend is true while the guest may not know that its devices are suspended.
	hasUnreportedSuspend atomic.Bool
	// isShuttingDown is true from a Shutdown on, unless the guest has refused it.
	isShuttingDown atomic.Bool
}

func attachInstance(ctx context.Context, config vmm.Config) (*instance, error) {
	connection, err := dialGuest(config.Directory)
	if err != nil {
		return nil, err
	}
	descriptors, err := connection.attach(ctx)
	if err != nil {
		return nil, errors.Join(err, connection.socket.Close())
	}
	defer closeDescriptors(descriptors[control.AttachedMemory], descriptors[control.AttachedSharedRegion])
	i := &instance{connection: connection, exited: make(chan struct{}), lockPath: filepath.Join(config.Directory, lockFileName)}
	i.pid, _ = getGuestPID(config.Directory) // Without it, only RaisePriority has no effect.
	if i.process, err = process.WrapPidfd(descriptors[control.AttachedProcess]); err != nil {
		return nil, errors.Join(err, connection.socket.Close())
	}
	i.memory, err = mapMemory(descriptors[control.AttachedMemory], descriptors[control.AttachedSharedRegion], config.Spec.GetMemoryBytes())
	if err != nil {
		return nil, errors.Join(err, connection.socket.Close(), i.process.Close())
	}
	go func() {
		if process.WaitForExit(i.process) == nil {
			close(i.exited)
		}
	}()
	return i, nil
}

func (i *instance) Resume(ctx context.Context) error {
	if i.hasUnreportedSuspend.Load() {
		if err := i.callPause(ctx, control.DevicesSuspended); err != nil {
			return err
		}
	}
	i.setPaused(false)
	defer i.raiseNewThreads()()
	_, err := i.connection.call(ctx, control.Resume, 0)
	if errors.Is(err, vmm.ErrNotRunning) && !i.hasRun() {
		return vmm.ErrNeverRan
	}
	return err
}

func (i *instance) ForbidFirstStep() bool {
	if i.memory.retain() != nil {
		return false
	}
	defer i.memory.release()
	return i.memory.ForbidFirstStep()
}

func (i *instance) permitFirstStep() {
	if i.memory.retain() == nil {
		defer i.memory.release()
		i.memory.PermitFirstStep()
	}
}

func (i *instance) hasRun() bool {
	if i.memory.retain() != nil {
		return true
	}
	defer i.memory.release()
	return !i.memory.IsBeforeFirstStep()
}

// Describe returns nothing, because the spec defines the whole machine.
func (i *instance) Describe() []byte { return nil }

// GetMachine implements vmm.Instance.
func (i *instance) GetMachine() *apiv1.QemuMachine { return nil }

// Pause stops the vCPUs and then the queues. If drain is not nil, it is called
// between the two.
func (i *instance) Pause(ctx context.Context, drain func() error) error {
	if drain != nil {
		if _, err := i.connection.call(ctx, control.StopCPU, 0); err != nil {
			return err
		}
		if err := drain(); err != nil {
			return err
		}
	}
	return i.callPause(ctx, 0)
}

// SuspendAndPause is Pause for queues that suspend stops. That saves the pause the
// guest's exchange with each back end.
func (i *instance) SuspendAndPause(ctx context.Context, suspend func()) error {
	i.hasUnreportedSuspend.Store(true)
	suspend()
	return i.callPause(ctx, control.DevicesSuspended)
}

func (i *instance) callPause(ctx context.Context, argument uint32) error {
	defer i.raiseNewThreads()()
	if _, err := i.connection.call(ctx, control.Pause, argument); err != nil {
		return err
	}
	i.hasUnreportedSuspend.Store(false)
	i.setPaused(true)
	return nil
}

func (i *instance) setPaused(isPaused bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isPaused = isPaused
}

// StartOutgoing sends the guest nothing, because the guest and the back ends
// always mark the dirty log.
func (i *instance) StartOutgoing(link pages.Link) (*outgoing, error) {
	i.listThreads()
	if err := i.memory.populate(); err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.outgoing != nil && !i.outgoing.hasEnded() {
		return nil, errors.New("the guest already has an outgoing migration")
	}
	if err := i.memory.retain(); err != nil {
		return nil, err
	}
	defer i.memory.release()
	if !i.memory.IsLoaded() {
		return nil, errors.New("the guest's incoming migration has not finished")
	}
	started, err := newOutgoing(i, link)
	if err != nil {
		return nil, err
	}
	i.outgoing = started
	return started, nil
}

func (i *instance) LoadChunk(chunk []byte) error {
	receiveTime := clock.Now()
	return i.useIncoming(func(incoming *chunkLoader) error { return incoming.load(chunk, receiveTime) })
}

// FinishIncoming publishes the result in shared memory, which costs no wake-up
// of the guest and outlives the agent.
func (i *instance) FinishIncoming(context.Context) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.memory.retain(); err != nil {
		return err
	}
	defer i.memory.release()
	select {
	case <-i.exited:
		return vmm.ErrNotRunning
	default:
	}
	if i.memory.IsLoaded() {
		return nil
	}
	if i.incoming == nil {
		return errors.New("the guest's incoming migration was interrupted")
	}
	if err := i.incoming.checkComplete(); err != nil {
		return err
	}
	i.memory.SetLoaded(i.incoming.clockShift)
	i.incoming = nil
	return nil
}

var guestCommands = map[apiv1.GuestAction]control.Command{
	apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED:     control.GetStatus,
	apiv1.GuestAction_GUEST_ACTION_START_WORKLOAD:  control.StartWorkload,
	apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD: control.FinishWorkload,
}

func (i *instance) ControlGuest(ctx context.Context, request *nodepb.ControlCopy) (*apiv1.GuestStatus, error) {
	action := request.Action
	command, isKnown := guestCommands[action]
	if !isKnown {
		return nil, fmt.Errorf("unknown guest action %d", action)
	}
	status, err := i.connection.call(ctx, command, 0)
	if err != nil {
		return nil, err
	}
	return convertStatus(status), nil
}

// Shutdown returns when the guest has exited.
func (i *instance) Shutdown(ctx context.Context) error {
	i.isShuttingDown.Store(true)
	if _, err := i.connection.call(ctx, control.Shutdown, 0); err != nil && !errors.Is(err, vmm.ErrNotRunning) {
		i.isShuttingDown.Store(ctx.Err() != nil) // An unanswered command is still queued.
		return err
	}
	select {
	case <-i.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (i *instance) Exited() <-chan struct{} { return i.exited }

func (i *instance) GetExitCause() (apiv1.GuestState, error) {
	if i.isShuttingDown.Load() || control.LoadMilestone(i.lockPath) == control.PoweredOff {
		return apiv1.GuestState_GUEST_STATE_POWERED_OFF, nil
	}
	return apiv1.GuestState_GUEST_STATE_UNSPECIFIED, nil
}

// Close does not wait for guest memory to be unmapped.
func (i *instance) Close() (err error) {
	i.closeOnce.Do(func() {
		err = errors.Join(i.connection.socket.Close(), i.process.Close())
		i.memory.close()
	})
	return err
}
