package guest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/vhostuser"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
	"drainless/internal/vmm/standin/spec"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond

	driverFeatures = virtqueue.FeatureVersion1 | virtqueue.FeatureIndirectDescriptors | virtqueue.FeatureEventIndex |
		virtioblk.FeatureFlush | virtioblk.FeatureMultiqueue
)

// deviceState is what a link knows about its back end's device.
type deviceState uint8

const (
	deviceStopped deviceState = iota
	// deviceChanging lasts while a start or a stop is unanswered.
	deviceChanging
	deviceRunning
	// deviceSuspended is a running device that the agent has suspended. It does
	// not access guest memory, but needs a stop before its next start.
	deviceSuspended
)

// link is the vhost-user connection of one disk. Its goroutine reconnects and
// makes the device's state follow process.shouldRunQueues, so the vCPU never
// waits for a back end.
type link struct {
	process    *process
	disk       *disk
	socketPath string
	setup      vhostuser.Setup
	// kick is shared by the queues, so that a batch costs one system call.
	kick       int
	wake       chan struct{}
	bases      []uint16
	retryDelay time.Duration

	// The process's mutex guards these.
	isConnected bool
	state       deviceState
	// err is the failure of the last connection or start, until one succeeds.
	err error
}

func newLink(p *process, d *disk, interrupt int) (*link, error) {
	config := p.machine.config
	l := &link{
		process:    p,
		disk:       d,
		socketPath: config.DiskSockets[d.index],
		wake:       make(chan struct{}, 1),
		bases:      make([]uint16, len(d.queues)),
		setup: vhostuser.Setup{
			Features:  driverFeatures,
			Regions:   []guestmem.Region{{SizeBytes: config.Machine.MemoryBytes}},
			RegionFDs: []int{int(p.memoryFile.Fd())},
			DirtyLog:  &vhostuser.SharedFile{File: p.sharedFile, SizeBytes: uint64(len(p.mapping.DirtyLog))},
		},
	}
	var err error
	if l.kick, err = createEventfd(); err != nil {
		return nil, err
	}
	for _, ring := range d.layout.Rings {
		l.setup.Queues = append(l.setup.Queues, vhostuser.QueueSetup{Layout: ring, KickFD: l.kick, CallFD: interrupt})
	}
	return l, nil
}

// notify makes the goroutine look at the process again, also during a retry delay.
func (l *link) notify() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// requestStop is called with the process locked, after it has cleared shouldRunQueues.
func (l *link) requestStop(isSuspended bool) {
	if isSuspended && l.state == deviceRunning {
		l.state = deviceSuspended
	} else {
		l.notify()
	}
}

// run never returns.
func (l *link) run() {
	for {
		err := l.serveConnection()
		l.updateState(func() {
			l.isConnected, l.state = false, deviceStopped
			l.setError(err)
		})
		l.waitToRetry()
	}
}

// updateState runs change with the process locked, and answers a command that
// was waiting for it.
func (l *link) updateState(change func()) {
	l.process.mutex.Lock()
	defer l.process.mutex.Unlock()
	change()
	l.process.finishCommands()
}

// setError logs only the first of a series of failures.
func (l *link) setError(err error) {
	if err != nil && l.err == nil {
		slog.Warn("the disk is unavailable; retrying", "disk", l.disk.index, "error", err)
	}
	l.err = err
}

func (l *link) waitToRetry() {
	l.retryDelay = min(max(2*l.retryDelay, minRetryDelay), maxRetryDelay)
	select {
	case <-l.wake:
	case <-time.After(l.retryDelay):
	}
}

// serveConnection returns when the back end has gone or is unusable. It has no
// timeouts: a back end that is frozen may still own guest memory.
func (l *link) serveConnection() error {
	ctx := context.Background()
	frontend, err := vhostuser.Dial(ctx, l.socketPath)
	if err != nil {
		return err
	}
	defer frontend.Close()
	configSpace, err := frontend.Configure(ctx, &l.setup)
	if err != nil {
		return err
	}
	if sizeBytes := configSpace.CapacitySectors * virtioblk.SectorBytes; sizeBytes < l.disk.spec.GetBlockCount()*spec.BlockBytes {
		return fmt.Errorf("the device has %d bytes, expected at least %d", sizeBytes, l.disk.spec.SizeBytes)
	}
	l.updateState(func() { l.isConnected, l.err = true, nil })
	for {
		var mustStart, mustStop, areBasesFromStop bool
		l.updateState(func() {
			if l.process.shouldRunQueues {
				mustStart, mustStop = l.state == deviceStopped, l.state == deviceSuspended
			} else {
				mustStop = l.state == deviceRunning
			}
			if mustStart || mustStop {
				l.state = deviceChanging
			}
			if mustStart {
				areBasesFromStop = l.disk.takeBases(l.bases)
			}
		})
		switch {
		case mustStart:
			err = l.startDevice(ctx, frontend, areBasesFromStop)
		case mustStop:
			err = l.stopDevice(ctx, frontend)
		default:
			select {
			case <-l.wake:
			case <-frontend.Disconnected():
				err = vhostuser.ErrDisconnected
			}
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) startDevice(ctx context.Context, frontend *vhostuser.Frontend, areBasesFromStop bool) error {
	err := frontend.Start(ctx, l.bases)
	if err == nil {
		l.retryDelay = 0
		l.updateState(func() { l.state, l.err = deviceRunning, nil })
	}
	if !errors.Is(err, vhostuser.ErrRefused) {
		return err
	}
	l.updateState(func() {
		// The retry offers the same bases: they are how a back end notices that
		// it lacks the in-flight log.
		if areBasesFromStop {
			l.disk.storeBases(l.bases)
		}
		l.state = deviceStopped
		l.setError(err)
	})
	l.waitToRetry()
	return nil
}

func (l *link) stopDevice(ctx context.Context, frontend *vhostuser.Frontend) error {
	bases, err := frontend.Stop(ctx)
	if err == nil {
		l.updateState(func() {
			l.disk.storeBases(bases)
			l.state = deviceStopped
		})
	}
	return err
}
