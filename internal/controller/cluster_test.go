package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/simhost"
)

const (
	// pkiVariable makes the test binary run a controller with the credentials in that directory.
	pkiVariable = "DRAINLESS_TEST_CONTROLLER_PKI"
	testTimeout = 5 * time.Minute
	storeCount  = 3
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(pkiVariable); directory != "" {
		fmt.Fprintln(os.Stderr, runController(directory))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func runController(pkiDirectory string) error {
	credentials, err := pki.Load(pkiDirectory)
	if err != nil {
		return err
	}
	config := controller.Config{Credentials: credentials, Transport: transport.New(credentials, nil), Logger: slog.Default()}
	flags := pflag.NewFlagSet("controller", pflag.ContinueOnError)
	config.BindFlags(flags)
	if err := flags.Parse(os.Args[1:]); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return controller.Run(ctx, config)
}

// process is a controller in a process of its own. It restarts after an exit that kill did not cause.
type process struct {
	name, dataDirectory, runtimeDirectory, pkiDirectory string
	address, peerAddress                                string
	arguments                                           []string
	log                                                 *os.File

	mutex   sync.Mutex
	running *exec.Cmd
	exited  chan struct{}
}

func (p *process) start() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startLocked()
}

func (p *process) startLocked() {
	command, exited := exec.Command(os.Args[0], p.arguments...), make(chan struct{})
	command.Env, command.Stderr = append(os.Environ(), pkiVariable+"="+p.pkiDirectory), p.log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		panic(err)
	}
	p.running, p.exited = command, exited
	go func() {
		fmt.Fprintln(p.log, "exited:", command.Wait())
		close(exited)
		time.Sleep(100 * time.Millisecond)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.running == command {
			p.startLocked()
		}
	}()
}

func (p *process) signal(signal syscall.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.running.Process.Signal(signal)
}

func (p *process) kill() { p.end(syscall.SIGKILL) }

// stop is an orderly stop.
func (p *process) stop() { p.end(syscall.SIGTERM) }

func (p *process) end(endSignal syscall.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != nil {
		_ = p.running.Process.Signal(endSignal)
		p.running = nil
		<-p.exited
	}
}

// cluster has real controllers, and simulated hosts and store nodes on real sockets.
//
// The nodes and the external etcd of all tests share this process, which hundreds of busy goroutines
// stall for seconds under the race detector. So a test with that many, with thousands of calls in a row,
// or with an external etcd is not parallel.
type cluster struct {
	t                testing.TB
	ctx              context.Context
	authority        *pkitest.Authority
	controllers      []*process
	addresses        []string
	client           *apiclient.Client
	fleet            *simhost.Fleet
	hostCount        int
	storeCredentials []*pki.Credentials
	// nodeDialOptions are those of every node.
	nodeDialOptions []grpc.DialOption
	// positionDirectory has the nodes' position files.
	positionDirectory string
	// etcd is nil if the controllers embed theirs. otherEndpoints are its other members.
	etcd           *etcdtest.Server
	otherEndpoints []string
}

func newCluster(t testing.TB) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &cluster{t: t, ctx: ctx, authority: pkitest.NewAuthority(t), positionDirectory: t.TempDir()}
}

// reserveAddress returns a loopback address that stays free across restarts. It
// holds the same port number for UDP, which keeps other tests from choosing it,
// and is below the range of ephemeral ports.
func reserveAddress(t testing.TB) string {
	for {
		address := fmt.Sprintf("127.0.0.1:%d", 2000+rand.IntN(7000))
		reservation, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { reservation.Close() })
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}

func startCluster(t testing.TB, controllerCount, hostCount int) *cluster {
	c := newCluster(t)
	c.startNodes(controllerCount, hostCount)
	return c
}

func (c *cluster) startNodes(controllerCount, hostCount int) {
	c.startControllers(controllerCount)
	c.connectNodes(hostCount)
}

func (c *cluster) connectNodes(hostCount int) {
	t := c.t
	c.hostCount = hostCount
	c.client = c.newClient()
	c.fleet = simhost.NewFleet(simhost.Config{
		Verifier: c.authority.Issue(pki.RoleOperator, "verifier").GrantVerifier(), StorageLatency: time.Millisecond,
	})
	var group errgroup.Group
	t.Cleanup(func() {
		require.NoError(t, group.Wait())
		c.fleet.Update(func(world *simhost.World) { require.Empty(t, world.Violations) })
	})
	go c.fleet.Run(c.ctx)
	newLinkConfig := func(role pki.Role, name string) nodelink.Config {
		credentials := c.authority.Issue(role, name)
		if role == pki.RoleStore {
			c.storeCredentials = append(c.storeCredentials, credentials)
		}
		return nodelink.Config{Transport: transport.New(credentials, nil), Addresses: c.addresses, DialOptions: c.nodeDialOptions}
	}
	for _, name := range listHostNames(hostCount) {
		config := newLinkConfig(pki.RoleHost, name)
		c.fleet.Update(func(world *simhost.World) {
			h := world.AddHost(name, 64<<30, 32)
			group.Go(func() error { return c.fleet.ConnectHost(c.ctx, config, h) })
		})
	}
	for index := range storeCount {
		config := newLinkConfig(pki.RoleStore, fmt.Sprintf("store-%d", index))
		config.PositionPath = c.getPositionPath(config.Transport.Identity().Name)
		c.fleet.Update(func(world *simhost.World) {
			s := world.AddStore(config.Transport.Identity().Name, "")
			group.Go(func() error { return c.fleet.ConnectStore(c.ctx, config, s) })
		})
	}
	c.waitForNodes()
}

// addController returns a controller that is not started, and has no --etcd-cluster.
func (c *cluster) addController() *process {
	// On tmpfs, so that the syncs of other tests cannot depose a leader.
	directory, err := os.MkdirTemp("/dev/shm", "drainless-controller-")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { os.RemoveAll(directory) })
	p := &process{name: fmt.Sprintf("controller-%d", len(c.controllers)), dataDirectory: filepath.Join(directory, "data"), pkiDirectory: filepath.Join(directory, "pki")}
	p.runtimeDirectory = filepath.Join(directory, "run")
	require.NoError(c.t, pki.Issue(c.authority.Directory, p.pkiDirectory, pki.RoleController, p.name))
	p.log, err = os.Create(filepath.Join(directory, "log"))
	require.NoError(c.t, err)
	p.address, p.peerAddress = reserveAddress(c.t), reserveAddress(c.t)
	c.controllers, c.addresses = append(c.controllers, p), append(c.addresses, p.address)
	c.t.Cleanup(func() {
		p.kill()
		p.log.Close()
		log, _ := os.ReadFile(p.log.Name())
		if strings.Contains(string(log), "DATA RACE") {
			c.t.Errorf("%s has a data race", p.name)
		}
		if c.t.Failed() || testing.Verbose() {
			c.t.Logf("log of %s:\n%s", p.name, log)
		}
	})
	return p
}

// setMembers sets the arguments of the next start, with members as --etcd-cluster.
func (p *process) setMembers(members ...*process) {
	// etcd itself refuses every DNS name except the lower-case "localhost".
	peerListen := strings.Replace(p.peerAddress, "127.0.0.1", "LocalHost", 1)
	p.arguments = []string{"--listen", p.address, "--etcd-peer-listen", peerListen, "--data-directory", p.dataDirectory, "--runtime-directory", p.runtimeDirectory}
	for _, member := range members {
		p.arguments = append(p.arguments, "--etcd-cluster", member.name+"="+member.peerAddress)
	}
}

func (c *cluster) startControllers(count int) {
	for range count {
		c.addController()
	}
	for _, p := range c.controllers {
		if p.setMembers(c.controllers...); c.etcd != nil {
			p.arguments = append(p.arguments[:2], "--etcd-endpoints", strings.Join(append(c.otherEndpoints, c.etcd.Address), ","))
		}
		p.start()
	}
}

func (c *cluster) newClient() *apiclient.Client {
	client, err := apiclient.New(transport.New(c.authority.Issue(pki.RoleOperator, "operator"), nil), c.addresses)
	require.NoError(c.t, err)
	client.LeaderTimeout = 2 * time.Minute
	c.t.Cleanup(func() { client.Close() })
	return client
}

func listHostNames(count int) []string {
	var names []string
	for index := range count {
		names = append(names, fmt.Sprintf("host-%d", index))
	}
	return names
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for !isDone() {
		require.NoError(c.t, c.ctx.Err(), "waiting until "+description)
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) getStatus() *apiv1.ClusterStatus {
	c.t.Helper()
	result, err := c.client.GetClusterStatus(c.ctx, &apiv1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return result
}

func (c *cluster) findLeader() *process {
	c.waitForNodes()
	name := c.getStatus().Leader
	return c.controllers[slices.IndexFunc(c.controllers, func(p *process) bool { return p.name == name })]
}

func (c *cluster) waitForNodes() {
	c.t.Helper()
	c.waitUntil("every node is connected", func() bool {
		result := c.getStatus()
		controllers := slices.DeleteFunc(result.Controllers, func(other *apiv1.ControllerStatus) bool { return !other.IsConnected })
		return len(controllers) == len(c.controllers) && int(result.ConnectedHostCount) == c.hostCount && result.ConnectedStoreCount == storeCount
	})
}

// createVMs creates VMs concurrently, round robin on the first hostCount hosts.
func (c *cluster) createVMs(vmCount, hostCount int) {
	c.t.Helper()
	var group errgroup.Group
	group.SetLimit(2000)
	for index := range vmCount {
		spec := &apiv1.VmSpec{
			Name: fmt.Sprintf("vm-%d", index), MemoryBytes: 64 << 20, Disks: []*apiv1.DiskSpec{{SizeBytes: 64 << 20}},
			Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{
				AccessPattern: apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM, BlockSizes: []*apiv1.BlockSizeWeight{{SizeBytes: 4096, Weight: 1}},
			}},
		}
		group.Go(func() error {
			return getError(c.client.CreateVm(c.ctx, &apiv1.CreateVmRequest{Spec: spec, Host: fmt.Sprintf("host-%d", index%hostCount), Wait: true}))
		})
	}
	require.NoError(c.t, group.Wait())
}

// waitForSafeHosts checks each host at the moment that it is reported safe.
func (c *cluster) waitForSafeHosts(names []string) {
	c.t.Helper()
	for names = slices.Clone(names); len(names) > 0; {
		response, err := c.client.WaitForSafeHosts(c.ctx, &apiv1.WaitForSafeHostsRequest{Names: names})
		require.NoError(c.t, err)
		for _, name := range response.SafeNames {
			c.fleet.Update(func(world *simhost.World) { err = world.GetHost(name).FindDependent() })
			require.NoError(c.t, err)
		}
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(response.SafeNames, name) })
	}
}

// requireAgreement checks that each VM runs exactly where its record says.
func (c *cluster) requireAgreement(vmCount int) {
	c.t.Helper()
	vms, err := c.client.ListAllVms(c.ctx, nil)
	require.NoError(c.t, err)
	require.Len(c.t, vms, vmCount)
	for _, vm := range vms {
		var running []string
		c.fleet.Update(func(world *simhost.World) { running = world.ListRunningHosts(vm.Spec.Id) })
		require.Equal(c.t, apiv1.VmState_VM_STATE_RUNNING, vm.State, vm.Reason)
		require.Equal(c.t, []string{vm.Host}, running)
	}
}

func getError[T any](_ T, err error) error { return err }

// getStreamError returns the status with which the server ends a stream that has no messages.
func getStreamError[Request, Response any](stream grpc.BidiStreamingClient[Request, Response], err error) error {
	if err == nil {
		err = stream.CloseSend()
	}
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}
