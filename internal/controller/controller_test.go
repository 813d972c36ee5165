package controller_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller"
	"drainless/internal/controller/relay"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/simhost"
	"drainless/internal/testing/tcpproxy"
)

func TestConcurrentCreationAndSynchronizedDrain(t *testing.T) {
	const vmCount = 600
	c := startCluster(t, 1, 20)
	c.createVMs(vmCount, 10)
	before := c.getStatus()
	require.Less(t, before.EtcdCallCount, before.EtcdWriteCount/4)

	remaining := listHostNames(10)
	drain, err := c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: remaining, Concurrency: vmCount, Synchronized: true})
	require.NoError(t, err)
	c.waitForSafeHosts(remaining)
	drain, err = c.client.GetDrain(c.ctx, &apiv1.GetDrainRequest{Id: drain.Id, TimeoutNs: int64(time.Minute)})
	require.NoError(t, err)
	require.EqualValues(t, vmCount, drain.PeakOpenCount)
	require.EqualValues(t, 10, drain.EmptiedHostCount)

	request := &apiv1.ListMigrationsRequest{Page: &apiv1.Page{Size: 250}, States: []apiv1.MigrationState{apiv1.MigrationState_MIGRATION_STATE_COMPLETED}}
	migrations, err := c.client.ListAllMigrations(c.ctx, request)
	require.NoError(t, err)
	require.Len(t, migrations, vmCount)
	c.requireAgreement(vmCount)

	response, err := c.client.WaitForSafeHosts(c.ctx, &apiv1.WaitForSafeHostsRequest{Names: []string{"host-19"}, TimeoutNs: 1})
	require.NoError(t, err)
	require.Empty(t, response.SafeNames)
}

func TestDrainSurvivesALeaderKillInEachPhase(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 4)
	c.createVMs(6, 1)
	for round, kind := range []handoff.Kind{handoff.Kind_KIND_PREPARE, handoff.Kind_KIND_STATE, handoff.Kind_KIND_ACKNOWLEDGE} {
		leader := c.findLeader()
		source := fmt.Sprintf("host-%d", round)
		kill := sync.OnceFunc(leader.kill)
		c.fleet.Update(func(world *simhost.World) {
			world.GetHost(source).OnPhase = func(sent handoff.Kind) {
				if sent == kind {
					kill()
				}
			}
		})
		_, err := c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: []string{source}, Concurrency: 2})
		require.NoError(t, err)
		c.waitForSafeHosts([]string{source})
		require.NotEqual(t, leader.name, c.getStatus().Leader)
		leader.start()
	}
	c.requireAgreement(6)
}

func TestPendingCallSurvivesAFrozenLeaderAndTheLossOfAllControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	c.createVMs(1, 1)
	frozen := c.findLeader()
	for _, fault := range []func(){
		func() { frozen.signal(syscall.SIGSTOP) },
		func() {
			for _, process := range c.controllers {
				process.kill()
				process.start()
			}
		},
	} {
		inject := sync.OnceFunc(fault)
		c.fleet.Update(func(world *simhost.World) {
			for _, name := range listHostNames(3) {
				world.GetHost(name).OnPhase = func(handoff.Kind) { inject() }
			}
		})
		response, err := c.client.MigrateVm(c.ctx, &apiv1.MigrateVmRequest{Name: "vm-0", MaxAttemptCount: 20, Wait: true})
		require.NoError(t, err)
		require.Equal(t, response.Attempts[len(response.Attempts)-1].Destination, response.Vm.Host)
		frozen.signal(syscall.SIGCONT)
		c.waitForNodes()
	}
	vm, err := c.client.GetVm(c.ctx, &apiv1.GetVmRequest{Name: "vm-0"})
	require.NoError(t, err)
	require.EqualValues(t, 2, vm.MigrationCount)
	c.requireAgreement(1)
}

func TestRestartedControllerGetsAShareOfTheHosts(t *testing.T) {
	const hostCount, minShare = 300, 30
	c := startCluster(t, 3, hostCount)
	c.createVMs(10, 10)
	index := (slices.Index(c.controllers, c.findLeader()) + 1) % len(c.controllers)
	c.controllers[index].kill()
	c.waitUntil("the others have every host", func() bool {
		result := c.getStatus()
		return !result.Controllers[index].IsConnected && result.ConnectedHostCount == hostCount
	})
	c.controllers[index].start()
	c.waitUntil("the restarted controller has hosts", func() bool { return c.getStatus().Controllers[index].NodeCount >= minShare })
	c.waitForNodes()
	c.requireAgreement(10)
}

func TestWipedOrRolledBackControllerRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	damaged, backup := c.controllers[0], c.controllers[0].dataDirectory+".backup"
	// The cluster has a quorum without another member only if the damaged one votes again.
	requireQuorumWithout := func(other *process) {
		c.waitForNodes()
		other.kill()
		_, err := c.client.CreateDisk(c.ctx, &apiv1.CreateDiskRequest{Name: other.name, SizeBytes: 4096})
		require.NoError(t, err)
		other.start()
		c.waitForNodes()
	}
	c.createVMs(2, 2)
	damaged.kill()
	require.NoError(t, os.RemoveAll(damaged.dataDirectory))
	c.waitUntil("the leader misses the controller", func() bool { return !c.getStatus().Controllers[0].IsConnected })
	damaged.start()
	requireQuorumWithout(c.controllers[1])

	damaged.kill()
	require.NoError(t, os.CopyFS(backup, os.DirFS(damaged.dataDirectory)))
	c.waitUntil("the leader misses the controller", func() bool { return !c.getStatus().Controllers[0].IsConnected })
	damaged.start()
	c.waitForNodes()
	damaged.kill()
	require.NoError(t, os.RemoveAll(damaged.dataDirectory))
	require.NoError(t, os.Rename(backup, damaged.dataDirectory))
	c.waitUntil("the leader misses the controller", func() bool { return !c.getStatus().Controllers[0].IsConnected })
	damaged.start()
	requireQuorumWithout(c.controllers[2])
	c.requireAgreement(2)
}

func TestControllerRolledBackToAReplacedMemberRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	damaged, backup := c.controllers[0], c.controllers[0].dataDirectory+".backup"
	c.createVMs(2, 2)
	restartAfter := func(changeData func() error) {
		damaged.kill()
		require.NoError(t, changeData())
		c.waitUntil("the leader misses the controller", func() bool { return !c.getStatus().Controllers[0].IsConnected })
		damaged.start()
		c.waitForNodes()
	}
	restartAfter(func() error { return os.Rename(damaged.dataDirectory, backup) })
	restartAfter(func() error {
		return errors.Join(os.RemoveAll(damaged.dataDirectory), os.Rename(backup, damaged.dataDirectory))
	})
	// The cluster has a quorum without another member only if the damaged one votes again.
	c.controllers[1].kill()
	_, err := c.client.CreateDisk(c.ctx, &apiv1.CreateDiskRequest{Name: "after-rollback", SizeBytes: 4096})
	require.NoError(t, err)
	c.requireAgreement(2)
}

func TestEachRoleReachesOnlyItsService(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleHost, pki.RoleStore, pki.RoleController} {
		connection, err := transport.New(c.authority.Issue(role, "caller"), nil).NewClient(c.addresses, pki.RoleController)
		require.NoError(t, err)
		defer connection.Close()
		operator := apiv1.NewOperatorServiceClient(connection)
		errorsByRole := map[pki.Role][]error{
			pki.RoleOperator: {
				getError(operator.GetLeader(c.ctx, &apiv1.GetLeaderRequest{})),
				getError(operator.GetClusterStatus(c.ctx, &apiv1.GetClusterStatusRequest{})),
				getError(operator.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{Names: []string{"host-0"}})),
			},
			pki.RoleHost:  {getStreamError(nodepb.NewHostServiceClient(connection).ConnectHost(c.ctx))},
			pki.RoleStore: {getStreamError(nodepb.NewStoreServiceClient(connection).ConnectStore(c.ctx))},
			pki.RoleController: {
				getStreamError(relay.NewRelayServiceClient(connection).Relay(c.ctx)),
				getError(relay.NewRelayServiceClient(connection).ReplaceMember(c.ctx, &relay.ReplaceMemberRequest{})),
			},
		}
		for allowedRole, callErrors := range errorsByRole {
			for _, err := range callErrors {
				require.Equal(t, role != allowedRole, status.Code(err) == codes.PermissionDenied, "%s calling as %s: %v", role, allowedRole, err)
			}
		}
	}
}

func TestDelayedHelloDoesNotReplaceALaterStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.createVMs(1, 1)
	connection, err := transport.New(c.authority.Issue(pki.RoleHost, "host-0"), nil).NewClient(c.addresses, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()
	for _, test := range []struct {
		message *nodepb.HostMessage
		text    string
	}{
		// A stream without a stamp is earlier than any other.
		{&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{BootId: 1, HandoffAddress: "host-0:1"}}}, "later stream"},
		{&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "no-port"}}}, "HOST:PORT"},
		{&nodepb.HostMessage{}, "must be a Hello"},
	} {
		stream, err := nodepb.NewHostServiceClient(connection).ConnectHost(c.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(test.message))
		require.ErrorContains(t, getError(stream.Recv()), test.text)
	}
	c.requireAgreement(1)
}

func TestClientReportsAnAbsentLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.controllers[0].kill()
	client := c.newClient()
	client.LeaderTimeout = 200 * time.Millisecond
	_, err := client.GetClusterStatus(c.ctx, &apiv1.GetClusterStatusRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, c.addresses[0])
}

func TestBadSettingsAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for text, config := range map[string]controller.Config{
		"--data-directory is required": {},
		"set --advertise":              {Listen: "0.0.0.0:0", DataDirectory: t.TempDir()},
		"exclude each other":           {EtcdEndpoints: []string{"127.0.0.1:1"}, EtcdCluster: []string{"a=127.0.0.1:1"}},
		"expected NAME=HOST:PORT":      {Listen: "127.0.0.1:0", DataDirectory: t.TempDir(), EtcdCluster: []string{"controller-0"}},
		"does not list":                {Listen: "127.0.0.1:0", DataDirectory: t.TempDir(), EtcdCluster: []string{"other=127.0.0.1:1"}},
		"--store-dead-after is -1s":    {DataDirectory: t.TempDir(), StoreDeadAfter: -time.Second},
	} {
		config.Credentials = c.authority.Issue(pki.RoleController, "controller-0")
		config.Transport = transport.New(config.Credentials, nil)
		require.ErrorContains(t, controller.Run(c.ctx, config), text)
	}
}

// It is not parallel, because another test's child has this process's port and directory lock until its exec.
func TestRunReturnsNilWhenItsContextEnds(t *testing.T) {
	c := newCluster(t)
	c.addresses = []string{reserveAddress(t)}
	c.client = c.newClient()
	credentials := c.authority.Issue(pki.RoleController, "controller-0")
	config := controller.Config{Credentials: credentials, Transport: transport.New(credentials, nil), Listen: c.addresses[0], DataDirectory: t.TempDir()}
	var lastTerm uint64
	for range 2 {
		ctx, cancel := context.WithCancel(c.ctx)
		var group errgroup.Group
		group.Go(func() error {
			err := controller.Run(ctx, config)
			t.Log("Run has returned", err)
			return err
		})
		term := c.getStatus().Term
		require.Greater(t, term, lastTerm)
		lastTerm = term
		cancel()
		require.NoError(t, group.Wait())
	}
}

func TestLeaderWithAnUnreachableAPIPortEndsItsTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	proxies := map[string]*tcpproxy.Proxy{}
	for index := range 3 {
		p, proxy := c.addController(), tcpproxy.Start(t)
		proxy.SetTarget(p.address)
		proxies[p.name], c.addresses[index] = proxy, proxy.Address
	}
	for _, p := range c.controllers {
		p.setMembers(c.controllers...)
		p.arguments = append(p.arguments, "--advertise", proxies[p.name].Address)
		p.start()
	}
	c.connectNodes(1)
	leader := c.findLeader()
	proxies[leader.name].SetTarget("")
	for _, connection := range proxies[leader.name].ListConnections() {
		connection.Close()
	}
	require.NotEqual(t, leader.name, c.getStatus().Leader)

	// It wins about every other election.
	for range 6 {
		successor := c.findLeader()
		successor.kill()
		require.NotContains(t, []string{leader.name, successor.name}, c.getStatus().Leader)
		log, err := os.ReadFile(leader.log.Name())
		require.NoError(t, err)
		if bytes.Count(log, []byte("this controller is no longer the leader")) > 1 {
			break
		}
		successor.start()
	}
}
