// Package libvirt is the driver of VMs that libvirt owns. libvirt starts their processes and moves
// their memory. The agent learns of that from libvirt's hook, and decides through a lease when vCPUs may run.
//
//	source                           destination
//	                                 hook "prepare": asks the controller for an attempt
//	Prepare ---------------------->  serves the disks; libvirt starts QEMU
//	stepStart -------------------->  hook "started" returns
//	QEMU == memory ===============>  QEMU; libvirt requests the lease
//	        <------------ isLoaded --
//	State, Loaded and Commit, as for any VMM
//	                                 grants the lease; libvirt starts the vCPUs
package libvirt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/socketholder"
)

var errDisabled = fmt.Errorf("%w: its agent has no --libvirt-uri", vmm.ErrIncompatible)

// Config has the settings and dependencies of a Driver.
type Config struct {
	// URI is where the libvirt of other hosts reaches this one. Without it, the Driver launches nothing.
	URI string
	// AllowsUnsafeVMMs admits domains without KVM, and QEMU 11.1.
	AllowsUnsafeVMMs bool
	// SendRequest makes one attempt to reach the controller, whose answer goes to Driver.HandleAnswer.
	SendRequest func(*nodepb.DomainRequest)
}

// Driver implements vmm.Driver.
type Driver struct {
	config                Config
	announcementDirectory string
	images                imageStore

	// probeMutex guards probedDaemonPID, the latest libvirtd that is known to call the hook.
	probeMutex      sync.Mutex
	probedDaemonPID int

	// mutex guards the maps, and the fields of every instance that change.
	mutex sync.Mutex
	// changed is closed and replaced at each update.
	changed chan struct{}
	// instances is keyed by directory, and starts by VM id.
	instances map[string]*instance
	starts    map[uint64]*pendingStart
	// unstoredImages has the directories of saved domains until RecordEnd.
	unstoredImages map[string]bool
	// versionErr is the latest verdict on the versions of libvirt and QEMU.
	versionErr error
}

// New returns a Driver, which needs Listen before it can launch a VM.
func New(config Config) *Driver {
	return &Driver{
		config: config, changed: make(chan struct{}),
		instances: map[string]*instance{}, starts: map[uint64]*pendingStart{}, unstoredImages: map[string]bool{},
		announcementDirectory: domainxml.SocketDirectory, images: hostapi.ImageDirectory,
	}
}

// Listen serves the hook and the lease server in the background, until ctx ends.
func (d *Driver) Listen(ctx context.Context) error {
	listener, err := hostapi.Listen(hostapi.SocketPath)
	if err != nil {
		return fmt.Errorf("--libvirt-uri needs the directory %s of the package drainless-libvirt: %w", domainxml.SocketDirectory, err)
	}
	go hostapi.Serve(ctx, listener, func(conn net.Conn) { hostapi.ServeConnection(conn, d.handleRequest) })
	go d.watchVersions(ctx)
	return nil
}

// update runs change with the mutex, and wakes every waitUntil.
func (d *Driver) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
	d.notifyWaiters()
}

func (d *Driver) notifyWaiters() {
	close(d.changed)
	d.changed = make(chan struct{})
}

func (d *Driver) read(use func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	use()
}

// waitUntil runs isDone with the mutex, now and after each update, until it returns true or ctx ends.
func (d *Driver) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		var changed <-chan struct{}
		if d.read(func() {
			if !isDone() {
				changed = d.changed
			}
		}); changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// findInstance needs the mutex, and may return nil.
func (d *Driver) findInstance(matches func(*instance) bool) *instance {
	for _, i := range d.instances {
		if matches(i) {
			return i
		}
	}
	return nil
}

// GetCapabilities implements vmm.Driver.
func (d *Driver) GetCapabilities(*apiv1.VmSpec) vmm.Capabilities {
	return vmm.Capabilities{Name: "libvirt", CanLeaveDisksStopped: true, CanExceedQueueDepth: true, CanLoseNotifications: d.config.AllowsUnsafeVMMs}
}

// GetExtraDiskFeatures implements vmm.Driver.
func (*Driver) GetExtraDiskFeatures(vmm.Config) uint64 { return 0 }

// Launch implements vmm.Driver. It starts no process: the hook gives the instance to a domain.
func (d *Driver) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	if err := d.checkLaunch(ctx, config.Spec.Id, config.IsIncoming); err != nil {
		return nil, err
	}
	i := d.newInstance(config, savedState{IsIncoming: config.IsIncoming, IsLaunching: true})
	var err error
	d.update(func() {
		if i.start = d.starts[config.Spec.Id]; !config.IsIncoming {
			err = i.admitColdStart()
		}
		if err == nil {
			d.instances[config.Directory] = i
		}
	})
	if err != nil {
		i.cancel()
		return nil, err
	}
	return i, nil
}

// Adopt implements vmm.Driver.
func (d *Driver) Adopt(_ context.Context, config vmm.Config) (vmm.Instance, error) {
	saved, err := loadState(config.Directory)
	if err != nil {
		return nil, err
	}
	pid, pidfd, err := process.OpenRecorded(getPIDPath(config.Directory))
	switch {
	case err != nil:
		return nil, err
	case pidfd == nil && saved.IsIncoming && !saved.HasStarted:
		return nil, saved.Gate.GetResumeError()
	case pidfd == nil:
		return nil, vmm.ErrNotRunning
	}
	i := d.newInstance(config, saved)
	d.update(func() {
		for index := range i.servedDisks {
			i.servedDisks[index] = config.HasKeptDisks
		}
		i.pid, i.isHandedOver = pid, saved.IsHandedOver
		i.updateHolds()
	})
	if !saved.IsLaunching {
		i.startHolder()
	}
	if err := i.publishSockets(); err != nil {
		i.cancel()
		return nil, errors.Join(err, pidfd.Close())
	}
	d.update(func() { d.instances[config.Directory], i.mayBePaused = i, true })
	go i.adoptConnections()
	go i.watchProcess(pidfd)
	if saved.IsFrozen {
		go i.watchTermination()
	}
	if saved.IsIncoming && !saved.HasStarted {
		go i.watchIncoming()
	}
	return i, nil
}

// Destroy implements vmm.Driver.
func (d *Driver) Destroy(directory string) error {
	var destroyed *instance
	d.update(func() {
		if destroyed = d.instances[directory]; destroyed != nil {
			destroyed.saved.Gate.Destroy()
			destroyed.isDestroyed = true
		}
	})
	if destroyed != nil {
		destroyed.waitForConfirmation()
	}
	if err := errors.Join(process.SignalRecorded(getPIDPath(directory), unix.SIGKILL), killOldSocketHolder(directory)); err != nil {
		return err
	}
	return removeSockets(directory)
}

// GetSocketPrefix returns how the paths of the sockets of the instance in directory must begin. QEMU cannot enter directory.
func GetSocketPrefix(directory string) string {
	return filepath.Join(domainxml.SocketDirectory, filepath.Base(directory)) + "-"
}

// removeSockets removes the instance's sockets, and those links to them that no later instance has replaced.
func removeSockets(directory string) error {
	saved, err := loadState(directory)
	if err != nil {
		return nil // Only a name is left behind.
	}
	var errs []error
	for link, socket := range saved.SocketsByLink {
		if target, _ := os.Readlink(link); target == socket || target == socketholder.GetHolderPath(socket) {
			errs = append(errs, os.RemoveAll(link))
		}
		errs = append(errs, os.RemoveAll(socket), os.RemoveAll(socketholder.GetHolderPath(socket)))
	}
	return errors.Join(errs...)
}
