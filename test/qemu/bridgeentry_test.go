//go:build qemu

package qemu

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/testnetwork"
)

func TestBridgeEntryOfAMovedGuestEndsWithTheSourceAgent(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		v.runAtPhase(fault.PhaseReplay, heldPauseOptions, v.GetNode("host-0").Kill)
		waitUntil(v.t, "the VM is on host-1", func() bool { return v.getVM().Host == "host-1" })

		entries, err := netlink.NeighList(0, unix.AF_BRIDGE)
		require.NoError(v.t, err)
		var violation error
		for _, entry := range entries {
			if entry.HardwareAddr.String() == guestMACAddress && entry.Flags&netlink.NTF_STICKY != 0 {
				violation = fmt.Errorf("the source's bridge still sends frames for %s to link %d", guestMACAddress, entry.LinkIndex)
			}
		}
		knownissue.ExpectFailure(v.t, "moved-guest-unreachable-from-source-bridge", violation)
	})
}
