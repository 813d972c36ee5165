package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/testing/testnetwork"
)

const (
	unverified = apiv1.NetworkState_NETWORK_STATE_UNVERIFIED
	verified   = apiv1.NetworkState_NETWORK_STATE_VERIFIED
	broken     = apiv1.NetworkState_NETWORK_STATE_BROKEN

	segmentMTU = 9000
)

var linkCount atomic.Int32

// switchedHost has a bridge whose uplink leads to a port of the switch.
type switchedHost struct {
	*host
	t                          *testing.T
	bridge, uplink, switchPort netlink.Link
	isCordoned, isUnpatched    bool
}

func newLinkAttributes() netlink.LinkAttrs {
	return netlink.LinkAttrs{Name: fmt.Sprint("link", linkCount.Add(1)), Flags: net.FlagUp, TxQLen: -1}
}

func addLink(t *testing.T, link netlink.Link) netlink.Link {
	require.NoError(t, netlink.LinkAdd(link))
	return link
}

func addBridge(t *testing.T) netlink.Link {
	return addLink(t, &netlink.Bridge{LinkAttrs: newLinkAttributes(), MulticastSnooping: new(false)})
}

// createSegment returns "source", "destination" and further hosts on one switch, without agents.
func createSegment(t *testing.T, hostCount int) (hosts []*switchedHost) {
	requireIsolation(t)
	t.Parallel()
	authority, networkSwitch := pkitest.NewAuthority(t), addBridge(t)
	for _, name := range []string{"source", "destination", "third", "fourth"}[:hostCount] {
		uplink := &netlink.Veth{LinkAttrs: newLinkAttributes(), PeerName: newLinkAttributes().Name}
		uplink.MTU = segmentMTU
		h := &switchedHost{t: t, bridge: addBridge(t), uplink: addLink(t, uplink), switchPort: getLink(t, uplink.PeerName)}
		require.NoError(t, errors.Join(netlink.LinkSetMaster(h.switchPort, networkSwitch), netlink.LinkSetUp(h.switchPort), netlink.LinkSetMaster(uplink, h.bridge)))
		h.host = newHost(t, authority, name, network.Network{Bridge: h.bridge.Attrs().Name})
		hosts = append(hosts, h)
	}
	return hosts
}

func getLink(t *testing.T, name string) netlink.Link {
	link, err := netlink.LinkByName(name)
	require.NoError(t, err)
	return link
}

// startAgents also gives each host the others as its peers, as a controller does.
func startAgents(hosts []*switchedHost) {
	for _, h := range hosts {
		h.startAgent(h.t, network.ListProtocolNames())
	}
	setPeers(hosts)
}

func setPeers(hosts []*switchedHost) {
	for _, h := range hosts {
		var peers []*nodepb.NetworkPeer
		for _, other := range hosts {
			if other != h {
				peers = append(peers, &nodepb.NetworkPeer{Network: testnetwork.Name, Host: other.name, Address: other.address, IsCordoned: other.isCordoned, IsUnpatched: other.isUnpatched})
			}
		}
		h.driver.SetPeers(peers)
	}
}

// startVerifiedSegment returns hosts that have exchanged probes. The first runs the guest.
func startVerifiedSegment(t *testing.T, hostCount int) []*switchedHost {
	hosts := createSegment(t, hostCount)
	startAgents(hosts)
	for _, h := range hosts {
		h.waitForState(verified)
	}
	hosts[0].bootGuest()
	return hosts
}

func waitForAssertions(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, time.Minute, 10*time.Millisecond)
}

func (h *switchedHost) waitForState(expectedState apiv1.NetworkState) {
	h.t.Helper()
	waitForAssertions(h.t, func(t *assert.CollectT) {
		status := h.driver.ListStatuses()[0]
		assert.Equal(t, expectedState, status.State, status.Reason)
	})
}

// waitForFault waits until the last reported fault matches pattern.
func (h *switchedHost) waitForFault(pattern string) {
	h.t.Helper()
	waitForAssertions(h.t, func(t *assert.CollectT) {
		require.NotNil(t, h.fault.Load())
		assert.Regexp(t, pattern, *h.fault.Load())
	})
}

func (h *switchedHost) bootGuest() {
	require.NoError(h.t, h.launchGuest(h.t, false))
	require.NoError(h.t, h.instance.Resume(h.t.Context()))
}

func (h *switchedHost) tryMove(destination *switchedHost) error {
	require.NoError(h.t, destination.launchGuest(h.t, true))
	return h.tryMigration(h.t, destination.host, func(context.Context) {})
}

// moveGuest returns the attempt's network state.
func (h *switchedHost) moveGuest(destination *switchedHost) apiv1.NetworkState {
	require.NoError(h.t, h.tryMove(destination))
	require.NoError(h.t, destination.instance.Resume(h.t.Context()))
	destination.guest.send(guestAddress, broadcastAddress, "announcement")
	h.getForwarder(h.t).Finish()
	return h.getForwarder(h.t).GetNetworkState()
}

// requireRefusal returns the side against which the failure counts.
func (h *switchedHost) requireRefusal(err error, expectedReason string) apiv1.FailureSide {
	h.t.Helper()
	var failure *handoff.AttemptError
	require.ErrorAs(h.t, err, &failure)
	require.Regexp(h.t, expectedReason, err.Error())
	require.Zero(h.t, h.pauseCount.Load())
	return failure.Side
}

// dropFrames discards the frames that cross hook on link and match keys.
func dropFrames(t *testing.T, link netlink.Link, hook uint32, keys ...netlink.TcU32Key) error {
	index := link.Attrs().Index
	return errors.Join(
		netlink.QdiscReplace(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}}),
		netlink.FilterAdd(&netlink.U32{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: hook, Priority: 1, Protocol: unix.ETH_P_ALL},
			Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: keys},
			Actions:     []netlink.Action{netlink.NewMirredAction(addBridge(t).Attrs().Index)},
		}))
}
