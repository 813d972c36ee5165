package network

import (
	"context"
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/handoff"
)

// networkFaults each break one host's connection to the segment.
var networkFaults = []struct {
	name, expectedReason string
	// isOnlyMTU is true if the host's network works with the smaller MTU that it reports.
	isOnlyMTU bool
	inject    func(*switchedHost) error
}{
	{name: "uplink removed", expectedReason: "(lost its|no) uplink", inject: func(h *switchedHost) error { return netlink.LinkSetNoMaster(h.uplink) }},
	{name: "uplink down", expectedReason: `uplink \w+ is down`, inject: func(h *switchedHost) error { return netlink.LinkSetDown(h.uplink) }},
	{name: "no carrier", expectedReason: "has no carrier", inject: func(h *switchedHost) error { return netlink.LinkSetDown(h.switchPort) }},
	{name: "bridge down", expectedReason: `bridge \w+ is down`, inject: func(h *switchedHost) error { return netlink.LinkSetDown(h.bridge) }},
	{name: "other VLAN", expectedReason: "no probe crosses", inject: moveToOtherSegment},
	{name: "outgoing filter", expectedReason: "only one direction", inject: func(h *switchedHost) error {
		return dropFrames(h.t, h.uplink, netlink.HANDLE_MIN_EGRESS)
	}},
	{name: "incoming filter", expectedReason: "only one direction", inject: func(h *switchedHost) error {
		return dropFrames(h.t, h.uplink, netlink.HANDLE_MIN_INGRESS)
	}},
	{name: "broadcast filter", expectedReason: "broadcast probes", inject: func(h *switchedHost) error {
		return dropFrames(h.t, h.uplink, netlink.HANDLE_MIN_INGRESS, netlink.TcU32Key{Off: -12, Mask: 0xffffffff, Val: 0xffffffff})
	}},
	{name: "path MTU", expectedReason: "size of the bridges' MTU", inject: func(h *switchedHost) error { return netlink.LinkSetMTU(h.switchPort, 1500) }},
	{name: "bridge MTU", expectedReason: "MTU is 1500", isOnlyMTU: true, inject: func(h *switchedHost) error { return netlink.LinkSetMTU(h.bridge, 1500) }},
	{name: "uplink MTU", expectedReason: "MTU is 1500", isOnlyMTU: true, inject: func(h *switchedHost) error {
		// A bridge whose MTU was set no longer follows its ports.
		return errors.Join(netlink.LinkSetMTU(h.bridge, segmentMTU+1), netlink.LinkSetMTU(h.uplink, 1500))
	}},
}

// moveToOtherSegment has the effect of a wrong VLAN on the switch's port.
func moveToOtherSegment(h *switchedHost) error {
	return netlink.LinkSetMaster(h.switchPort, addBridge(h.t))
}

func TestHostThatRebootsWithABrokenNetworkGetsNoGuest(t *testing.T) {
	t.Parallel()
	for _, fault := range networkFaults {
		t.Run(fault.name, func(t *testing.T) {
			hosts := startVerifiedSegment(t, 3)
			source, destination := hosts[0], hosts[1]
			previousStatuses := destination.driver.ListStatuses()
			require.NoError(t, destination.driver.CheckNetworks(t.Context(), previousStatuses))
			destination.stopAgent()
			require.NoError(t, fault.inject(destination))
			destination.startAgent(t, network.ListProtocolNames())
			setPeers(hosts)

			require.Regexp(t, fault.expectedReason, destination.driver.CheckNetworks(t.Context(), previousStatuses))
			if !fault.isOnlyMTU {
				destination.waitForState(broken)
				require.Regexp(t, fault.expectedReason, destination.launchGuest(t, false))
			}
			require.Equal(t, handoff.SideDestination, source.requireRefusal(source.tryMove(destination), fault.expectedReason))
			require.Nil(t, source.fault.Load())
		})
	}
}

func TestOnlyOtherHostWithABrokenNetworkGetsNoGuest(t *testing.T) {
	t.Parallel()
	for _, fault := range networkFaults {
		t.Run(fault.name, func(t *testing.T) {
			hosts := startVerifiedSegment(t, 2)
			require.NoError(t, fault.inject(hosts[1]))
			require.NotEqual(t, handoff.SideSource, hosts[0].requireRefusal(hosts[0].tryMove(hosts[1]), fault.expectedReason))
			require.Nil(t, hosts[0].fault.Load())
		})
	}
}

func TestGuestOnABrokenNetworkIsReportedAndCanLeave(t *testing.T) {
	t.Parallel()
	for _, fault := range networkFaults {
		t.Run(fault.name, func(t *testing.T) {
			hosts := startVerifiedSegment(t, 3)
			require.NoError(t, fault.inject(hosts[0]))
			require.Error(t, hosts[0].driver.CheckNetworks(t.Context(), hosts[1].driver.ListStatuses()))
			if !fault.isOnlyMTU {
				hosts[0].waitForFault(fault.expectedReason)
			}
			require.NoError(t, hosts[0].tryMove(hosts[1]))
		})
	}
}

func TestNetworkThatBreaksDuringPrecopyEndsTheAttempt(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	require.NoError(t, hosts[1].launchGuest(t, true))
	err := hosts[0].tryMigration(t, hosts[1].host, func(ctx context.Context) {
		require.NoError(t, moveToOtherSegment(hosts[1]))
		<-ctx.Done()
	})
	require.Equal(t, handoff.SideDestination, hosts[0].requireRefusal(err, "network test does not work on destination"))
}

// barrierStream calls wait before it permits the pause.
type barrierStream struct {
	fakeStream
	wait func()
}

func (s barrierStream) WaitForPausePermission(time.Duration) (time.Time, bool, error) {
	s.wait()
	return time.Now(), true, nil
}

func TestNetworkThatBreaksJustBeforeTheBarrierEndsTheAttempt(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	hosts[0].stream = barrierStream{wait: func() { require.NoError(t, moveToOtherSegment(hosts[1])) }}
	hosts[0].requireRefusal(hosts[0].tryMove(hosts[1]), "no probe crosses")
}

func TestWorkingNetworkIsVerified(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	require.Equal(t, verified, hosts[0].moveGuest(hosts[1]))
}

func TestNetworkWithoutEvidenceIsUnverified(t *testing.T) {
	t.Parallel()
	for name, isolate := range map[string]func(*switchedHost) error{
		"no uplinks":            func(h *switchedHost) error { return netlink.LinkSetNoMaster(h.uplink) },
		"isolated switch ports": func(h *switchedHost) error { return netlink.LinkSetIsolated(h.switchPort, true) },
	} {
		t.Run(name, func(t *testing.T) {
			hosts := createSegment(t, 3)
			for _, h := range hosts {
				require.NoError(t, isolate(h))
			}
			startAgents(hosts)
			hosts[0].bootGuest()
			require.NoError(t, hosts[1].driver.CheckNetworks(t.Context(), hosts[1].driver.ListStatuses()))
			require.Equal(t, unverified, hosts[0].moveGuest(hosts[1]))
			require.Nil(t, hosts[1].fault.Load())
		})
	}
}

func TestNetworkWhoseUplinksAreAllRemovedBecomesIsolated(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	require.NoError(t, netlink.LinkSetNoMaster(hosts[0].uplink))
	hosts[0].waitForFault("lost its uplink")
	require.NoError(t, netlink.LinkSetNoMaster(hosts[1].uplink))
	hosts[0].waitForFault("^$")
	hosts[1].waitForState(unverified)
	require.NoError(t, hosts[0].tryMove(hosts[1]))
}

func TestDestinationWithoutProbesIsUnverified(t *testing.T) {
	hosts := createSegment(t, 2)
	hosts[0].startAgent(t, network.ListProtocolNames())
	hosts[1].startAgent(t, network.Protocol.ListNames())
	setPeers(hosts)
	hosts[0].bootGuest()
	require.Equal(t, unverified, hosts[0].moveGuest(hosts[1]))
}

func TestGuestRunsOnlyOnceTheSpanningTreeForwardsItsPort(t *testing.T) {
	hosts := createSegment(t, 2)
	for _, h := range hosts {
		output, err := exec.Command("ip", "link", "set", "dev", h.bridge.Attrs().Name, "type", "bridge", "forward_delay", "200", "stp_state", "1").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	startAgents(hosts)
	hosts[0].bootGuest()
	require.NoError(t, hosts[0].tryMove(hosts[1]))
	require.NoError(t, hosts[1].instance.Resume(t.Context()))
	hosts[1].guest.send(guestAddress, broadcastAddress, "first frame")
	hosts[0].guest.requireReceived("first frame")
}

func TestFramesThatKeepReachingTheSourceAreReported(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	source, destination, client := hosts[0], hosts[1], hosts[2]
	client.bootGuest()
	staticEntry := &netlink.Neigh{
		Family: unix.AF_BRIDGE, LinkIndex: source.switchPort.Attrs().Index, HardwareAddr: guestAddress,
		State: netlink.NUD_NOARP, Flags: netlink.NTF_MASTER | netlink.NTF_STICKY,
	}
	require.NoError(t, netlink.NeighSet(staticEntry))
	require.NoError(t, source.tryMove(destination))
	require.NoError(t, destination.instance.Resume(t.Context()))
	forwarder, states := source.getForwarder(t), make(chan apiv1.NetworkState, 1)
	go func() {
		forwarder.Finish()
		states <- forwarder.GetNetworkState()
	}()
	for ; len(states) == 0; time.Sleep(10 * time.Millisecond) {
		client.guest.send(clientAddress, guestAddress, "request")
	}
	require.Equal(t, broken, <-states)
	destination.waitForFault("kept reaching its previous host")

	require.NoError(t, netlink.NeighDel(staticEntry))
	client.guest.send(clientAddress, guestAddress, "request")
	destination.waitForFault("^$")
}
