package network

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
)

// announcementDelays separate the repetitions of an announcement, since a broadcast can be lost.
var announcementDelays = []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond}

// instance is the vmm.Instance of a VM with NICs.
type instance struct {
	vmm.Instance
	driver    *Driver
	directory string
	nics      []nic
	logger    *slog.Logger
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// receiver is nil unless this agent has launched the instance for a migration.
	receiver     *receiver
	hasResumed   atomic.Bool
	forwarder    atomic.Pointer[Forwarder]
	announcement atomic.Pointer[announcement]
}

type announcement struct {
	cancel context.CancelFunc
	ended  chan struct{}
}

func (d *Driver) newInstance(guest vmm.Instance, config vmm.Config) *instance {
	i := &instance{
		Instance: guest, driver: d, directory: config.Directory,
		nics: d.listNICs(config.Directory, config.Spec), logger: d.config.Logger.With("vm", config.Spec.Name),
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i
}

// Migrate goes on without forwarding if that cannot start: the VM must be able to leave a broken host.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	i.endAnnouncement(ctx)
	if previous := i.forwarder.Swap(nil); previous != nil {
		previous.cancel()
		previous.Wait()
	}
	f, err := i.startForwarder(ctx, options.Command)
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		i.logger.Error("could not start frame forwarding, so the pause will lose frames", "error", err)
		return i.Instance.Migrate(ctx, stream, options)
	}
	// An attempt that has ended before this store has not seen the Forwarder.
	if i.forwarder.Store(f); ctx.Err() != nil {
		f.cancel()
		return ctx.Err()
	}
	if err := i.Instance.Migrate(ctx, stream, options); err != nil {
		f.capture.sampleTaps(true) // EndMigration may resume the guest.
		return err
	}
	f.markGuestStopped()
	return nil
}

func (i *instance) Resume(ctx context.Context) error {
	if i.receiver != nil && !i.hasResumed.Swap(true) {
		i.receiver.keepFrames()
		// A switch such as OVN drops the guest's own frames until it has seen the announcement.
		i.announceOnce(ctx)
		time.AfterFunc(maxForwardingTime+peerTimeout, i.receiver.cancel)
	}
	if f := i.forwarder.Load(); f != nil {
		f.capture.requeueFrames()
		f.cancel()
	}
	if err := i.Instance.Resume(ctx); err != nil {
		return err
	}
	announcementCtx, cancel := context.WithCancel(i.ctx)
	started := &announcement{cancel: cancel, ended: make(chan struct{})}
	previous := i.announcement.Swap(started)
	go func() {
		defer close(started.ended)
		defer cancel()
		previous.end(i.ctx)
		i.announceAddresses(announcementCtx)
	}()
	return nil
}

func (i *instance) announceOnce(ctx context.Context) {
	_ = i.Instance.(vmm.Announcer).AnnounceAddresses(ctx) // It fails only if the VMM has ended.
}

// announceAddresses makes the network follow the guest. The end of ctx cancels only the repetitions.
func (i *instance) announceAddresses(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, device := range i.nics {
		if device.network.Program != "" {
			group.Go(func() {
				if err := device.runProgram(i.ctx, actionActivate); err != nil {
					i.logger.Error("could not activate a NIC", "error", err)
				}
				i.announceOnce(i.ctx)
			})
		}
	}
	i.announceOnce(i.ctx)
	for _, delay := range announcementDelays {
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		i.announceOnce(i.ctx)
	}
}

// endAnnouncement returns once this host can no longer attract the guest's traffic, or ctx has ended.
func (i *instance) endAnnouncement(ctx context.Context) { i.announcement.Load().end(ctx) }

// end may be called on nil.
func (a *announcement) end(ctx context.Context) {
	if a == nil {
		return
	}
	a.cancel()
	select {
	case <-a.ended:
	case <-ctx.Done():
	}
}

func (i *instance) Close() error {
	i.cancel()
	i.driver.instances.Delete(i.directory)
	return i.Instance.Close()
}
