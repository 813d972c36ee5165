package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/poll"
	"drainless/internal/testing/storehooks"
)

const testTimeout = 60 * time.Second

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	poll.UntilTimeout(t, testTimeout, 2*time.Millisecond, description, condition)
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout")
		panic("unreachable")
	}
}

// storeView is what the fake controller knows of one node.
type storeView struct {
	stream    grpc.BidiStreamingServer[nodepb.StoreMessage, nodepb.StoreCommand]
	hello     *nodepb.StoreHello
	heartbeat *nodepb.StoreHeartbeat
	reports   map[vdisk.ID]*nodepb.SegmentReport
	// descriptions is keyed by request id.
	descriptions map[uint64]*nodepb.SegmentDescription
}

// fakeController admits every node and records what it reports.
type fakeController struct {
	nodepb.UnimplementedStoreServiceServer
	mutex sync.Mutex
	views map[string]*storeView
}

func (c *fakeController) ConnectStore(stream grpc.BidiStreamingServer[nodepb.StoreMessage, nodepb.StoreCommand]) error {
	peer, err := transport.GetPeer(stream.Context())
	view := &storeView{stream: stream, reports: map[vdisk.ID]*nodepb.SegmentReport{}, descriptions: map[uint64]*nodepb.SegmentDescription{}}
	for err == nil {
		var message *nodepb.StoreMessage
		if message, err = stream.Recv(); err == nil {
			err = c.handleMessage(peer.Name, view, message)
		}
	}
	return err
}

func (c *fakeController) handleMessage(name string, view *storeView, message *nodepb.StoreMessage) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answer, reports := &nodepb.StoreCommand{}, message.GetHeartbeat().GetSegments()
	if hello := message.GetHello(); hello != nil {
		c.views[name], view.hello, reports = view, hello, hello.GetSegments()
		answer.Body = &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{}}
	}
	view.heartbeat = message.GetHeartbeat()
	for _, report := range reports {
		view.reports[vdisk.ID(report.GetDiskId())] = report
		if description := report.GetDescription(); description != nil {
			view.descriptions[description.RequestId] = description
		}
	}
	return view.stream.Send(answer)
}

// testNode is one daemon, which keeps its address across restarts.
type testNode struct {
	name     string
	config   Config
	injector *fault.Injector
	stop     func()
}

// testCluster is three real daemons, a fake controller and the real client, over TLS.
type testCluster struct {
	t          testing.TB
	authority  *pkitest.Authority
	sign       vdisk.Signer
	controller *fakeController
	nodes      [vdisk.ReplicaCount]*testNode
}

// newTestCluster starts no node.
func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, authority: pkitest.NewAuthority(t), controller: &fakeController{views: map[string]*storeView{}}}
	credentials := c.authority.Issue(pki.RoleController, "controller")
	var err error
	c.sign, err = credentials.GrantSigner()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.New(credentials, nil).NewServer(pki.RoleStore)
	nodepb.RegisterStoreServiceServer(server, c.controller)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	directory := t.TempDir()
	for i := range c.nodes {
		name := fmt.Sprint("store-", i)
		credentials := c.authority.Issue(pki.RoleStore, name)
		injector := fault.NewInjector(name)
		c.nodes[i] = &testNode{name: name, injector: injector, config: Config{
			Transport:   transport.New(credentials, nil),
			Credentials: credentials,
			Hooks:       Hooks{Delayer: storehooks.NewDelayQueue(injector)},
			Logger:      slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
			// Outgoing connections come from 127.0.0.1, so none takes this port
			// while the node is down.
			ListenAddress:       "127.0.0.2:0",
			ControllerAddresses: []string{listener.Addr().String()},
			DataDirectory:       filepath.Join(directory, name),
			LogFileSize:         1 << 20,
		}}
	}
	return c
}

func startTestCluster(t testing.TB) *testCluster {
	c := newTestCluster(t)
	c.startNodes(c.nodes[:]...)
	return c
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		c.controller.mutex.Lock()
		delete(c.controller.views, n.name)
		c.controller.mutex.Unlock()
		ctx, cancel := context.WithCancel(context.Background())
		result, config := make(chan error, 1), n.config
		go func() { result <- Run(ctx, config) }()
		n.stop = sync.OnceFunc(func() {
			cancel()
			require.NoError(c.t, receiveValue(c.t, result))
		})
		c.t.Cleanup(n.stop)
		n.config.ListenAddress = c.getHello(n).GetAddress()
	}
}

// waitForView returns once condition, which runs under the controller's mutex, holds.
func (c *testCluster) waitForView(n *testNode, description string, condition func(*storeView) bool) {
	c.t.Helper()
	waitUntil(c.t, n.name+": "+description, func() bool {
		c.controller.mutex.Lock()
		defer c.controller.mutex.Unlock()
		view := c.controller.views[n.name]
		return view != nil && condition(view)
	})
}

func (c *testCluster) getHello(n *testNode) (hello *nodepb.StoreHello) {
	c.waitForView(n, "hello", func(view *storeView) bool { hello = view.hello; return true })
	return hello
}

func (c *testCluster) sendCommand(n *testNode, command *nodepb.StoreCommand) {
	c.waitForView(n, "command sent", func(view *storeView) bool { return view.stream.Send(command) == nil })
}

func (c *testCluster) sendSegment(n *testNode, config vdisk.SegmentConfig) {
	install := &nodepb.InstallSegments{Segments: [][]byte{vdisk.SignToken(c.sign, config)}}
	c.sendCommand(n, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: install}})
}

// installSegment returns the next version of config, which names the current
// incarnations, once all members vote in it.
func (c *testCluster) installSegment(config vdisk.SegmentConfig) vdisk.SegmentConfig {
	config.Version++
	for i, n := range c.nodes {
		if incarnation := c.getHello(n).GetPosition().GetIncarnation(); incarnation != config.Members[i].Incarnation {
			config.Members[i] = vdisk.Member{Node: n.name, Address: n.config.ListenAddress, Incarnation: incarnation, JoinedVersion: config.Version}
		}
	}
	for _, n := range c.nodes {
		c.sendSegment(n, config)
	}
	for _, n := range c.nodes {
		c.waitForView(n, "voting", func(view *storeView) bool {
			report := view.reports[config.Disk]
			return report.GetConfigurationVersion() == config.Version && report.GetIsVoting()
		})
	}
	return config
}

// createDisk returns the only segment of a new disk.
func (c *testCluster) createDisk(disk vdisk.ID, blockCount uint64) vdisk.SegmentConfig {
	return c.installSegment(vdisk.SegmentConfig{Disk: disk, DiskBytes: blockCount * vdisk.BlockBytes, SegmentBytes: blockCount * vdisk.BlockBytes})
}

func (c *testCluster) setLatency(latency time.Duration) {
	for _, n := range c.nodes {
		require.NoError(c.t, n.injector.Apply(fault.Settings{Storage: fault.StorageLatency{Latency: latency}}))
	}
}

type testHost struct {
	cluster   *testCluster
	name      string
	transport *transport.Transport
	pool      *pool.Pool
}

func (c *testCluster) startHost(name string) *testHost {
	credentials := c.authority.Issue(pki.RoleHost, name)
	h := &testHost{cluster: c, name: name, transport: transport.New(credentials, nil)}
	h.pool = pool.New(pool.Config{Transport: h.transport, Verifier: credentials.GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	c.t.Cleanup(h.pool.Close)
	return h
}

func (h *testHost) signGrant(disk vdisk.ID, grantNumber uint32) []byte {
	return vdisk.SignToken(h.cluster.sign, vdisk.Grant{Disk: disk, Number: grantNumber, Host: h.name, BootID: 1, Attempt: uint64(grantNumber)})
}

// startSession is a cold start of a disk.
func (h *testHost) startSession(config vdisk.SegmentConfig, grantNumber uint32, complete vdisk.Completer) vdisk.Session {
	t := h.cluster.t
	attachment, err := h.pool.Attach(client.Config{
		Grant:    h.signGrant(config.Disk, grantNumber),
		Segments: [][]byte{vdisk.SignToken(h.cluster.sign, config)},
		State:    make([]byte, client.StateBytes),
	})
	require.NoError(t, err)
	waitUntil(t, "quorum", attachment.HasQuorum)
	result := make(chan error, 1)
	attachment.Register(func(_ client.Registration, err error) { result <- err })
	require.NoError(t, receiveValue(t, result))
	session, err := attachment.Start(vdisk.StartReplay, complete)
	require.NoError(t, err)
	session.EndReplay()
	return session
}
