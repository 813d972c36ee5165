package network

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"

	"drainless/internal/vmm"
)

// ownerInstance forwards the frames of a VMM that creates and connects its own taps. Those end with
// the source's VMM, so no address is pinned to them, and no network is verified.
type ownerInstance struct {
	*instance
	owner vmm.TapOwner
	// mutex orders the setup of the taps before the other uses of the instance's nics and receiver.
	mutex sync.Mutex
	// isArriving lasts until the first attempt to leave. QEMU announces an incoming guest by itself.
	isArriving atomic.Bool
}

// announcingGuest is the vmm.Announcer of a VMM that takes no request for an announcement. After
// a failed migration, the switches would otherwise keep the location that its destination has announced.
type announcingGuest struct {
	vmm.Instance
	wrapper *ownerInstance
}

func (g announcingGuest) AnnounceAddresses(context.Context) (err error) {
	if !g.wrapper.isArriving.Load() {
		for _, device := range g.wrapper.owner.ListTaps() {
			err = errors.Join(err, announceTap(device))
		}
	}
	return err
}

func (d *Driver) wrapTapOwner(guest vmm.Instance, owner vmm.TapOwner, config vmm.Config) vmm.Instance {
	o := &ownerInstance{owner: owner}
	o.instance = d.newInstance(announcingGuest{guest, o}, config, nil)
	o.loadTaps()
	var hasHadTaps atomic.Bool
	owner.NotifyTaps(func() {
		if err := o.prepareTaps(!hasHadTaps.Swap(true) && config.IsIncoming); err != nil {
			o.logger.Error("could not prepare the taps, so a pause will lose frames", "error", err)
		}
	})
	return o
}

// loadTaps makes the instance visible if it has taps.
func (o *ownerInstance) loadTaps() {
	o.nics = nil // A receiver may share the earlier slice.
	for index, device := range o.owner.ListTaps() {
		o.nics = append(o.nics, nic{index: index, address: device.Address, tapName: device.Name, isTransient: true})
	}
	if len(o.nics) > 0 {
		o.driver.instances.Store(o.directory, o.instance)
	}
}

func (o *ownerInstance) prepareTaps(isIncoming bool) (err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.ctx.Err() != nil {
		return nil
	}
	o.loadTaps()
	for _, device := range o.nics {
		link, err := netlink.LinkByName(device.tapName)
		if err != nil {
			return err
		}
		if err := errors.Join(removeNoqueue(link), addGuestHooks(link), netlink.LinkSetTxQLen(link, tapQueueLength)); err != nil {
			return err
		}
	}
	if !isIncoming || len(o.nics) == 0 {
		return nil
	}
	o.isArriving.Store(true)
	if o.receiver, err = startReceiver(o.ctx, o.nics, make([]*tap, len(o.nics))); err != nil {
		return err
	}
	for _, port := range o.receiver.ports {
		port.mirror.runAfterReading(func() { _ = port.mirror.injectFrame(placeholderFrame) }) // A failure costs at most one frame.
	}
	return nil
}

// removeNoqueue makes room for the root qdisc of addGuestHooks. libvirt gives a tap without a rate limit the qdisc noqueue.
func removeNoqueue(link netlink.Link) error {
	qdiscs, err := netlink.QdiscList(link)
	for _, qdisc := range qdiscs {
		if attributes := qdisc.Attrs(); qdisc.Type() == "noqueue" && attributes.Parent == netlink.HANDLE_ROOT && attributes.Handle != 0 {
			return netlink.QdiscDel(qdisc)
		}
	}
	return err
}

func (o *ownerInstance) hasTaps() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.nics) > 0
}

func (o *ownerInstance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	if err := o.owner.PrepareMigration(ctx, stream, options); err != nil {
		return err
	}
	if !o.hasTaps() {
		return o.Instance.Migrate(ctx, stream, options)
	}
	o.endAnnouncement(ctx)
	o.isArriving.Store(false)
	err := o.migrateWithForwarder(ctx, stream, options, nil)
	if err != nil { // The destination has not got the right to run the VM, but its VMM may have loaded it.
		o.announcementMutex.Lock()
		o.mayAnnounce = true
		o.announcementMutex.Unlock()
		o.repeatAnnouncement()
	}
	return err
}

func (o *ownerInstance) Resume(ctx context.Context) error {
	if !o.hasTaps() {
		return o.Instance.Resume(ctx)
	}
	return o.instance.Resume(ctx)
}

func (o *ownerInstance) Close() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.instance.Close()
}

// hasEnded reports whether a transient tap is gone, so that no further frame can reach it.
func (n *capturedNIC) hasEnded() bool {
	if !n.isTransient {
		return false
	}
	_, err := netlink.LinkByIndex(n.mirror.guestLink.Attrs().Index)
	return errors.As(err, &netlink.LinkNotFoundError{})
}
