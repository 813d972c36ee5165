package network

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"drainless/internal/agent/network"
)

// stopWithQueuedFrames leaves frames 3 and 4 read by the VMM, and 5 and 6 in the tap.
func stopWithQueuedFrames(t *testing.T, source, destination *host) {
	source.uplink.send(clientAddress, guestAddress, "0")
	source.guest.requireReceived("0")
	source.migrate(t, destination, func() {
		source.uplink.send(clientAddress, guestAddress, "1", "2", "3", "4", "5", "6")
		source.guest.requireReceived("1", "2", "3", "4")
	})
}

func TestDestinationGetsEachUndeliveredFrameOnceAndInOrder(t *testing.T) {
	source, destination := startHosts(t, "source")
	destination.uplink.send(clientAddress, broadcastAddress, "broadcast before the pause")
	destination.uplink.send(guestAddress, broadcastAddress, "own frame before the pause")
	stopWithQueuedFrames(t, source, destination)
	require.NoError(t, destination.instance.Resume(t.Context()))
	destination.guest.requireReceived("3", "4", "5", "6")

	destination.uplink.send(clientAddress, broadcastAddress, "broadcast")
	source.uplink.send(clientAddress, broadcastAddress, "broadcast")
	source.uplink.send(clientAddress, guestAddress, "same", "same")
	destination.guest.requireReceived("broadcast", "same", "same")

	destination.guest.send(nestedAddress, broadcastAddress, "own frame")
	destination.uplink.requireReceived("own frame")
	source.uplink.send(nestedAddress, broadcastAddress, "own frame")
	source.uplink.send(guestAddress, broadcastAddress, "announcement")
	source.uplink.send(clientAddress, guestAddress, "from a sender that has not heard it yet")
	destination.guest.requireReceived("from a sender that has not heard it yet")

	require.Equal(t, network.Counts{ForwardedCount: 7}, source.getForwarder(t).Finish())
}

// The tap's counter selects the right frames only if the mirror has them in the tap's order.
func TestFramesOfConcurrentSendersAreMirroredInTheOrderOfTheTap(t *testing.T) {
	const senderCount, framesPerSender = 8, 400
	// Linux drops frames before the tap once net.core.qdisc_max_burst, 1000 by default, wait for its qdisc.
	const framesPerBurst = 100
	source, destination := startHosts(t, "source")
	source.migrate(t, destination, func() {})
	require.NoError(t, destination.instance.Resume(t.Context()))
	var senders sync.WaitGroup
	for firstIndex := 0; firstIndex < framesPerSender; firstIndex += framesPerBurst {
		for senderIndex := range senderCount {
			senders.Go(func() {
				for index := range framesPerBurst {
					source.uplink.send(clientAddress, guestAddress, fmt.Sprint(senderIndex, firstIndex+index))
				}
			})
		}
		senders.Wait()
	}
	source.guest.requireReceived(destination.guest.receivePayloads(senderCount * framesPerSender)...)
}

// A frame that Linux drops before the tap's qdisc is in neither the tap nor the mirror, so this holds for any burst.
func TestMirrorOfOneLargeBurstEqualsTheTap(t *testing.T) {
	const senderCount, framesPerSender, lastPayload = 8, 400, "last"
	source, destination := startHosts(t, "source")
	source.migrate(t, destination, func() {})
	require.NoError(t, destination.instance.Resume(t.Context()))
	var senders sync.WaitGroup
	for senderIndex := range senderCount {
		senders.Go(func() {
			for index := range framesPerSender {
				source.uplink.send(clientAddress, guestAddress, fmt.Sprint(senderIndex, index))
			}
		})
	}
	senders.Wait()
	source.uplink.send(clientAddress, guestAddress, lastPayload)
	receiveUntilLast := func(guest port) (payloads []string) {
		for len(payloads) == 0 || payloads[len(payloads)-1] != lastPayload {
			payloads = append(payloads, guest.receivePayloads(1)...)
		}
		return payloads
	}
	// The forwarder notices the stop asynchronously, and until then takes a read of the source's tap for the guest's.
	forwarded := receiveUntilLast(destination.guest)
	payloads := receiveUntilLast(source.guest)
	t.Logf("the tap has %d of %d frames", len(payloads)-1, senderCount*framesPerSender)
	require.Greater(t, len(payloads), 1000, "Linux admits at least net.core.qdisc_max_burst frames")
	require.Equal(t, payloads, forwarded)
}

func TestRollbackKeepsTheQueueAndRepeatsWhatTheVMMMayHaveDiscarded(t *testing.T) {
	source, destination := startHosts(t, "source")
	stopWithQueuedFrames(t, source, destination)
	require.NoError(t, destination.instance.Close())
	source.uplink.send(clientAddress, guestAddress, "7")
	require.NoError(t, source.instance.Resume(t.Context()))
	source.uplink.send(clientAddress, guestAddress, "8")
	source.guest.requireReceived("5", "6", "7", "3", "4", "8")
	require.Zero(t, source.getForwarder(t).Cancel())

	source.getForwarder(t).Wait()
	source.uplink.send(guestAddress, broadcastAddress, "the address has moved")
	source.uplink.send(clientAddress, guestAddress, "arrives only if the address is still pinned")
	source.uplink.send(clientAddress, broadcastAddress, "last")
	source.guest.requireReceived("the address has moved", "last")
}

func TestFramesBeyondTheQueueAreCountedAsDropped(t *testing.T) {
	const queueLength, excessCount = 4096, 100
	flood := slices.Repeat([]string{"flood"}, queueLength+excessCount)
	source, destination := startHosts(t, "source")
	source.migrate(t, destination, func() {})
	source.uplink.send(clientAddress, guestAddress, flood...)
	require.Equal(t, network.Counts{DroppedCount: excessCount}, source.getForwarder(t).Cancel())
	source.guest.requireReceived(flood[:queueLength]...)
}

func TestGuestThatReadsNoFramesLosesNoneToAnAttempt(t *testing.T) {
	source, destination := startHosts(t, "source")
	source.uplink.send(clientAddress, broadcastAddress, slices.Repeat([]string{"flood"}, 5000)...)
	source.migrate(t, destination, func() { source.uplink.send(clientAddress, broadcastAddress, "refused") })
	require.Zero(t, source.getForwarder(t).Finish().DroppedCount)
}

func TestForwardingEndsWithoutAnAnnouncement(t *testing.T) {
	source, destination := startHosts(t, "source")
	stopWithQueuedFrames(t, source, destination)
	require.Equal(t, network.Counts{ForwardedCount: 4}, source.getForwarder(t).Finish())
}

func TestUnconfirmedFramesAreCountedAsDropped(t *testing.T) {
	source, destination := startHosts(t, "source")
	stopWithQueuedFrames(t, source, destination)
	require.NoError(t, destination.instance.Close())
	require.Equal(t, network.Counts{DroppedCount: 4}, source.getForwarder(t).Finish())
}

func TestOnlyTheSourceMayForward(t *testing.T) {
	other, destination := startHosts(t, "other")
	other.migrate(t, destination, func() {})
	require.Nil(t, other.driver.FindForwarder(*other.directory.Load()))
	require.True(t, other.driver.LacksForwarding(*other.directory.Load(), attemptID))
}

func TestIsolatedPortStaysIsolatedDuringAMigration(t *testing.T) {
	source, destination := startHosts(t, "source")
	setIsolated := func(linkName string, isIsolated bool) {
		link, err := netlink.LinkByName(linkName)
		require.NoError(t, err)
		require.NoError(t, netlink.LinkSetIsolated(link, isIsolated))
	}
	setIsolated(source.guest.file.Name(), true)
	setIsolated("source-up", true)
	source.migrate(t, destination, func() {
		source.uplink.send(clientAddress, guestAddress, "from an isolated port")
		setIsolated("source-up", false)
		source.uplink.send(clientAddress, guestAddress, "from an ordinary port")
		source.guest.requireReceived("from an ordinary port")
	})
}
