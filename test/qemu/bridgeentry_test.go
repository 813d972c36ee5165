//go:build qemu

package qemu

import (
	"fmt"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/fault"
	"drainless/internal/testing/testnetwork"
)

// checkNoPinnedEntry returns an error if a bridge has a sticky entry for the guest's address.
func checkNoPinnedEntry() error {
	entries, err := netlink.NeighList(0, unix.AF_BRIDGE)
	for _, entry := range entries {
		if entry.HardwareAddr.String() == guestMACAddress && entry.Flags&netlink.NTF_STICKY != 0 {
			return fmt.Errorf("the source's bridge still sends frames for %s to link %d", guestMACAddress, entry.LinkIndex)
		}
	}
	return err
}

func TestBridgeEntryOfAMovedGuestEndsWithTheSourceAgent(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		v.runAtPhase(fault.PhaseReplay, heldPauseOptions, v.GetNode("host-0").Kill)
		waitUntil(v.t, "the VM is on host-1", func() bool { return v.getVM().Host == "host-1" })
		waitUntil(v.t, "the guest's address is not pinned", func() bool { return checkNoPinnedEntry() == nil })
	})
}

func TestBridgeEntryOfAMovedGuestEndsWhileTheSourceAgentIsFrozen(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		source := v.GetNode("host-0")
		defer source.Kill()
		v.runAtPhase(fault.PhaseReplay, heldPauseOptions, func() { _ = source.Signal(unix.SIGSTOP) })
		waitUntil(v.t, "the VM is on host-1", func() bool { return v.getVM().Host == "host-1" })
		waitUntil(v.t, "the guest's address is not pinned", func() bool { return checkNoPinnedEntry() == nil })
	})
}
