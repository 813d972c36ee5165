package network

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

const (
	// programCheckInterval separates the runs of the operator's program for a working port, and programRetryInterval for another.
	programCheckInterval = 10 * time.Second
	programRetryInterval = 2 * time.Second
)

// guestPort is the connection of one NIC's tap to its network.
type guestPort struct {
	nic
	driver *Driver
	// hasProgramCheck is set once the operator's program has offered actionCheck.
	hasProgramCheck atomic.Bool
	// checkMarkerPath is an empty file that keeps hasProgramCheck for a later agent.
	checkMarkerPath string
	// expectsMaster is true if the program may have made the tap a port of another interface.
	expectsMaster atomic.Bool
	// isDisconnected is the latest result of maintainConnection.
	isDisconnected atomic.Bool

	// Only instance.watchPorts uses the remaining fields.
	programCheckResult checkResult
	nextProgramTime    time.Time
	// isCheckDue is set while programCheckResult is only that of actionAttach.
	isCheckDue bool
}

func (p *guestPort) getNetworkName() string { return p.vm.Nics[p.index].Network }

// findSegment returns that of the network's bridge, or of the one that the program has chosen for link, or nil.
func (p *guestPort) findSegment(link linkInfo) *segment {
	if p.network.Bridge != "" || link.Attrs().MasterIndex == 0 || p.hasProgramCheck.Load() {
		return p.driver.segments[p.getNetworkName()]
	}
	master, err := getLink(link.Attrs().MasterIndex)
	if err != nil || master.Type() != "bridge" {
		return nil
	}
	found, _ := p.driver.programSegments.LoadOrStore(master.Attrs().Name, &segment{driver: p.driver, bridgeName: master.Attrs().Name})
	return found.(*segment)
}

// inspectNetwork returns the state of the network behind the tap, and that of the tap itself.
func (p *guestPort) inspectNetwork() (local localEndpoint, portCheckResult checkResult) {
	link, err := getLinkByName(p.tapName)
	if err != nil {
		return local, portCheckResult
	}
	if s := p.findSegment(link); s != nil {
		local = s.inspectBridge()
	}
	if local.port != nil && checkSameVLANs(local.port.link, link) != nil {
		local.port, local.ProbeAddress = nil, [6]byte{} // Its probes would take another path than the guest's frames.
	}
	return local, link.checkPort("tap")
}

// inspectForGuest returns whether a guest that has not run here yet would have its network.
func (p *guestPort) inspectForGuest(ctx context.Context) localEndpoint {
	if result := p.restoreMaster(ctx); result.isFault() {
		return localEndpoint{endpoint: endpoint{checkResult: result}}
	}
	if p.hasProgramCheck.Load() {
		return localEndpoint{endpoint: endpoint{checkResult: p.runProgramCheck(ctx)}}
	}
	local, portCheckResult := p.inspectNetwork()
	// A program may leave the tap down until actionActivate.
	if portCheckResult.State > local.State && (p.network.Bridge != "" || portCheckResult.State == stateConverging) {
		local.checkResult = portCheckResult
	}
	return local
}

// restoreMaster attaches the tap of a guest that has not run here yet, if it has lost its master.
func (p *guestPort) restoreMaster(ctx context.Context) (result checkResult) {
	switch link, err := getLinkByName(p.tapName); {
	case err != nil:
	case p.network.Bridge != "":
		result, _ = p.rejoinBridge(link)
	case p.expectsMaster.Load() && link.Attrs().MasterIndex == 0:
		result = p.repeatAttachAction(ctx)
	}
	return result
}

func (p *guestPort) repeatAttachAction(ctx context.Context) checkResult {
	if err := p.attachWithProgram(ctx); err != nil {
		return newCheckResult(stateBroken, "tap %s is detached: %v", p.tapName, err)
	}
	return checkResult{}
}

// maintainConnection attaches a running guest's tap again if it has lost its master. It returns
// whether the guest has its network, and whether the tap was attached.
func (p *guestPort) maintainConnection(ctx context.Context) (result checkResult, wasAttached bool) {
	link, err := getLinkByName(p.tapName)
	if errors.Is(err, unix.ENODEV) {
		return newCheckResult(stateBroken, "tap %s does not exist", p.tapName), false
	} else if err != nil {
		return result, false
	}
	if p.network.Bridge != "" {
		result, wasAttached = p.rejoinBridge(link)
	} else {
		result, wasAttached = p.consultProgram(ctx, link)
	}
	if result.isFault() || wasAttached {
		return result, wasAttached
	}
	result = link.checkPort("tap")
	if s := p.findSegment(link); s != nil && result.State != stateBroken {
		// A suspect network may be another host's fault, and a converging probe port concerns no guest.
		if shared := s.getCheckResult(); shared.State == stateBroken || shared.State == stateConverging && s.isAwaitingUplink() {
			result = shared
		}
	}
	return result, false
}

func (s *segment) isAwaitingUplink() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.local.HasUplink && !s.local.IsIsolated
}

// rejoinBridge leaves a tap that an operator has given another master. The tap keeps its
// MTU, since a new bridge has the default one until its uplink joins it.
func (p *guestPort) rejoinBridge(link linkInfo) (result checkResult, wasAttached bool) {
	switch bridge, err := getBridge(p.network.Bridge); {
	case err != nil && link.Attrs().MasterIndex == 0:
		return newCheckResult(stateBroken, "tap %s is detached: %v", p.tapName, err), false
	case err != nil || link.Attrs().MasterIndex == bridge.Attrs().Index:
		return result, false
	case link.Attrs().MasterIndex != 0:
		return newCheckResult(stateBroken, "tap %s is detached from bridge %s, and is a port of another interface", p.tapName, p.network.Bridge), false
	default:
		if err := errors.Join(netlink.LinkSetMaster(link, bridge), netlink.LinkSetUp(link)); err != nil {
			return newCheckResult(stateBroken, "tap %s is detached, and cannot join bridge %s: %v", p.tapName, p.network.Bridge, err), false
		}
		return result, true
	}
}

func (p *guestPort) attachWithProgram(ctx context.Context) error {
	if err := p.runAction(ctx, actionAttach); err != nil {
		return err
	}
	link, err := getLinkByName(p.tapName)
	p.expectsMaster.Store(err == nil && link.Attrs().MasterIndex != 0)
	return nil
}

func (p *guestPort) consultProgram(ctx context.Context, link linkInfo) (result checkResult, wasAttached bool) {
	hasMaster := link.Attrs().MasterIndex != 0
	isDetached := p.expectsMaster.Load() && !hasMaster
	if p.expectsMaster.CompareAndSwap(false, hasMaster); time.Now().Before(p.nextProgramTime) {
		return p.programCheckResult, false
	}
	switch {
	case isDetached && p.network.Program == "":
		result = newCheckResult(stateBroken, "tap %s is detached, and the agent no longer has this --network", p.tapName)
	case isDetached:
		result = p.repeatAttachAction(ctx)
		wasAttached = !result.isFault()
	case p.hasProgramCheck.Load():
		result = p.runProgramCheck(ctx)
	default:
		return result, false
	}
	p.isCheckDue = wasAttached && p.hasProgramCheck.Load()
	if p.programCheckResult, p.nextProgramTime = result, time.Now().Add(programCheckInterval); result.isFault() || wasAttached {
		p.nextProgramTime = time.Now().Add(programRetryInterval)
	}
	return result, wasAttached
}

// watchPorts keeps a guest that has run here connected, and reports when it is not, until ctx ends.
func (i *instance) watchPorts(ctx context.Context) {
	var previousFault, reportedFault string
	i.reportPendingCheck()
	for needsAnnouncement, isPending := false, true; clock.Sleep(ctx, inspectionInterval) == nil; {
		if !i.isActivated.Load() {
			continue
		}
		var fault string
		var isCheckDue bool
		for index, port := range i.ports {
			result, wasAttached := port.maintainConnection(ctx)
			if port.isDisconnected.Store(result.isFault()); wasAttached {
				i.logger.Info("attached a NIC to its network again", "nic_index", index)
			}
			if !result.isFault() && i.receiver != nil && i.receiver.ports[index].isMisrouted() {
				result = newCheckResult(stateBroken, "the guest's unicast frames kept reaching its previous host, and none has reached this one")
			}
			if result.isFault() && fault == "" {
				fault = toValidText(fmt.Sprintf("NIC %d does not reach network %s: %s", index, port.getNetworkName(), result.Reason))
			}
			needsAnnouncement, isCheckDue = needsAnnouncement || wasAttached || result.isFault(), isCheckDue || port.isCheckDue
		}
		if needsAnnouncement && (fault == "" || fault != previousFault) {
			needsAnnouncement = !i.repeatAnnouncement()
		}
		// A fault must be seen twice, since the taps of a VMM that exits end before the instance does.
		if (isPending && !isCheckDue || fault != reportedFault) && (fault == "" || previousFault != "") && ctx.Err() == nil {
			reportedFault, isPending = fault, false
			i.reportFault(fault)
		}
		previousFault = fault
	}
}
