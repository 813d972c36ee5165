// Package testnetwork builds a network for real guests inside private network
// namespaces: a bridge for each host, a switch between them, and an outside client.
package testnetwork

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	// Name is the network's name for --nic.
	Name = "test"
	// ClientInterface is the only interface of the client.
	ClientInterface = "client"
	// parentVariable holds the namespace that an isolated process has left.
	parentVariable = "DRAINLESS_TEST_PARENT_NETWORK"
	namespacePath  = "/proc/thread-self/ns/net"
	switchName     = "switch"
)

// Isolate makes command start in a new network namespace, which ends with its last process.
func Isolate(command *exec.Cmd) {
	parent, _ := os.Readlink(namespacePath) // Without it, IsIsolated is false.
	command.Env = append(command.Environ(), parentVariable+"="+parent)
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	attributes := command.SysProcAttr
	if attributes.Cloneflags |= unix.CLONE_NEWNET; os.Geteuid() != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
}

// IsIsolated reports whether this process is in a namespace that Isolate has created.
func IsIsolated() bool {
	current, err := os.Readlink(namespacePath)
	return err == nil && os.Getenv(parentVariable) != "" && os.Getenv(parentVariable) != current
}

// GetGuestAddress returns an address in the client's /16.
func GetGuestAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(1 + index/250), byte(1 + index%250)})
}

// Network lasts as long as the process.
type Network struct {
	hostNames []string
	client    netns.NsHandle
}

// Create builds the network and enables loopback, once in an isolated process.
func Create(hostNames ...string) (*Network, error) {
	if !IsIsolated() {
		return nil, errors.New("the process is not in a network namespace of its own")
	}
	n := &Network{hostNames: hostNames}
	if err := runOnOwnThread(func() (err error) {
		n.client, err = netns.New()
		return err
	}); err != nil {
		return nil, fmt.Errorf("create the client's namespace: %w", err)
	}
	errs := []error{enableLink("lo", ""), addBridge(switchName)}
	for index, name := range hostNames {
		uplink := &netlink.Veth{LinkAttrs: newAttributes(fmt.Sprint("uplink", index)), PeerName: fmt.Sprint("port", index)}
		errs = append(errs, addBridge(n.GetBridgeName(name)), netlink.LinkAdd(uplink),
			enableLink(uplink.Name, n.GetBridgeName(name)), enableLink(uplink.PeerName, switchName))
	}
	clientPort := &netlink.Veth{LinkAttrs: newAttributes("clientport"), PeerName: ClientInterface, PeerNamespace: netlink.NsFd(n.client)}
	errs = append(errs, netlink.LinkAdd(clientPort), enableLink(clientPort.Name, switchName), n.RunInClient(configureClient))
	if err := errors.Join(errs...); err != nil {
		return nil, fmt.Errorf("create the test network: %w", err)
	}
	return n, nil
}

func newAttributes(name string) netlink.LinkAttrs {
	attributes := netlink.NewLinkAttrs()
	attributes.Name = name
	return attributes
}

func addBridge(name string) error {
	return errors.Join(netlink.LinkAdd(&netlink.Bridge{LinkAttrs: newAttributes(name)}), enableLink(name, ""))
}

// enableLink also adds the link to a bridge, unless bridgeName is empty.
func enableLink(name, bridgeName string) error {
	link, err := netlink.LinkByName(name)
	if err == nil && bridgeName != "" {
		err = netlink.LinkSetMaster(link, &netlink.Bridge{LinkAttrs: newAttributes(bridgeName)})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return netlink.LinkSetUp(link)
}

func configureClient() error {
	address := &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(198, 18, 0, 1), Mask: net.CIDRMask(16, 32)}}
	return errors.Join(netlink.AddrAdd(&netlink.Veth{LinkAttrs: newAttributes(ClientInterface)}, address), enableLink(ClientInterface, ""))
}

// GetBridgeName returns the bridge for the taps of a host.
func (n *Network) GetBridgeName(hostName string) string {
	return fmt.Sprint("bridge", slices.Index(n.hostNames, hostName))
}

// GetNodeFlags returns the cluster.Config.NodeFlags that give each host the network.
func (n *Network) GetNodeFlags() map[string][]string {
	flags := map[string][]string{}
	for _, name := range n.hostNames {
		flags[name] = []string{"--network=" + Name + "=bridge:" + n.GetBridgeName(name)}
	}
	return flags
}

// RunInClient calls run in the client's namespace. The sockets that it opens and the
// processes that it starts stay there, but its goroutines are not in it.
func (n *Network) RunInClient(run func() error) error {
	return runOnOwnThread(func() error {
		if err := netns.Set(n.client); err != nil {
			return fmt.Errorf("enter the client's namespace: %w", err)
		}
		return run()
	})
}

// runOnOwnThread calls run on a thread that ends afterwards. That cannot be the main
// thread, whose namespace /proc/self shows.
func runOnOwnThread(run func() error) error {
	result := make(chan error)
	go func() {
		if runtime.LockOSThread(); unix.Gettid() != os.Getpid() {
			result <- run()
			return
		}
		defer runtime.UnlockOSThread()
		result <- runOnOwnThread(run)
	}()
	return <-result
}
