package network

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// segment is this host's connection to one Ethernet segment through one Linux bridge.
type segment struct {
	driver *Driver
	// networkName is empty for a bridge that an operator's program has chosen, which has no peers.
	networkName, bridgeName string
	peerChecks              singleflight.Group

	// inspectMutex orders the inspections, and guards port and isClosed.
	inspectMutex sync.Mutex
	port         *probePort
	isClosed     bool

	// mutex guards the remaining fields, and is never held during a system call.
	mutex sync.Mutex
	// local is from the latest inspection, and peerCheckResult from the latest probes since local has changed.
	local           endpoint
	peerCheckResult checkResult
	// hadUplink and bestPath are the best that this agent has seen.
	hadUplink bool
	bestPath  pathQuality
	peers     []*nodepb.NetworkPeer
	// needsPeerCheck is set if local or peers has changed since the latest probes.
	needsPeerCheck bool
}

// inspectBridge reads the bridge's state, and connects the probe port to it.
func (s *segment) inspectBridge() localEndpoint {
	s.inspectMutex.Lock()
	defer s.inspectMutex.Unlock()
	local := localEndpoint{endpoint: s.readBridge(), segment: s}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hadUplink = s.hadUplink || local.HasUplink; local.IsIsolated && s.hadUplink {
		local.checkResult = newCheckResult(stateBroken, "bridge %s has lost its uplink", s.bridgeName)
	}
	if local.isFault() {
		// The guests keep using the MTU of a bridge that is down or gone.
		local.ProbeAddress, local.MTU = [6]byte{}, cmp.Or(local.MTU, s.local.MTU)
	} else if local.ProbeAddress != [6]byte{} {
		local.port = s.port
	}
	if local.endpoint != s.local {
		s.local, s.peerCheckResult, s.needsPeerCheck = local.endpoint, checkResult{}, true
	}
	local.BestPath = s.bestPath
	return local
}

// readBridge takes an error of the agent itself, such as a lack of descriptors, as no evidence.
func (s *segment) readBridge() endpoint {
	bridge, err := getBridge(s.bridgeName)
	var ports []linkInfo
	if err == nil {
		ports, err = bridge.listPorts()
	}
	switch {
	case errors.Is(err, unix.ENODEV):
		return endpoint{checkResult: checkResult{State: stateBroken, Reason: err.Error()}}
	case err != nil:
		return endpoint{checkResult: checkResult{State: stateUnverified, Reason: err.Error()}}
	case !bridge.isUp():
		return endpoint{checkResult: newCheckResult(stateBroken, "bridge %s is down", s.bridgeName)}
	}
	uplink := summarizeUplinks(ports)
	local := endpoint{checkResult: uplink.checkResult, IsIsolated: uplink.mtu == 0, HasUplink: uplink.State == stateUnverified}
	if local.IsIsolated {
		uplink.mtu = bridge.Attrs().MTU
	}
	portCheckResult, err := s.connectProbePort(bridge, min(uplink.mtu, maxTapMTU))
	if err != nil {
		portCheckResult = newCheckResult(stateUnverified, "the agent has no probe port: %v", err)
	} else {
		local.ProbeAddress = s.port.address
	}
	if !local.isFault() {
		local.checkResult = portCheckResult
	}
	// A bridge takes the lowest MTU of its ports, which may have been that of the probe port.
	if current, err := getLink(bridge.Attrs().Index); err == nil {
		local.MTU = min(current.Attrs().MTU, uplink.mtu, maxTapMTU)
	}
	return local
}

// connectProbePort changes nothing if the port exists with these settings.
func (s *segment) connectProbePort(bridge linkInfo, mtu int) (result checkResult, err error) {
	if s.isClosed {
		return result, errors.New("the port is closed")
	}
	if s.port == nil {
		if s.port, err = createProbePort(); err != nil {
			return result, err
		}
	}
	link, err := getLink(s.port.link.Attrs().Index)
	if err == nil && (link.Attrs().MasterIndex != bridge.Attrs().Index || link.Attrs().MTU != mtu || !link.isUp()) {
		if err = errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetMaster(link, bridge), netlink.LinkSetUp(link)); err == nil {
			link, err = getLink(link.Attrs().Index)
		}
	}
	if errors.Is(err, unix.ENODEV) {
		s.closeProbePort()
	}
	if err != nil {
		return result, err
	}
	return link.checkPort("probe port"), nil
}

func (s *segment) closeProbePort() {
	if s.port != nil {
		_ = s.port.file.Close()
		s.port = nil
	}
}

func (s *segment) close() {
	s.inspectMutex.Lock()
	defer s.inspectMutex.Unlock()
	s.isClosed = true
	s.closeProbePort()
}

func (s *segment) recordPath(path pathQuality) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bestPath = max(s.bestPath, path)
}

func (s *segment) listPeers() []*nodepb.NetworkPeer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.peers)
}

// requestMissingPeers is called when another host shows that it exists.
func (s *segment) requestMissingPeers() {
	if len(s.listPeers()) < nodepb.NetworkPeerCount {
		s.driver.needsPeers.Store(true)
	}
}

// probePeers returns the evidence from the peers that have answered, other than excludedHost.
// It waits for no further peer once the path to one that is not cordoned is complete.
func (s *segment) probePeers(ctx context.Context, local localEndpoint, excludedHost string, request probeRequest) (results []evidence) {
	peers := slices.DeleteFunc(s.listPeers(), func(peer *nodepb.NetworkPeer) bool { return peer.Host == excludedHost })
	// A check outlasts softTimeout until a peer has exchanged probes, since all may be slow.
	// One for side.otherPath must end within the exchange that has asked for it.
	softTimeout, timeout := peerTimeout, exchangeTimeout-2*peerTimeout
	if request.NeedsOtherPath {
		softTimeout, timeout = 2*peerTimeout, exchangeTimeout
	}
	answers := make(chan *evidence, len(peers))
	for _, peer := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			slowTimer := time.AfterFunc(softTimeout, func() { s.driver.needsPeers.Store(true) })
			defer slowTimer.Stop()
			result, err := s.driver.probePeer(ctx, local, peer, request)
			if err != nil || result.remote.isFault() {
				s.driver.needsPeers.Store(true)
			}
			if err != nil {
				answers <- nil
			} else {
				answers <- &result
			}
		}()
	}
	softDeadline := time.After(softTimeout)
	for range peers {
		var cutoff <-chan time.Time
		if getBestPath(results) != pathUnknown {
			cutoff = softDeadline
		}
		select {
		case result := <-answers:
			if result == nil {
				continue
			}
			if results = append(results, *result); result.path == pathComplete && !result.isCordoned {
				return results
			}
		case <-cutoff:
			return results
		}
	}
	return results
}

// checkPeers updates the segment's status with new probes, and returns their evidence. Concurrent
// calls share them, so the end of ctx ends only the wait, which then has no evidence.
func (s *segment) checkPeers(ctx context.Context, skipsBroadcast bool) []evidence {
	shared := s.peerChecks.DoChan(strconv.FormatBool(skipsBroadcast), func() (any, error) {
		local := s.inspectBridge()
		results := s.probePeers(context.Background(), local, "", probeRequest{NeedsOtherPath: local.port != nil, skipsBroadcast: skipsBroadcast})
		s.applyEvidence(local.endpoint, results, skipsBroadcast)
		s.inspectBridge()
		return results, nil
	})
	select {
	case result := <-shared:
		return result.Val.([]evidence)
	case <-ctx.Done():
		return nil
	}
}

func (s *segment) applyEvidence(local endpoint, results []evidence, skipsBroadcast bool) {
	worst, isEveryBridgeIsolated := checkResult{}, local.IsIsolated && len(results) > 0
	for _, result := range results {
		next := classifySide(result.local, result.remote, result.path)
		if result.isCordoned && !local.IsIsolated {
			next.State = min(next.State, stateSuspect) // Its better path may lead to a host with the same bad patch.
		}
		if next.State > worst.State && !local.isFault() {
			worst = next
		}
		isEveryBridgeIsolated = isEveryBridgeIsolated && result.remote.IsIsolated
	}
	if getBestPath(results) == pathComplete && (worst.State != stateBroken || getBestPath(selectUncordoned(results)) == pathComplete) {
		worst = checkResult{State: stateVerified}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if skipsBroadcast && s.peerCheckResult.isFault() {
		return // A concurrent check with broadcasts knows more.
	}
	if s.peerCheckResult = worst; isEveryBridgeIsolated && s.hadUplink {
		// The operator has made it an isolated network.
		s.hadUplink, s.bestPath = false, pathUnknown
	}
}

func selectUncordoned(results []evidence) []evidence {
	return slices.DeleteFunc(slices.Clone(results), func(result evidence) bool { return result.isCordoned })
}

func (s *segment) getStatus() *apiv1.NetworkStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.local.checkResult
	if current.Reason == "" {
		if current = s.peerCheckResult; current == (checkResult{}) {
			current = checkResult{State: stateUnverified, Reason: "no other host has exchanged probes with it"}
		}
	}
	return &apiv1.NetworkStatus{Name: s.networkName, State: current.State, Reason: toValidText(current.Reason), Mtu: uint32(s.local.MTU), HasUplink: s.local.HasUplink}
}

func (s *segment) getCheckResult() checkResult {
	status := s.getStatus()
	return checkResult{State: status.State, Reason: status.Reason}
}
