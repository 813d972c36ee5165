package network

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/transport"
	"drainless/internal/vmm"
)

// Config has the dependencies of a Driver.
type Config struct {
	// Host is the name of this host.
	Host      string
	Networks  map[string]Network
	Transport *transport.Transport
	Logger    *slog.Logger
	// LoadSpec returns the VM of the instance in directory, or nil.
	LoadSpec func(directory string) *apiv1.VmSpec
	// FindIncoming returns the directory of the instance that an attempt from source has created, or "".
	FindIncoming func(vmID, attemptID uint64, source string) (directory string)
	// ReportNetworks is called when Driver.ListStatuses has changed, or the host lacks peers.
	ReportNetworks func()
	// ReportFault gets each change of why a guest does not reach its network. An empty fault ends the last.
	ReportFault func(vmID uint64, grantNumber uint32, fault string)
	// ReportPendingCheck says that a call of ReportFault follows once the guest has run, also without a fault.
	ReportPendingCheck func(vmID uint64, grantNumber uint32)
}

// Driver is a vmm.Driver that adds NICs to the instances of another.
type Driver struct {
	vmm.Driver
	config Config
	// instances maps a directory to its *instance, if the VM has NICs.
	instances sync.Map
	// segments has the networks that name a bridge, and never changes.
	segments map[string]*segment
	// programSegments maps the name of a bridge that an operator's program has chosen to its *segment.
	programSegments sync.Map
	needsPeers      atomic.Bool
}

// NewDriver wraps driver, whose instances with NICs must implement vmm.Announcer.
func NewDriver(driver vmm.Driver, config Config) *Driver {
	d := &Driver{Driver: driver, config: config, segments: map[string]*segment{}}
	for name, network := range config.Networks {
		if network.Bridge != "" {
			d.segments[name] = &segment{driver: d, networkName: name, bridgeName: network.Bridge}
			d.segments[name].inspectBridge()
		}
	}
	return d
}

// nic is one NIC of one instance.
type nic struct {
	vm      *apiv1.VmSpec
	index   int
	address net.HardwareAddr
	tapName string
	// network is zero if this host does not have it.
	network Network
	// isTransient is true if the tap ends as soon as the guest runs elsewhere.
	isTransient bool
}

func (d *Driver) listNICs(directory string, spec *apiv1.VmSpec) (nics []nic) {
	for index, nicSpec := range spec.GetNics() {
		address, _ := net.ParseMAC(nicSpec.MacAddress) // The spec has been validated.
		nics = append(nics, nic{vm: spec, index: index, address: address, tapName: getTapName(directory, index), network: d.config.Networks[nicSpec.Network]})
	}
	return nics
}

func (d *Driver) newGuestPorts(directory string, nics []nic) (ports []*guestPort) {
	for _, device := range nics {
		ports = append(ports, &guestPort{nic: device, driver: d, checkMarkerPath: filepath.Join(directory, fmt.Sprintf("nic-%d.check", device.index))})
	}
	return ports
}

func (p *guestPort) attachTap(ctx context.Context, device *tap) error {
	switch {
	case p.network.Bridge != "":
		p.driver.segments[p.getNetworkName()].inspectBridge() // The tap must not inherit an outdated MTU of the probe port.
		return device.joinBridge(p.network.Bridge)
	case p.network.Program != "":
		return p.attachWithProgram(ctx)
	}
	return fmt.Errorf("%w: it has no such --network", vmm.ErrIncompatible)
}

// Launch implements vmm.Driver.
func (d *Driver) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	nics := d.listNICs(config.Directory, config.Spec)
	ports := d.newGuestPorts(config.Directory, nics)
	var taps []*tap
	defer func() {
		for _, device := range taps {
			device.file.Close()
		}
	}()
	for index := range nics {
		device, err := createTap(nics[index].tapName)
		if err != nil {
			return nil, err
		}
		taps, config.Taps = append(taps, device), append(config.Taps, device.file)
		if err := ports[index].attachTap(ctx, device); err != nil {
			return nil, fmt.Errorf("connect NIC %d to network %s: %w", index, config.Spec.Nics[index].Network, err)
		}
		// A tap drops its frames while it gets these hooks, so a migration would be too late.
		if err := addGuestHooks(device.link); err != nil {
			return nil, fmt.Errorf("tap %s: %w", device.file.Name(), err)
		}
	}
	// The source of an incoming guest verifies its ports.
	if !config.IsIncoming {
		for _, port := range ports {
			if err := port.verifyForBoot(ctx); err != nil {
				return nil, err
			}
		}
	}
	guest, err := d.Driver.Launch(ctx, config)
	if owner, isOwner := guest.(vmm.TapOwner); isOwner {
		return d.wrapTapOwner(guest, owner, config), nil
	}
	if err != nil || len(nics) == 0 {
		return guest, err
	}
	launched := d.newInstance(guest, config, ports)
	if config.IsIncoming {
		if launched.receiver, err = startReceiver(launched.ctx, nics, taps); err != nil {
			return nil, errors.Join(err, launched.Close())
		}
		taps = nil
	}
	d.addInstance(launched)
	return launched, nil
}

// Adopt implements vmm.Driver.
func (d *Driver) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	guest, err := d.Driver.Adopt(ctx, config)
	if owner, isOwner := guest.(vmm.TapOwner); isOwner {
		return d.wrapTapOwner(guest, owner, config), nil
	}
	if err != nil || len(config.Spec.Nics) == 0 {
		return guest, err
	}
	ports := d.newGuestPorts(config.Directory, d.listNICs(config.Directory, config.Spec))
	for _, port := range ports {
		port.expectsMaster.Store(true) // It may have lost one while no agent was running.
		_, err := os.Lstat(port.checkMarkerPath)
		port.hasProgramCheck.Store(err == nil && port.network.Program != "")
	}
	adopted := d.newInstance(guest, config, ports)
	d.addInstance(adopted)
	return adopted, nil
}

// Destroy implements vmm.Driver. A failure of the operator's program does not keep the instance.
func (d *Driver) Destroy(directory string) error {
	if err := d.Driver.Destroy(directory); err != nil || len(d.config.Networks) == 0 {
		return err
	}
	if destroyed := d.findInstance(directory); destroyed != nil {
		destroyed.watcher.end(context.Background())
		destroyed.endAnnouncement(context.Background())
	}
	var group sync.WaitGroup
	for _, device := range d.newGuestPorts(directory, d.listNICs(directory, d.config.LoadSpec(directory))) {
		group.Go(func() {
			if err := device.runAction(context.Background(), actionDetach); err != nil {
				d.config.Logger.Warn("could not detach a NIC", "vm", device.vm.Name, "error", err)
			}
		})
	}
	group.Wait()
	return nil
}

func (d *Driver) findInstance(directory string) *instance {
	value, _ := d.instances.Load(directory)
	found, _ := value.(*instance)
	return found
}

// FindForwarder returns that of the latest attempt of the instance in directory, or nil.
func (d *Driver) FindForwarder(directory string) *Forwarder {
	if source := d.findInstance(directory); source != nil {
		return source.forwarder.Load()
	}
	return nil
}

// LacksForwarding reports whether frame forwarding could not start for an attempt of the instance in directory.
func (d *Driver) LacksForwarding(directory string, attemptID uint64) bool {
	source := d.findInstance(directory)
	return source != nil && source.unforwardedAttemptID.Load() == attemptID
}

// ServeConnection answers one exchange of probes or receives one attempt's frames, and closes conn.
func (d *Driver) ServeConnection(conn transport.Conn) {
	defer conn.Close()
	if isProbeConnection(conn) {
		d.config.Logger.Debug("an exchange of probes has ended", "peer", conn.Peer().Name, "end", d.answerProbes(conn))
		return
	}
	d.config.Logger.Debug("frame forwarding has ended", "source", conn.Peer().Name, "end", d.receiveFrames(conn))
}

func (d *Driver) receiveFrames(conn transport.Conn) error {
	peer, err := exchangePreambles(conn, Protocol, peerTimeout)
	if err != nil {
		return err
	}
	var request openRequest
	if err := peer.receiveMessage(messageOpen, &request); err != nil {
		return err
	}
	destination, err := d.findDestination(request.VMID, request.AttemptID, conn.Peer().Name)
	if err != nil {
		return err
	}
	return destination.receiver.receiveFrames(peer)
}

func (d *Driver) findDestination(vmID, attemptID uint64, source string) (*instance, error) {
	destination := d.findInstance(d.config.FindIncoming(vmID, attemptID, source))
	if destination == nil || destination.receiver == nil {
		return nil, fmt.Errorf("attempt %016x is not one from this peer", attemptID)
	}
	return destination, nil
}
