//go:build libvirt

package libvirt

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/vishvananda/netlink"

	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/testnetwork"
)

const (
	// managementAddress is that of the test's own namespace, which has the controller and the store nodes.
	managementAddress = "198.19.255.254"
	managementBridge  = "management"
)

var (
	packageRoot    = flag.String("package-root", "../../bin/libvirt/root", "unpacked Debian packages of libvirt and QEMU")
	guestDirectory = flag.String("guest-directory", "../../bin/qemu-guest", "output of test/qemu/guest/build.sh")

	guestNetwork *testnetwork.Network
)

func TestMain(m *testing.M) {
	if !testnetwork.IsIsolated() {
		os.Exit(runIsolated())
	}
	var err error
	if guestNetwork, err = testnetwork.Create(); err != nil {
		panic(err)
	}
	bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
	// Otherwise the bridge would change its address with its ports.
	bridge.Name, bridge.HardwareAddr = managementBridge, net.HardwareAddr{2, 0, 0, 0, 0, 1}
	address := &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(managementAddress), Mask: net.CIDRMask(16, 32)}}
	if err := errors.Join(netlink.LinkAdd(bridge), netlink.AddrAdd(bridge, address), netlink.LinkSetUp(bridge)); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

// runIsolated runs the tests in a PID namespace, with which every daemon ends. The shell reaps the orphaned QEMUs.
func runIsolated() (exitCode int) {
	command := exec.Command("unshare", append([]string{"--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit $?`, "sh"}, os.Args...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	testnetwork.Isolate(command)
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}
