// Package network tests frame forwarding on real taps and bridges, with the test in
// the place of the VMM and of the outside network.
package network

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/testnetwork"
	"drainless/internal/vmm"
)

const (
	attemptID         = 7
	virtioHeaderBytes = 10
	payloadOffset     = virtioHeaderBytes + 14
)

var (
	guestAddress     = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	nestedAddress    = net.HardwareAddr{2, 0, 0, 0, 0, 2}
	clientAddress    = net.HardwareAddr{2, 0, 0, 0, 0, 3}
	broadcastAddress = net.HardwareAddr{255, 255, 255, 255, 255, 255}
	etherType        = []byte{0x88, 0xb5}
)

// TestMain runs the tests in a new network namespace, with no capability but CAP_NET_ADMIN.
func TestMain(m *testing.M) {
	if testnetwork.IsIsolated() || os.Geteuid() != 0 {
		os.Exit(m.Run())
	}
	command := exec.Command("setpriv", append([]string{"--bounding-set=-all,+net_admin", "--inh-caps=-all"}, os.Args...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	testnetwork.Isolate(command)
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// port is the process's end of a tap.
type port struct {
	t    *testing.T
	file *os.File
}

// send takes no lock, so that concurrent calls race in the kernel.
func (p port) send(source, destination net.HardwareAddr, payloads ...string) {
	for _, payload := range payloads {
		_, err := unix.Write(int(p.file.Fd()), slices.Concat(make([]byte, virtioHeaderBytes), destination, source, etherType, []byte(payload)))
		require.NoError(p.t, err)
	}
}

// receivePayloads skips the agent's placeholder.
func (p port) receivePayloads(count int) (payloads []string) {
	p.t.Helper()
	require.NoError(p.t, p.file.SetReadDeadline(time.Now().Add(time.Minute)))
	for buffer := make([]byte, 2048); len(payloads) < count; {
		frameBytes, err := p.file.Read(buffer)
		require.NoError(p.t, err, "received %d of %d frames", len(payloads), count)
		if slices.Equal(buffer[payloadOffset-2:payloadOffset], etherType) {
			payloads = append(payloads, string(buffer[payloadOffset:frameBytes]))
		}
	}
	return payloads
}

func (p port) requireReceived(expectedPayloads ...string) {
	p.t.Helper()
	require.Equal(p.t, expectedPayloads, p.receivePayloads(len(expectedPayloads)))
}

// fakeVMM is a driver and its only instance.
type fakeVMM struct {
	vmm.Driver
	vmm.Instance
	guest     port
	onMigrate func()
}

func (f *fakeVMM) Launch(_ context.Context, config vmm.Config) (vmm.Instance, error) {
	descriptor, err := unix.FcntlInt(config.Taps[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	f.guest.file = os.NewFile(uintptr(descriptor), config.Taps[0].Name())
	return f, err
}

func (f *fakeVMM) Migrate(context.Context, vmm.Stream, vmm.MigrationOptions) error {
	f.onMigrate()
	return nil
}

func (f *fakeVMM) Resume(context.Context) error { return nil }

func (f *fakeVMM) AnnounceAddresses(context.Context) error { return nil }

func (f *fakeVMM) Close() error { return f.guest.file.Close() }

// host has a bridge with one guest and an uplink. The test is the network between the uplinks.
type host struct {
	*fakeVMM
	driver   *network.Driver
	instance vmm.Instance
	uplink   port
	address  string
}

func createUplink(t *testing.T, bridgeName string) port {
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: bridgeName, Flags: net.FlagUp}, MulticastSnooping: new(false)}
	require.NoError(t, netlink.LinkAdd(bridge))
	t.Cleanup(func() { require.NoError(t, netlink.LinkDel(bridge)) })
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: bridgeName + "-up", MasterIndex: bridge.Index},
		Mode:      netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, NonPersist: true, Queues: 1,
	}
	require.NoError(t, netlink.LinkAdd(tap))
	t.Cleanup(func() { tap.Fds[0].Close() })
	require.NoError(t, netlink.LinkSetUp(tap))
	return port{t: t, file: tap.Fds[0]}
}

// startHosts returns a source with the name sourceName. The destination expects "source".
func startHosts(t *testing.T, sourceName string) (source, destination *host) {
	if !testnetwork.IsIsolated() {
		t.Skip("the test needs root")
	}
	require.NoError(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	// The bridges would send frames of their own.
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0))
	authority := pkitest.NewAuthority(t)
	startHost := func(name string, isIncoming bool) *host {
		h := &host{fakeVMM: &fakeVMM{guest: port{t: t}}, uplink: createUplink(t, name)}
		hostTransport := transport.New(authority.Issue(pki.RoleHost, name), nil)
		h.driver = network.NewDriver(h.fakeVMM, network.Config{
			Networks: map[string]network.Network{"test": {Bridge: name}}, Transport: hostTransport, Logger: slog.Default(),
			FindIncoming: func(_, requestedID uint64, peerName string) string {
				if requestedID != attemptID || peerName != "source" {
					return ""
				}
				return t.Name() + name
			},
		})
		listener, err := hostTransport.WithProtocols(network.Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleHost)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			if conn, err := listener.Accept(); err == nil {
				h.driver.ServeConnection(conn)
			}
		}()
		spec := &apiv1.VmSpec{Nics: []*apiv1.NicSpec{{Network: "test", MacAddress: guestAddress.String()}}}
		h.address = listener.Addr().String()
		h.instance, err = h.driver.Launch(t.Context(), vmm.Config{Spec: spec, Directory: t.Name() + name, IsIncoming: isIncoming})
		require.NoError(t, err)
		t.Cleanup(func() { h.instance.Close() })
		return h
	}
	return startHost(sourceName, false), startHost("destination", true)
}

// migrate returns with the guest stopped, after precopy has run.
func (h *host) migrate(t *testing.T, destination *host, precopy func()) {
	h.onMigrate = precopy
	require.NoError(t, h.instance.Migrate(t.Context(), nil, vmm.MigrationOptions{Command: &nodepb.StartAttempt{
		Assignment: &nodepb.Assignment{Spec: &apiv1.VmSpec{}, AttemptId: attemptID}, Destination: "destination", DestinationAddress: destination.address,
	}}))
}

func (h *host) getForwarder(t *testing.T) *network.Forwarder {
	forwarder := h.driver.FindForwarder(t.Name() + "source")
	require.NotNil(t, forwarder)
	return forwarder
}
