// Package network tests frame forwarding and the checks of networks on real taps and
// bridges. The test acts as the VMM and as the outside network.
package network

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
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
	if testnetwork.IsIsolated() {
		exitCode := m.Run()
		deleteBridges()
		os.Exit(exitCode)
	}
	if os.Geteuid() != 0 {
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

// deleteBridges releases the machine's RTNL lock after each bridge. The end of the namespace would hold
// it for all of them, with an RCU barrier each, and meanwhile no other test could start a VMM.
func deleteBridges() {
	links, _ := netlink.LinkList() // Whatever remains after an error ends with the namespace.
	var deletions errgroup.Group
	deletions.SetLimit(4) // Each also waits for a barrier without the lock.
	for _, link := range links {
		if _, isBridge := link.(*netlink.Bridge); isBridge {
			deletions.Go(func() error { return netlink.LinkDel(link) })
		}
	}
	_ = deletions.Wait()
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
	onMigrate func(context.Context)
	// pauseCount counts the pauses that have begun.
	pauseCount        atomic.Int32
	announcementCount atomic.Int32
}

func (f *fakeVMM) Launch(_ context.Context, config vmm.Config) (vmm.Instance, error) {
	descriptor, err := unix.FcntlInt(config.Taps[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	f.guest.file = os.NewFile(uintptr(descriptor), config.Taps[0].Name())
	file := f.guest.file
	f.guest.t.Cleanup(func() { file.Close() })
	return f, err
}

func (f *fakeVMM) Adopt(context.Context, vmm.Config) (vmm.Instance, error) { return f, nil }

func (f *fakeVMM) Migrate(ctx context.Context, stream vmm.Stream, _ vmm.MigrationOptions) error {
	if _, _, err := stream.WaitForPausePermission(0); err != nil {
		return err
	}
	if f.onMigrate(ctx); ctx.Err() != nil {
		return ctx.Err()
	}
	f.pauseCount.Add(1)
	return stream.BeginPause()
}

type fakeStream struct{ vmm.Stream }

func (fakeStream) WaitForPausePermission(time.Duration) (time.Time, bool, error) {
	return time.Time{}, true, nil
}

func (fakeStream) BeginPause() error { return nil }

func (fakeStream) WaitForChunkAck() ([]byte, error) { return nil, nil }

func (f *fakeVMM) Resume(context.Context) error { return nil }

func (f *fakeVMM) AnnounceAddresses(context.Context) error {
	f.announcementCount.Add(1)
	return nil
}

// Close leaves the tap open, as a VMM outlives its agent.
func (f *fakeVMM) Close() error { return nil }

// host has a bridge with one guest and an uplink. The test is the network between the uplinks.
type host struct {
	*fakeVMM
	driver        *network.Driver
	instance      vmm.Instance
	uplink        port
	name, address string
	// directory is that of the guest's instance. The race detector sees no order between a transport's write and its peer's read.
	directory atomic.Pointer[string]
	config    network.Config
	stopAgent func()
	stream    vmm.Stream
	// fault is the last that was reported for the guest, or nil if there has been none.
	fault          atomic.Pointer[string]
	isCheckPending atomic.Bool
	// answerDelay is the time.Duration before the agent serves a connection.
	answerDelay atomic.Int64
}

func createUplink(t *testing.T, bridgeName string) port {
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: bridgeName, Flags: net.FlagUp}, MulticastSnooping: new(false)}
	require.NoError(t, netlink.LinkAdd(bridge))
	t.Cleanup(func() { require.NoError(t, netlink.LinkDel(bridge)) })
	return createTapPort(t, bridgeName+"-up", bridge)
}

func createTapPort(t *testing.T, name string, bridge netlink.Link) port {
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: name, MasterIndex: bridge.Attrs().Index},
		Mode:      netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, NonPersist: true, Queues: 1,
	}
	require.NoError(t, netlink.LinkAdd(tap))
	t.Cleanup(func() { tap.Fds[0].Close() })
	require.NoError(t, netlink.LinkSetUp(tap))
	return port{t: t, file: tap.Fds[0]}
}

func requireIsolation(t *testing.T) {
	if !testnetwork.IsIsolated() {
		t.Skip("the test needs root")
	}
	require.NoError(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	// The bridges would send frames of their own.
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0))
}

// newHost returns a host that expects guests from "source".
func newHost(t *testing.T, authority *pkitest.Authority, name string, connection network.Network) *host {
	h := &host{fakeVMM: &fakeVMM{guest: port{t: t}}, name: name, stream: fakeStream{}}
	h.directory.Store(new(t.TempDir()))
	h.config = network.Config{
		Host: name, Networks: map[string]network.Network{testnetwork.Name: connection},
		Transport: transport.New(authority.Issue(pki.RoleHost, name), nil), Logger: slog.Default(),
		FindIncoming: func(_, requestedID uint64, peerName string) string {
			if requestedID != attemptID || peerName != "source" {
				return ""
			}
			return *h.directory.Load()
		},
		ReportNetworks:     func() {},
		ReportPendingCheck: func(uint64, uint32) { h.isCheckPending.Store(true) },
		ReportFault: func(_ uint64, _ uint32, fault string) {
			if fault != "" || h.fault.Load() != nil {
				h.fault.Store(&fault)
			}
			h.isCheckPending.Store(false)
		},
	}
	return h
}

// startAgent accepts the connections of protocolNames.
func (h *host) startAgent(t *testing.T, protocolNames []string) {
	driver := network.NewDriver(h.fakeVMM, h.config)
	listener, err := h.config.Transport.WithProtocols(protocolNames).Listen(cmp.Or(h.address, "127.0.0.1:0"), pki.RoleHost)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { driver.Run(ctx) })
	group.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			time.AfterFunc(time.Duration(h.answerDelay.Load()), func() { driver.ServeConnection(conn) })
		}
	})
	h.driver, h.address = driver, listener.Addr().String()
	h.stopAgent = sync.OnceFunc(func() {
		if h.instance != nil {
			h.instance.Close()
		}
		cancel()
		listener.Close()
		group.Wait()
	})
	t.Cleanup(h.stopAgent)
}

func (h *host) getVMMConfig(isIncoming bool) vmm.Config {
	spec := &apiv1.VmSpec{Nics: []*apiv1.NicSpec{{Network: testnetwork.Name, MacAddress: guestAddress.String()}}}
	return vmm.Config{Spec: spec, Directory: *h.directory.Load(), IsIncoming: isIncoming}
}

func (h *host) launchGuest(t *testing.T, isIncoming bool) (err error) {
	h.instance, err = h.driver.Launch(t.Context(), h.getVMMConfig(isIncoming))
	return err
}

// startHosts returns a source with the name sourceName. The hosts exchange no probes, so the test controls every frame.
func startHosts(t *testing.T, sourceName string) (source, destination *host) {
	requireIsolation(t)
	authority := pkitest.NewAuthority(t)
	startHost := func(name string, isIncoming bool) *host {
		h := newHost(t, authority, name, network.Network{Bridge: name})
		h.uplink = createUplink(t, name)
		h.startAgent(t, network.Protocol.ListNames())
		require.NoError(t, h.launchGuest(t, isIncoming))
		return h
	}
	return startHost(sourceName, false), startHost("destination", true)
}

// tryMigration returns with the guest stopped, after precopy has run, unless it fails.
func (h *host) tryMigration(t *testing.T, destination *host, precopy func(context.Context)) error {
	h.onMigrate = precopy
	return h.instance.Migrate(t.Context(), h.stream, vmm.MigrationOptions{Command: &nodepb.StartAttempt{
		Assignment: &nodepb.Assignment{Spec: &apiv1.VmSpec{}, AttemptId: attemptID}, Destination: destination.name, DestinationAddress: destination.address,
	}})
}

func (h *host) migrate(t *testing.T, destination *host, precopy func()) {
	require.NoError(t, h.tryMigration(t, destination, func(context.Context) { precopy() }))
}

func (h *host) getForwarder(t *testing.T) *network.Forwarder {
	forwarder := h.driver.FindForwarder(*h.directory.Load())
	require.NotNil(t, forwarder)
	return forwarder
}
