package network

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/network"
	"drainless/internal/rpc/pki/pkitest"
)

// ingressProgramScript takes a bridge's name. libvirt's and Open vSwitch's limits of a guest's output add the same qdisc.
const ingressProgramScript = `#!/bin/sh
[ "$1" != attach ] || { ip link set "$TAP" master %s up && tc qdisc replace dev "$TAP" ingress; }
`

func TestFramesAreForwardedBetweenTapsWithAnIngressQdisc(t *testing.T) {
	requireIsolation(t)
	authority := pkitest.NewAuthority(t)
	startHost := func(name string, isIncoming bool) *host {
		path := filepath.Join(t.TempDir(), "connect")
		syscall.ForkLock.RLock() // A concurrent fork would keep the file open for writing.
		err := os.WriteFile(path, fmt.Appendf(nil, ingressProgramScript, name), 0o700)
		syscall.ForkLock.RUnlock()
		require.NoError(t, err)
		h := newHost(t, authority, name, network.Network{Program: path})
		h.uplink = createUplink(t, name)
		h.startAgent(t, network.Protocol.ListNames())
		require.NoError(t, h.launchGuest(t, isIncoming))
		return h
	}
	source, destination := startHost("source", false), startHost("destination", true)
	stopWithQueuedFrames(t, source, destination)
	require.NoError(t, destination.instance.Resume(t.Context()))
	destination.guest.requireReceived("3", "4", "5", "6")

	t.Log("neither a frame that has arrived directly nor the guest's own is forwarded")
	destination.uplink.send(clientAddress, broadcastAddress, "broadcast")
	destination.guest.requireReceived("broadcast")
	destination.guest.send(nestedAddress, broadcastAddress, "own frame")
	destination.uplink.requireReceived("own frame")
	source.uplink.send(clientAddress, broadcastAddress, "broadcast")
	source.uplink.send(nestedAddress, broadcastAddress, "own frame")
	source.uplink.send(clientAddress, guestAddress, "last")
	destination.guest.requireReceived("last")
	require.False(t, source.driver.LacksForwarding(*source.directory.Load(), attemptID))
}
