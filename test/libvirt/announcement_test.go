//go:build libvirt

package libvirt

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/fault"
)

func TestASourceAnnouncesItsGuestAfterARollback(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	d.runInGuest("ip link set eth0 down") // The guest's own frames would correct the switch.
	address := regexp.MustCompile(`mac address='([^']+)'`).FindStringSubmatch(d.xml)[1]
	source := d.host
	port, err := netlink.LinkByName("g" + source.managementPort)
	require.NoError(t, err)
	listEntries := func() []netlink.Neigh {
		entries, err := netlink.NeighList(port.Attrs().Index, unix.AF_BRIDGE)
		require.NoError(t, err)
		return slices.DeleteFunc(entries, func(entry netlink.Neigh) bool { return entry.HardwareAddr.String() != address })
	}
	for _, f := range []faultCase{{"kill", "destination", "qemu", fault.PhasePaused}, {"kill", "source", "agent", fault.PhasePaused}} {
		for _, entry := range listEntries() {
			entry.Flags = netlink.NTF_MASTER
			require.NoError(t, netlink.NeighDel(&entry))
		}
		require.Error(t, d.migrateWithFault(f))
		require.Equal(t, "runs", d.waitForOutcome(f))
		require.Same(t, source, d.host)
		d.WaitUntil("the switch has the guest at its source", func() bool { return len(listEntries()) > 0 })
	}
}
