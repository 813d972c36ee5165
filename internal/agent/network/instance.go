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
	driver      *Driver
	directory   string
	nics        []nic
	ports       []*guestPort
	reportFault func(fault string)
	// reportPendingCheck precedes the first reportFault.
	reportPendingCheck func()
	logger             *slog.Logger
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// receiver is nil unless this agent has launched the instance for a migration.
	receiver   *receiver
	hasResumed atomic.Bool
	forwarder  atomic.Pointer[Forwarder]
	// unforwardedAttemptID is the latest attempt that has gone on without a Forwarder.
	unforwardedAttemptID atomic.Uint64
	watcher              *backgroundTask
	// isActivated is set once the guest has run here, and the operator's programs know it.
	isActivated atomic.Bool

	// announcementMutex guards the remaining fields.
	announcementMutex sync.Mutex
	announcement      *backgroundTask
	// mayAnnounce is true while the guest certainly has the right to run here.
	mayAnnounce bool
}

type backgroundTask struct {
	cancel context.CancelFunc
	ended  chan struct{}
}

func startTask(ctx context.Context, run func(context.Context)) *backgroundTask {
	ctx, cancel := context.WithCancel(ctx)
	started := &backgroundTask{cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(started.ended)
		defer cancel()
		run(ctx)
	}()
	return started
}

func (d *Driver) newInstance(guest vmm.Instance, config vmm.Config, ports []*guestPort) *instance {
	i := &instance{
		Instance: guest, driver: d, directory: config.Directory, ports: ports,
		nics: d.listNICs(config.Directory, config.Spec), logger: d.config.Logger.With("vm", config.Spec.Name),
	}
	i.reportFault = func(fault string) {
		if fault != "" {
			i.logger.Error("the guest is disconnected", "reason", fault)
		}
		d.config.ReportFault(config.Spec.Id, config.GrantNumber, fault)
	}
	i.reportPendingCheck = func() { d.config.ReportPendingCheck(config.Spec.Id, config.GrantNumber) }
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i
}

// addInstance makes a completely initialized instance visible.
func (d *Driver) addInstance(i *instance) {
	i.watcher = startTask(i.ctx, i.watchPorts)
	d.instances.Store(i.directory, i)
}

// Migrate refuses a destination on which the guest would lack a network.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	verifiedPorts, err := i.verifyDestination(ctx, stream, options.Command)
	if err != nil {
		return err
	}
	i.endAnnouncement(ctx)
	if err = i.migrateWithForwarder(ctx, stream, options, verifiedPorts); err != nil {
		// The destination has not got the VM's state, so the VM stays here.
		i.announcementMutex.Lock()
		defer i.announcementMutex.Unlock()
		i.mayAnnounce = true
	}
	return err
}

// migrateWithForwarder goes on without forwarding if that cannot start: the VM must be able to leave a broken host.
func (i *instance) migrateWithForwarder(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions, verifiedPorts []*guestPort) error {
	if previous := i.forwarder.Swap(nil); previous != nil {
		previous.cancel()
		previous.Wait()
	}
	f, err := i.startForwarder(ctx, options.Command)
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		i.logger.Error("could not start frame forwarding, so the pause will lose frames", "error", err)
		i.unforwardedAttemptID.Store(options.Command.Assignment.AttemptId)
		return i.migrateWhileVerified(ctx, stream, options, verifiedPorts)
	}
	f.isVerified = len(verifiedPorts) == len(i.ports)
	// An attempt that has ended before this store has not seen the Forwarder.
	if i.forwarder.Store(f); ctx.Err() != nil {
		f.cancel()
		return ctx.Err()
	}
	if err := i.migrateWhileVerified(ctx, stream, options, verifiedPorts); err != nil {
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
		time.AfterFunc(maxForwardingTime+peerTimeout, i.receiver.endForwarding)
	}
	if f := i.forwarder.Load(); f != nil {
		f.capture.requeueFrames()
		f.cancel()
	}
	if err := i.Instance.Resume(ctx); err != nil {
		return err
	}
	i.announcementMutex.Lock()
	i.mayAnnounce = true
	i.announcementMutex.Unlock()
	i.repeatAnnouncement()
	return nil
}

// repeatAnnouncement reports whether it has started, which it does not if the guest may be leaving.
func (i *instance) repeatAnnouncement() bool {
	i.announcementMutex.Lock()
	defer i.announcementMutex.Unlock()
	if previous := i.announcement; i.mayAnnounce {
		i.announcement = startTask(i.ctx, func(ctx context.Context) {
			previous.end(i.ctx)
			i.announceAddresses(ctx)
		})
	}
	return i.mayAnnounce
}

func (i *instance) announceOnce(ctx context.Context) {
	_ = i.Instance.(vmm.Announcer).AnnounceAddresses(ctx) // It fails only if the VMM has ended.
}

// announceAddresses makes the network follow the guest. The end of ctx cancels only the repetitions.
func (i *instance) announceAddresses(ctx context.Context) {
	defer i.isActivated.Store(true)
	var group sync.WaitGroup
	defer group.Wait()
	for _, device := range i.ports {
		if device.network.Program != "" {
			group.Go(func() {
				if err := device.runAction(i.ctx, actionActivate); err != nil {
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
func (i *instance) endAnnouncement(ctx context.Context) {
	i.announcementMutex.Lock()
	latest := i.announcement
	i.mayAnnounce = false
	i.announcementMutex.Unlock()
	latest.end(ctx)
}

// end may be called on nil.
func (t *backgroundTask) end(ctx context.Context) {
	if t == nil {
		return
	}
	t.cancel()
	select {
	case <-t.ended:
	case <-ctx.Done():
	}
}

func (i *instance) Close() error {
	i.cancel()
	i.driver.instances.Delete(i.directory)
	return i.Instance.Close()
}
