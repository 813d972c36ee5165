package network

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/handoff"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/testnetwork"
)

func (h *switchedHost) getTap() netlink.Link { return getLink(h.t, h.guest.file.Name()) }

func TestPatchedHostsThatReachOnlyEachOtherFailTheirChecks(t *testing.T) {
	hosts := startVerifiedSegment(t, 4)
	previousStatuses, wrongSwitch := hosts[2].driver.ListStatuses(), addBridge(t)
	for _, h := range hosts[2:] {
		h.isCordoned = true
		require.NoError(t, netlink.LinkSetMaster(h.switchPort, wrongSwitch))
	}
	setPeers(hosts)
	for _, h := range hosts[2:] {
		require.ErrorContains(t, h.driver.CheckNetworks(t.Context(), previousStatuses), "no probe crosses")
	}
	require.NoError(t, hosts[0].driver.CheckNetworks(t.Context(), previousStatuses))
	require.Equal(t, handoff.SideDestination, hosts[0].requireRefusal(hosts[0].tryMove(hosts[2]), "no probe crosses"))
}

func TestHealthCheckWithoutAnAnswerIsNoPass(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	previousStatuses := hosts[0].driver.ListStatuses()
	hosts[1].stopAgent()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorContains(t, hosts[0].driver.CheckNetworks(ctx, previousStatuses), "no other host has answered")
}

func TestNoGuestBootsOnAVerifiedHostThatHasLostItsBroadcasts(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	require.NoError(t, dropFrames(t, hosts[1].uplink, netlink.HANDLE_MIN_INGRESS, netlink.TcU32Key{Off: -12, Mask: 0xffffffff, Val: 0xffffffff}))
	// A boot waits only briefly for its probes, so a busy machine may first show their result in the status.
	if err := hosts[1].launchGuest(t, false); err != nil {
		require.ErrorContains(t, err, "broadcast probes")
	}
	hosts[1].waitForState(broken)
}

func TestDestinationTapRejoinsItsBridgeBeforeThePause(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"bridge", "program"} {
		t.Run(kind, func(t *testing.T) {
			hosts := createSegment(t, 2)
			if kind == "program" {
				hosts[0].useProgram()
				hosts[1].useProgram()
			}
			startAgents(hosts)
			hosts[0].bootGuest()
			require.NoError(t, hosts[1].launchGuest(t, true))
			hosts[0].migrate(t, hosts[1].host, func() {
				require.NoError(t, netlink.LinkSetNoMaster(hosts[1].getTap()))
				hosts[1].waitForAttachedTap()
			})
		})
	}
}

func TestUnverifiedNetworkThatBreaksDuringPrecopyEndsTheAttempt(t *testing.T) {
	hosts := createSegment(t, 2)
	for _, h := range hosts {
		require.NoError(t, netlink.LinkSetIsolated(h.switchPort, true))
	}
	startAgents(hosts)
	hosts[0].bootGuest()
	require.NoError(t, hosts[1].launchGuest(t, true))
	err := hosts[0].tryMigration(t, hosts[1].host, func(ctx context.Context) {
		require.NoError(t, netlink.LinkSetDown(hosts[1].switchPort))
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
	})
	hosts[0].requireRefusal(err, "has no carrier")
}

func TestGuestThatLeavesABrokenBridgeKeepsItsMTU(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	require.NoError(t, errors.Join(netlink.LinkSetMTU(hosts[1].bridge, 1500), netlink.LinkSetDown(hosts[0].bridge)))
	hosts[0].waitForState(broken)
	require.EqualValues(t, segmentMTU, hosts[0].driver.ListStatuses()[0].Mtu)
	hosts[0].requireRefusal(hosts[0].tryMove(hosts[1]), "MTU is 1500")
}

func TestFramesAreForwardedFromATapWithARateLimit(t *testing.T) {
	source, destination := startHosts(t, "source")
	output, err := exec.Command("tc", "qdisc", "replace", "dev", source.guest.file.Name(), "root", "handle", "2:", "tbf", "rate", "1gbit", "burst", "1m", "limit", "1m").CombinedOutput()
	require.NoError(t, err, "%s", output)
	source.migrate(t, destination, func() {})
	source.uplink.send(clientAddress, guestAddress, "request")
	require.NoError(t, destination.instance.Resume(t.Context()))
	destination.guest.requireReceived("request")
	require.False(t, source.driver.LacksForwarding(*source.directory.Load(), attemptID))
}

func TestProgramCheckOutlastsTheAgent(t *testing.T) {
	hosts := createSegment(t, 1)
	h := hosts[0]
	statusPath := h.useProgram() + ".status"
	require.NoError(t, os.WriteFile(statusPath, []byte("0"), 0o600))
	startAgents(hosts)
	h.bootGuest()
	h.stopAgent()
	require.NoError(t, os.Remove(statusPath)) // The program then makes no offer.
	require.NoError(t, os.WriteFile(statusPath+".override", []byte("1"), 0o600))
	startAgents(hosts)
	var err error
	h.instance, err = h.driver.Adopt(t.Context(), h.getVMMConfig(false))
	require.NoError(t, err)
	require.NoError(t, h.instance.Resume(t.Context()))
	h.waitForFault("check has exited with status 1")
}

func TestLocalSenderOnABrokenSourceDoesNotBlameTheDestination(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	source, destination := hosts[0], hosts[1]
	require.NoError(t, netlink.LinkSetDown(source.switchPort))
	neighbor := createTapPort(t, newLinkAttributes().Name, source.bridge)
	require.NoError(t, source.tryMove(destination))
	require.NoError(t, destination.instance.Resume(t.Context()))
	forwarder, states := source.getForwarder(t), make(chan apiv1.NetworkState, 1)
	go func() {
		forwarder.Finish()
		states <- forwarder.GetNetworkState()
	}()
	for ; len(states) == 0; time.Sleep(10 * time.Millisecond) {
		neighbor.send(clientAddress, guestAddress, "request")
	}
	require.Equal(t, unverified, <-states)
	require.Nil(t, destination.fault.Load())
}

func TestBridgeWithoutAnUplinkKeepsItsAddress(t *testing.T) {
	hosts := createSegment(t, 1)
	h := hosts[0]
	require.NoError(t, netlink.LinkSetNoMaster(h.uplink))
	h.startAgent(t, network.ListProtocolNames())
	expectedAddress := getLink(t, h.bridge.Attrs().Name).Attrs().HardwareAddr
	h.bootGuest()
	require.Equal(t, expectedAddress, getLink(t, h.bridge.Attrs().Name).Attrs().HardwareAddr)
	h.stopAgent()
	require.Equal(t, expectedAddress, getLink(t, h.bridge.Attrs().Name).Attrs().HardwareAddr)
}

func TestSlowPeersStillShowABrokenNetwork(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	hosts[0].stopAgent()
	for _, h := range hosts[1:] {
		h.answerDelay.Store(int64(6 * time.Second))
	}
	require.NoError(t, moveToOtherSegment(hosts[0]))
	startAgents(hosts[:1])
	setPeers(hosts)
	previousStatuses := []*apiv1.NetworkStatus{{Name: testnetwork.Name, State: unverified}}
	require.ErrorContains(t, hosts[0].driver.CheckNetworks(t.Context(), previousStatuses), "no probe crosses")
}

func TestHealthCheckWithOnlyDisconnectedPeersIsNoPass(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	previousStatuses := hosts[0].driver.ListStatuses()
	require.NoError(t, netlink.LinkSetDown(hosts[1].bridge))
	waitForAssertions(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		assert.ErrorContains(collector, hosts[0].driver.CheckNetworks(ctx, previousStatuses), "not verified as it was")
	})
}

func TestCordonedHostWithoutThePatchVouchesUnlessTheHostsInServiceReachEachOther(t *testing.T) {
	hosts := startVerifiedSegment(t, 4)
	patched, previousStatuses, otherSwitch := hosts[0], hosts[0].driver.ListStatuses(), addBridge(t)
	patched.isCordoned, hosts[1].isCordoned, hosts[1].isUnpatched = true, true, true
	setPeers(hosts)
	waitForResult := func(isPassExpected bool) {
		// A check can share probes that began before the last change.
		waitForAssertions(t, func(collector *assert.CollectT) {
			err := patched.driver.CheckNetworks(t.Context(), previousStatuses)
			assert.Equal(collector, isPassExpected, err == nil, err)
		})
	}
	require.NoError(t, errors.Join(netlink.LinkSetMaster(hosts[2].switchPort, otherSwitch), netlink.LinkSetMaster(hosts[3].switchPort, otherSwitch)))
	waitForResult(false)
	require.NoError(t, moveToOtherSegment(hosts[3]))
	waitForResult(true)
	hosts[1].isUnpatched = false
	setPeers(hosts)
	waitForResult(false)
}

func TestHealthyPatchedHostPassesAlthoughOnlyHostsOfItsWaveWork(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	patched, previousStatuses := hosts[0], hosts[0].driver.ListStatuses()
	patched.isCordoned, hosts[1].isCordoned = true, true
	setPeers(hosts)
	require.NoError(t, moveToOtherSegment(hosts[2]))
	// A check can share probes that began before the last change.
	_ = patched.driver.CheckNetworks(t.Context(), previousStatuses)
	knownissue.ExpectFailure(t, "broken-peers-fail-a-patched-host", patched.driver.CheckNetworks(t.Context(), previousStatuses))
}

func TestFirstCheckOfAGuestIsReportedAlsoWithoutAFault(t *testing.T) {
	hosts := startVerifiedSegment(t, 2)
	require.NoError(t, hosts[0].tryMove(hosts[1]))
	waitForAssertions(t, func(t *assert.CollectT) { assert.True(t, hosts[1].isCheckPending.Load()) })
	require.NoError(t, hosts[1].instance.Resume(t.Context()))
	waitForAssertions(t, func(t *assert.CollectT) { assert.False(t, hosts[1].isCheckPending.Load()) })
	require.Nil(t, hosts[1].fault.Load())
}

func TestPartlyBrokenSourceDoesNotBlameADestinationBeyondACut(t *testing.T) {
	hosts := startVerifiedSegment(t, 4)
	otherSwitch := addBridge(t)
	require.NoError(t, errors.Join(netlink.LinkSetMaster(hosts[0].switchPort, otherSwitch), netlink.LinkSetMaster(hosts[3].switchPort, otherSwitch),
		netlink.LinkSetMTU(hosts[0].switchPort, 1500)))
	require.NotEqual(t, handoff.SideDestination, hosts[0].requireRefusal(hosts[0].tryMove(hosts[1]), "no probe crosses"))
}

func TestGuestLeavesABrokenSourceAlthoughTheThirdHostIsSlow(t *testing.T) {
	hosts := startVerifiedSegment(t, 3)
	hosts[2].answerDelay.Store(int64(6 * time.Second))
	require.NoError(t, netlink.LinkSetMTU(hosts[0].switchPort, smallMTU))
	require.NoError(t, hosts[0].tryMove(hosts[1]))
}

func TestFirstCheckAfterAnAdoptionRunsTheProgramsCheck(t *testing.T) {
	hosts := createSegment(t, 1)
	h := hosts[0]
	statusPath := h.useProgram() + ".status"
	require.NoError(t, os.WriteFile(statusPath, []byte("0"), 0o600))
	startAgents(hosts)
	h.bootGuest()
	h.stopAgent()
	require.NoError(t, errors.Join(os.WriteFile(statusPath, []byte("1"), 0o600), netlink.LinkSetNoMaster(h.getTap())))
	startAgents(hosts)
	var err error
	h.instance, err = h.driver.Adopt(t.Context(), h.getVMMConfig(false))
	require.NoError(t, err)
	waitForAssertions(t, func(t *assert.CollectT) { assert.True(t, h.isCheckPending.Load()) })
	require.NoError(t, h.instance.Resume(t.Context()))
	waitForAssertions(t, func(t *assert.CollectT) { assert.False(t, h.isCheckPending.Load()) })
	require.NotNil(t, h.fault.Load())
}
