// Package controller is the controller daemon. Each controller is a gateway for
// a share of the nodes and a candidate for the leadership; the leader runs the
// core and the operator API. None of them is on the I/O path or in a pause.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/gateway"
	"drainless/internal/controller/leader"
	"drainless/internal/controller/metrics"
	"drainless/internal/controller/relay"
	"drainless/internal/platform/fdtable"
	"drainless/internal/platform/garbage"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/revocation"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm/drivers"
)

const (
	streamWindowBytes = 256 << 10
	// maxGarbageBytes is what the heap of a large fleet may grow by between two collections.
	maxGarbageBytes = 768 << 20
)

// daemon also implements the relay service.
type daemon struct {
	relay.UnimplementedRelayServiceServer
	config Config
	signer vdisk.Signer
	// member is nil with an external etcd.
	member *etcd.Member
	// continuity is nil with the embedded etcd.
	continuity *etcd.ContinuityMonitor
	// gateway is nil until etcd has started.
	gateway         *gateway.Gateway
	service         *leader.Service
	attemptObserver *metrics.AttemptObserver
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	signer, err := config.Credentials.GrantSigner()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("listen on --listen: %w", err)
	}
	defer listener.Close()
	config.Advertise = cmp.Or(config.Advertise, listener.Addr().String())

	d := &daemon{config: config, signer: signer, attemptObserver: metrics.NewAttemptObserver()}
	if err = d.serve(ctx, listener); ctx.Err() != nil {
		return nil
	}
	return err
}

func (d *daemon) serve(ctx context.Context, listener net.Listener) error {
	config := d.config
	descriptorLimit, err := fdtable.GetLimit()
	if err != nil {
		return err
	}
	// etcd exits if it cannot open a file. Nodes leave connections to operators and to the other controllers.
	maxConnectionCount, maxNodeCount := descriptorLimit/8*7, descriptorLimit/4*3
	client, closeEtcd, err := d.openEtcd(ctx, listener)
	if err != nil {
		return err
	}
	defer closeEtcd()
	if err := d.restoreBackup(ctx, client); err != nil {
		return err
	}

	name := config.Credentials.Identity().Name
	processOrigin := origin.New(config.MachineID, config.DataDirectory)
	election := etcd.NewElection(client, name, config.Advertise, processOrigin, config.Logger)
	election.IsEtcdExternal = len(config.EtcdEndpoints) > 0
	election.NewIndex = func() etcd.Index { return core.NewIndex() }
	nodeGateway := gateway.New(gateway.Config{
		Transport: config.Transport, Logger: config.Logger, Address: config.Advertise, Origin: processOrigin, GetLeader: election.GetLeader,
		MaxNodeCount: maxNodeCount,
	})
	election.GetContactTime = nodeGateway.GetContactTime
	if d.gateway = nodeGateway; d.member != nil {
		nodeGateway.SetFollowedPosition(d.member.ResumedPosition)
	}
	d.service = &leader.Service{Name: name, Election: election, Credentials: config.Credentials, Transport: config.Transport}
	config.Credentials.GetRevocations().RecordUsage(d.signer)
	options := config.Transport.WithRevokedPeers().GetServerOptions(clientRoles...)
	options = append(options, listGuardOptions(config.Logger, config.Credentials.GetRevocations())...)
	// With tens of thousands of mostly idle connections, their buffers are the largest cost.
	// A fixed window keeps a gateway's backlog in its own queue, where it can see it.
	server := grpc.NewServer(append(options, grpc.ReadBufferSize(0), grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(streamWindowBytes))...)
	apiv1.RegisterOperatorServiceServer(server, d.service)
	nodepb.RegisterHostServiceServer(server, nodeGateway)
	nodepb.RegisterStoreServiceServer(server, nodeGateway)
	apiv1.RegisterBackupServiceServer(server, backupService{client: client, samples: &election.Samples, checkRecords: d.service.WaitAndCheckRecords})
	nodepb.RegisterRevocationServiceServer(server, revocation.Service{List: config.Credentials.GetRevocations()})
	relay.RegisterRelayServiceServer(server, d)
	d.registerTelemetry()
	config.Logger.Info("controller started", "address", config.Advertise)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return server.Serve(transport.LimitHandshakes(transport.LimitConnections(listener.(*net.TCPListener), maxConnectionCount)))
	})
	group.Go(func() error {
		defer server.Stop()
		return d.runTerms(ctx, election)
	})
	group.Go(func() error { return nodeGateway.Run(ctx) })
	go d.followRevocations(ctx, election)
	if d.member != nil {
		group.Go(func() error {
			d.member.RunMaintenance(ctx)
			return nil
		})
		group.Go(func() error {
			select {
			case <-d.member.Stopped():
				return errors.New("the embedded etcd member has stopped")
			case <-ctx.Done():
				return nil
			}
		})
	} else {
		group.Go(func() error {
			election.RunExternalMaintenance(ctx)
			return nil
		})
	}
	return group.Wait()
}

func (d *daemon) openEtcd(ctx context.Context, listener net.Listener) (client *clientv3.Client, closeEtcd func(), err error) {
	config := d.config
	if len(config.EtcdEndpoints) > 0 {
		if client, err = etcd.DialExternal(config.Credentials, config.EtcdEndpoints); err != nil {
			return nil, nil, fmt.Errorf("connect to --etcd-endpoints: %w", err)
		}
		monitorCtx, cancel := context.WithCancel(ctx)
		d.continuity = etcd.StartContinuityMonitor(monitorCtx, client)
		return client, func() {
			cancel()
			client.Close()
		}, nil
	}
	d.member, err = etcd.StartMember(ctx, etcd.MemberConfig{
		Credentials: config.Credentials, Transport: config.Transport, Logger: config.Logger, ControllerAddress: config.Advertise,
		DataDirectory: config.DataDirectory, PeerListen: config.EtcdPeerListen, Cluster: config.EtcdCluster, QuotaBytes: config.EtcdQuotaBytes,
		RuntimeDirectory: config.RuntimeDirectory, FlushLog: config.FlushLog, AcceptsOldRecords: config.AcceptsOldRecords,
		ServeCause: func(getCause func() error) (func(), error) { return d.serveCause(listener, getCause) },
	})
	if err != nil {
		return nil, nil, err
	}
	return d.member.Client, func() {
		if ctx.Err() != nil && d.gateway != nil {
			d.member.Stop(d.gateway.GetFollowedPosition())
		} else {
			d.member.Close()
		}
	}, nil
}

// runTerms alternates between following and leading. A deposed leader drops
// its core, which may be ahead of etcd, and reads the records again.
func (d *daemon) runTerms(ctx context.Context, election *etcd.Election) error {
	config := d.config
	limiter := garbage.StartLimiter(ctx, maxGarbageBytes, garbage.GetLiveBytes)
	for isolatedTerm := uint64(0); ; {
		term, records, err := election.WaitForTerm(ctx)
		if err != nil {
			return err
		}
		term.ContinuousTerms = d.continuity.ListContinuousTerms(ctx, term)
		startTime, recordCount := time.Now(), len(records)+term.Index.CountRecords()
		current := leader.New(d.service.Name, term, records, d.member.ListNames())
		current.ShareRevocations(config.Credentials.GetRevocations(), d.signer)
		current.ListEtcdMembers = d.member.ListNames
		// If no other controller has taken over, a second resignation would only repeat the outage.
		current.MayResign = isolatedTerm == 0 || election.HasFollowedSince(isolatedTerm)
		current.PauseCollector = limiter.Pause
		d.service.Elected.Store(current)
		config.Telemetry.SetHealthCheck(current.CheckHealth)
		err = current.Run(ctx, core.Config{
			Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			Signer: d.signer, Verifier: config.Credentials.GrantVerifier(), ValidateSpec: drivers.ValidateSpec, Logger: config.Logger,
			CheckHandoffOptions: drivers.CheckHandoffOptions, CheckRecordSpace: election.CheckRecordSpace,
			Features: feature.List(), EtcdMembers: d.member.ListNames(),
			StoreDeadAfter: config.StoreDeadAfter, MaxRebuilds: config.MaxRebuilds, MinRebalanceBytes: int64(config.MinRebalance), MigrationHistory: config.MigrationHistory,
			MaxMigrations: config.MaxMigrations, AttemptTimeout: config.AttemptTimeout, OnAttemptEnded: d.attemptObserver.ObserveFinalAttempt,
			OnDiskImpact: d.attemptObserver.ObserveDiskImpact,
		}, records, func() {
			config.Logger.Info("this controller is the leader", "term", term.Number, "records", recordCount, "indexing", time.Since(startTime))
		})
		d.service.Elected.Store(nil)
		isDefect := errors.Is(err, core.ErrInconsistent) || errors.Is(err, leader.ErrPanic)
		term.End(ctx.Err() != nil || isDefect)
		if ctx.Err() != nil {
			return err
		}
		config.Logger.Warn("this controller is no longer the leader", "term", term.Number, "error", err)
		config.Telemetry.SetHealthCheck(func() error { return nil })
		if isolatedTerm = 0; errors.Is(err, leader.ErrIsolated) {
			isolatedTerm = term.Number
		}
		if isolatedTerm != 0 || isDefect {
			election.YieldTerm(ctx)
		}
	}
}

// Relay implements relay.RelayServiceServer.
func (d *daemon) Relay(stream relay.RelayService_RelayServer) error {
	peer, err := transport.RequireRole(stream.Context(), pki.RoleController)
	if err != nil {
		return err
	}
	current := d.service.Elected.Load()
	if current == nil {
		return status.Error(codes.Unavailable, "this controller is not the leader")
	}
	return current.ServeGateway(peer.Name, stream)
}

// ReplaceMember implements relay.RelayServiceServer.
func (d *daemon) ReplaceMember(ctx context.Context, _ *relay.ReplaceMemberRequest) (*relay.ReplaceMemberResponse, error) {
	peer, err := transport.RequireRole(ctx, pki.RoleController)
	if err != nil {
		return nil, err
	}
	if d.member == nil {
		return nil, status.Error(codes.FailedPrecondition, "this controller uses an external etcd")
	}
	d.config.Logger.Warn("replacing the etcd member of a controller that has lost its data", "controller", peer.Name)
	return &relay.ReplaceMemberResponse{}, d.member.ReplaceMember(ctx, peer.Name)
}

func (d *daemon) registerTelemetry() {
	d.config.Telemetry.Register(metrics.NewCollector(d.service.Elected.Load, d.attemptObserver))
	d.config.Telemetry.SetReadinessCheck(func() error {
		if _, isLive, _ := d.service.Election.GetLeader(); !isLive {
			return errors.New("this controller knows no live leader")
		}
		return d.service.CheckRecords()
	})
}
