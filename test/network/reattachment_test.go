package network

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"drainless/internal/agent/network"
	"drainless/internal/handoff"
	"drainless/internal/platform/atomicfile"
	"drainless/internal/testing/testnetwork"
)

// programScript offers the action check if the file with its exit status exists.
const programScript = `#!/bin/sh
[ ! -e "$0.status" ] || echo "drainless-actions: check"
case $1 in
  attach) ip link set dev "$TAP" master %s ;;
  check) echo "the tunnel's state"; exit "$(cat "$0.status.override" 2>/dev/null || cat "$0.status")" ;;
esac
`

// useProgram makes the host's next agent connect taps through a program, and returns its path.
func (h *switchedHost) useProgram() string {
	path := filepath.Join(h.t.TempDir(), "connect")
	// A concurrent fork would keep the file open for writing, and so make it fail to execute.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(h.t, os.WriteFile(path, fmt.Appendf(nil, programScript, h.bridge.Attrs().Name), 0o700))
	h.config.Networks = map[string]network.Network{testnetwork.Name: {Program: path}}
	return path
}

func (h *switchedHost) recreateBridge() {
	h.bridge = addLink(h.t, &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: h.bridge.Attrs().Name, Flags: net.FlagUp}})
	require.NoError(h.t, netlink.LinkSetMaster(h.uplink, h.bridge))
}

func (h *switchedHost) waitForAttachedTap() {
	waitForAssertions(h.t, func(t *assert.CollectT) {
		tap, err := netlink.LinkByName(h.guest.file.Name())
		require.NoError(t, err)
		assert.Equal(t, h.bridge.Attrs().Index, tap.Attrs().MasterIndex)
	})
}

func TestTapJoinsItsRecreatedBridge(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"bridge", "program"} {
		t.Run(kind, func(t *testing.T) {
			hosts := createSegment(t, 1)
			h := hosts[0]
			if kind == "program" {
				h.useProgram()
			}
			startAgents(hosts)
			h.bootGuest()
			require.NoError(t, netlink.LinkDel(h.bridge))
			h.waitForFault(`tap \w+ is detached`)
			previousCount := h.announcementCount.Load()
			h.recreateBridge()
			h.waitForFault("^$")
			h.waitForAttachedTap()
			waitForAssertions(t, func(t *assert.CollectT) { assert.Greater(t, h.announcementCount.Load(), previousCount) })

			h.stopAgent()
			require.NoError(t, netlink.LinkDel(h.bridge))
			h.recreateBridge()
			startAgents(hosts)
			var err error
			h.instance, err = h.driver.Adopt(t.Context(), h.getVMMConfig(false))
			require.NoError(t, err)
			require.NoError(t, h.instance.Resume(t.Context()))
			h.waitForAttachedTap()
		})
	}
}

func TestBridgeThatAProgramHasChosenIsChecked(t *testing.T) {
	hosts := createSegment(t, 3)
	for _, h := range hosts {
		h.useProgram()
	}
	startAgents(hosts)
	hosts[0].bootGuest()
	require.NoError(t, netlink.LinkSetNoMaster(hosts[2].uplink))
	require.Equal(t, handoff.SideDestination, hosts[0].requireRefusal(hosts[0].tryMove(hosts[2]), "no uplink"))
	require.Equal(t, verified, hosts[0].moveGuest(hosts[1]))
}

func TestProgramSuppliesTheEvidence(t *testing.T) {
	hosts := createSegment(t, 2)
	source, destination := hosts[0], hosts[1]
	statusPath := destination.useProgram() + ".status"
	setStatus := func(status string) {
		require.NoError(t, atomicfile.Replace(statusPath, atomicfile.WriteBytes([]byte(status))))
	}
	require.NoError(t, moveToOtherSegment(destination))
	startAgents(hosts)
	source.bootGuest()

	setStatus("1")
	require.Equal(t, handoff.SideDestination, source.requireRefusal(source.tryMove(destination), "the tunnel's state"))
	setStatus("0")
	source.migrate(t, destination.host, func() {})
	require.NoError(t, destination.instance.Resume(t.Context()))
	setStatus("1")
	destination.waitForFault("the tunnel's state")
	source.getForwarder(t).Finish()
	require.Equal(t, verified, source.getForwarder(t).GetNetworkState())
}
