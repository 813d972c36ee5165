package network

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/handoff"
	"drainless/internal/testing/testnetwork"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestVerdictsMatchReachabilityUnderRandomFaults")
	seedCount = flag.Uint64("seeds", 3, "number of its seeds")
	stepCount = flag.Int("steps", 3, "number of its changes for each seed")
)

const (
	smallMTU = 1500
	// frameDelay is a margin, since the kernel normally forwards a frame within the write that sends it.
	frameDelay = 30 * time.Millisecond
)

// reachabilityModel has one guest on each host. The frames between them are the truth for every verdict.
type reachabilityModel struct {
	t      *testing.T
	random *rand.Rand
	hosts  []*switchedHost
	// vlans are the switch's broadcast domains. All hosts start in the first.
	vlans            []netlink.Link
	measurementCount int
}

func getTestAddress(hostIndex int) net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 0, 1, byte(hostIndex)}
}

// exchangeFrames has each guest send one frame to each other one, and returns which have arrived, by sender and receiver.
func (m *reachabilityModel) exchangeFrames(buildFrame func(sender, receiver int) (destination net.HardwareAddr, payloadBytes int)) map[[2]int]bool {
	m.measurementCount++
	for sender, h := range m.hosts {
		for receiver := range m.hosts {
			destination, payloadBytes := buildFrame(sender, receiver)
			h.guest.send(getTestAddress(sender), destination, fmt.Sprintf("%-*s", payloadBytes, fmt.Sprint(m.measurementCount, sender, receiver)))
		}
	}
	arrived, buffer := map[[2]int]bool{}, make([]byte, 2*segmentMTU)
	time.Sleep(frameDelay)
	for receiver, h := range m.hosts {
		// A read with a deadline would skip the queued frames after a stall of this goroutine.
		descriptor := int(h.guest.file.Fd())
		for frameBytes, err := unix.Read(descriptor, buffer); err == nil; frameBytes, err = unix.Read(descriptor, buffer) {
			var measurement int
			var pair [2]int
			_, scanErr := fmt.Sscan(string(buffer[payloadOffset:frameBytes]), &measurement, &pair[0], &pair[1])
			if scanErr == nil && bytes.Equal(buffer[payloadOffset-2:payloadOffset], etherType) && measurement == m.measurementCount && pair[1] == receiver {
				arrived[pair] = true
			}
		}
	}
	return arrived
}

// measurePaths returns, for each host, those with whose guest its own exchanges broadcasts, and frames of the MTU that both report.
func (m *reachabilityModel) measurePaths() (reached [][]int) {
	broadcasts := m.exchangeFrames(func(int, int) (net.HardwareAddr, int) { return broadcastAddress, 64 })
	unicasts := m.exchangeFrames(func(sender, receiver int) (net.HardwareAddr, int) {
		return getTestAddress(receiver), max(64, int(min(m.getStatus(sender).Mtu, m.getStatus(receiver).Mtu)))
	})
	reached = make([][]int, len(m.hosts))
	for pair := range broadcasts {
		if reverse := [2]int{pair[1], pair[0]}; broadcasts[reverse] && unicasts[pair] && unicasts[reverse] {
			reached[pair[0]] = append(reached[pair[0]], pair[1])
		}
	}
	return reached
}

func (m *reachabilityModel) getStatus(hostIndex int) *apiv1.NetworkStatus {
	return m.hosts[hostIndex].driver.ListStatuses()[0]
}

func (m *reachabilityModel) reloadAgent(h *switchedHost, whileDown func() error) error {
	h.stopAgent()
	changeErr := whileDown()
	h.fault.Store(nil)
	h.startAgent(m.t, network.ListProtocolNames())
	setPeers(m.hosts)
	var err error
	h.instance, err = h.driver.Adopt(m.t.Context(), h.getVMMConfig(false))
	require.NoError(m.t, err)
	return errors.Join(changeErr, h.instance.Resume(m.t.Context()))
}

func (m *reachabilityModel) changeHost() {
	h, vlan := m.hosts[m.random.IntN(len(m.hosts))], m.vlans[1+m.random.IntN(len(m.vlans)-1)]
	changes := []struct {
		name  string
		apply func() error
	}{
		{"nothing", func() error { return nil }},
		{"cut cable", func() error { return netlink.LinkSetDown(h.switchPort) }},
		{"removed uplink", func() error { return netlink.LinkSetNoMaster(h.uplink) }},
		{"other VLAN", func() error { return netlink.LinkSetMaster(h.switchPort, vlan) }},
		{"other VLAN", func() error { return netlink.LinkSetMaster(h.switchPort, m.vlans[1]) }},
		{"small MTU of the switch", func() error { return netlink.LinkSetMTU(h.switchPort, smallMTU) }},
		{"small MTU of the uplink", func() error { return netlink.LinkSetMTU(h.uplink, smallMTU) }},
		{"detached tap", func() error { return netlink.LinkSetNoMaster(h.getTap()) }},
		{"repair", func() error {
			return errors.Join(netlink.LinkSetMTU(h.switchPort, segmentMTU), netlink.LinkSetMTU(h.uplink, segmentMTU),
				netlink.LinkSetMaster(h.switchPort, m.vlans[0]), netlink.LinkSetMaster(h.uplink, h.bridge), netlink.LinkSetUp(h.switchPort))
		}},
	}
	change, isReloaded := changes[m.random.IntN(len(changes))], m.random.IntN(3) == 0
	if m.t.Logf("%s: %s, reloaded: %t", h.name, change.name, isReloaded); isReloaded {
		require.NoError(m.t, m.reloadAgent(h, change.apply))
	} else {
		require.NoError(m.t, change.apply())
	}
}

// checkVerdicts repeats fresh probes until every verdict is true, and returns the paths.
func (m *reachabilityModel) checkVerdicts() (reached [][]int) {
	waitForAssertions(m.t, func(t *assert.CollectT) {
		var group sync.WaitGroup
		for _, h := range m.hosts {
			group.Go(func() { _ = h.driver.CheckNetworks(m.t.Context(), []*apiv1.NetworkStatus{{Name: testnetwork.Name}}) })
		}
		group.Wait()
		reached = m.measurePaths()
		hasWorkingPair := slices.ContainsFunc(reached, func(others []int) bool { return len(others) > 0 })
		for index, h := range m.hosts {
			status, isConnected := m.getStatus(index), len(reached[index]) > 0
			description := fmt.Sprintf("%s reaches %v, and reports %v", h.name, reached[index], status)
			assert.Equal(t, isConnected, status.State == verified, description)
			assert.False(t, h.isCheckPending.Load(), description)
			if fault := h.fault.Load(); hasWorkingPair {
				assert.Equal(t, !isConnected, status.State == broken, description)
				assert.Equal(t, !isConnected, fault != nil && *fault != "", description)
			}
		}
	})
	return reached
}

// isSourceBeyondCut reports whether small frames of the first guest reach another one, but not that on the host with destinationIndex.
func (m *reachabilityModel) isSourceBeyondCut(destinationIndex int) (isBeyondCut bool) {
	arrived := m.exchangeFrames(func(int, int) (net.HardwareAddr, int) { return broadcastAddress, 64 })
	for pair := range arrived {
		isBeyondCut = isBeyondCut || pair[0] == 0
	}
	return isBeyondCut && !arrived[[2]int{0, destinationIndex}]
}

// checkMove requires that a connected guest can move exactly to the hosts that it reaches with its MTU,
// and that another can leave for a connected host, unless it would lose the hosts that it still reaches.
func (m *reachabilityModel) checkMove(reached [][]int) {
	destinationIndex := 1 + m.random.IntN(len(m.hosts)-1)
	source, destination := m.hosts[0], m.hosts[destinationIndex]
	hasMTU := m.getStatus(destinationIndex).Mtu >= m.getStatus(0).Mtu
	isBeyondCut := m.isSourceBeyondCut(destinationIndex)
	destination.instance.Close()
	destination.directory.Store(new(m.t.TempDir()))
	err := destination.launchGuest(m.t, true)
	if err == nil {
		err = source.tryMigration(m.t, destination.host, func(context.Context) {})
	}
	description := fmt.Sprintf("the move to %s with the paths %v: %v", destination.name, reached, err)
	switch {
	case len(reached[0]) > 0:
		require.Equal(m.t, hasMTU && slices.Contains(reached[0], destinationIndex), err == nil, description)
	case len(reached[destinationIndex]) > 0 && isBeyondCut:
		require.NotEqual(m.t, handoff.SideDestination, source.requireRefusal(err, "no probe crosses"), description)
	case len(reached[destinationIndex]) > 0:
		require.Equal(m.t, hasMTU, err == nil, description)
	}
}

func TestVerdictsMatchReachabilityUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &reachabilityModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
			m.hosts = startVerifiedSegment(t, 3+m.random.IntN(2))
			firstVLAN, err := netlink.LinkByIndex(getLink(t, m.hosts[0].switchPort.Attrs().Name).Attrs().MasterIndex)
			require.NoError(t, err)
			m.vlans = []netlink.Link{firstVLAN, addBridge(t), addBridge(t)}
			for _, h := range m.hosts[1:] {
				h.bootGuest()
			}
			var reached [][]int
			for range *stepCount {
				m.changeHost()
				reached = m.checkVerdicts()
			}
			m.checkMove(reached)
		})
	}
}
