//revive:disable:exported,var-naming The generated interface fixes these names, and operator.proto documents them.

package leader

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// Service is the operator API of one controller, across its terms.
type Service struct {
	apiv1.UnimplementedOperatorServiceServer
	Name        string
	Election    *etcd.Election
	Credentials *pki.Credentials
	Transport   *transport.Transport
	// Elected is nil while this controller is not the leader. Its records may be closed, and its core not loaded.
	Elected atomic.Pointer[Leader]
	// hasNodeRevocations is set once waitForNodeRevocations has succeeded.
	hasNodeRevocations atomic.Bool
	// planMutex bounds the memory of the plans, each of which has a clone of the fleet.
	planMutex sync.Mutex
}

// serveQuery answers a call that the core may need time for.
func serveQuery[Request, Response any](ctx context.Context, s *Service, request Request, options callOptions,
	start func(*core.Core, Request) (core.Query[*Response], error),
) (*Response, error) {
	l, err := s.admitCall(ctx)
	if err != nil {
		return nil, err
	}
	return runQueryAfterWarmup(ctx, l, options, func(c *core.Core) (core.Query[*Response], error) { return start(c, request) })
}

// serveCall answers a call whose result the core has at once.
func serveCall[Request, Response any](ctx context.Context, s *Service, request Request, options callOptions,
	run func(*core.Core, Request) (*Response, error),
) (*Response, error) {
	return serveQuery(ctx, s, request, options, func(c *core.Core, request Request) (core.Query[*Response], error) {
		response, err := run(c, request)
		return apicall.NewReadyQuery(response), err
	})
}

// GetLeader implements apiv1.OperatorServiceServer, as do the methods below.
func (s *Service) GetLeader(context.Context, *apiv1.GetLeaderRequest) (*apiv1.GetLeaderResponse, error) {
	leadership, isLive, _ := s.Election.GetLeader()
	if !isLive {
		return &apiv1.GetLeaderResponse{Problem: s.Election.GetProblem()}, nil
	}
	return &apiv1.GetLeaderResponse{Name: leadership.Name, Address: leadership.Address, Term: leadership.Term, IsSelf: leadership.Name == s.Name}, nil
}

func (s *Service) CreateDisk(ctx context.Context, request *apiv1.CreateDiskRequest) (*apiv1.Disk, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).CreateDisk)
}

func (s *Service) ListDisks(ctx context.Context, request *apiv1.ListDisksRequest) (*apiv1.ListDisksResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListDisks)
}

func (s *Service) DeleteDisk(ctx context.Context, request *apiv1.DeleteDiskRequest) (*apiv1.DeleteDiskResponse, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).DeleteDisk)
}

func (s *Service) GrantDisk(ctx context.Context, request *apiv1.GrantDiskRequest) (*apiv1.GrantDiskResponse, error) {
	operator, err := transport.RequireRole(ctx, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	return serveCall(ctx, s, request, callOptions{needsWarmup: true}, func(c *core.Core, request *apiv1.GrantDiskRequest) (*apiv1.GrantDiskResponse, error) {
		return c.GrantDisk(request, operator.Name)
	})
}

func (s *Service) ReleaseDisk(ctx context.Context, request *apiv1.ReleaseDiskRequest) (*apiv1.ReleaseDiskResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ReleaseDisk)
}

func (s *Service) CreateVm(ctx context.Context, request *apiv1.CreateVmRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).CreateVM)
}

func (s *Service) ListVms(ctx context.Context, request *apiv1.ListVmsRequest) (*apiv1.ListVmsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListVMs)
}

func (s *Service) GetVm(ctx context.Context, request *apiv1.GetVmRequest) (*apiv1.Vm, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).GetVM)
}

func (s *Service) MigrateVm(ctx context.Context, request *apiv1.MigrateVmRequest) (*apiv1.MigrateVmResponse, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).MigrateVM)
}

func (s *Service) UpdateVm(ctx context.Context, request *apiv1.UpdateVmRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).UpdateVM)
}

func (s *Service) StopVm(ctx context.Context, request *apiv1.StopVmRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).StopVM)
}

func (s *Service) StartVm(ctx context.Context, request *apiv1.StartVmRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).StartVM)
}

func (s *Service) DeleteVm(ctx context.Context, request *apiv1.DeleteVmRequest) (*apiv1.DeleteVmResponse, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).DeleteVM)
}

func (s *Service) ControlGuest(ctx context.Context, request *apiv1.ControlGuestRequest) (*apiv1.GuestStatus, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).ControlGuest)
}

func (s *Service) ListHosts(ctx context.Context, request *apiv1.ListHostsRequest) (*apiv1.ListHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListHosts)
}

func (s *Service) GetHost(ctx context.Context, request *apiv1.GetHostRequest) (*apiv1.Host, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).GetHost)
}

func (s *Service) CordonHosts(ctx context.Context, request *apiv1.CordonHostsRequest) (*apiv1.CordonHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).CordonHosts)
}

func (s *Service) UncordonHosts(ctx context.Context, request *apiv1.UncordonHostsRequest) (*apiv1.UncordonHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).UncordonHosts)
}

func (s *Service) DrainHosts(ctx context.Context, request *apiv1.DrainHostsRequest) (*apiv1.Drain, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).DrainHosts)
}

func (s *Service) GetDrain(ctx context.Context, request *apiv1.GetDrainRequest) (*apiv1.Drain, error) {
	options := callOptions{timeout: time.Duration(request.TimeoutNs)}
	return serveQuery(ctx, s, request, options, (*core.Core).GetDrain)
}

func (s *Service) ConfirmHostDown(ctx context.Context, request *apiv1.ConfirmHostDownRequest) (*apiv1.Host, error) {
	silent, err := serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).CheckHostSilence)
	switch {
	case err != nil || silent.HandoffAddress == "":
	case silent.Refusal == "":
		err = s.checkHostAddress(ctx, request.Name, silent.HandoffAddress)
	default:
		err = s.checkRefusedHostAddress(ctx, request.Name, silent.HandoffAddress)
	}
	if err != nil {
		return nil, err
	}
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).ConfirmHostDown)
}

func (s *Service) RemoveHost(ctx context.Context, request *apiv1.RemoveHostRequest) (*apiv1.RemoveHostResponse, error) {
	var entry pki.RevocationEntry
	response, err := serveCall(ctx, s, request, callOptions{}, func(c *core.Core, request *apiv1.RemoveHostRequest) (*apiv1.RemoveHostResponse, error) {
		response, err := c.RemoveHost(request)
		entry = c.Machines.GetRevocations().GetEntry(pki.Identity{Role: pki.RoleHost, Name: request.Name})
		return response, err
	})
	if err == nil {
		s.enforceRevocation(entry)
	}
	return response, err
}

// ApproveHosts implements apiv1.OperatorServiceServer.
func (s *Service) ApproveHosts(ctx context.Context, request *apiv1.ApproveHostsRequest) (*apiv1.ApproveHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ApproveHosts)
}

func (s *Service) WaitForSafeHosts(ctx context.Context, request *apiv1.WaitForSafeHostsRequest) (*apiv1.WaitForSafeHostsResponse, error) {
	options := callOptions{timeout: time.Duration(request.TimeoutNs)}
	return serveQuery(ctx, s, request, options, (*core.Core).WaitForSafeHosts)
}

func (s *Service) PlanWave(ctx context.Context, request *apiv1.PlanWaveRequest) (*apiv1.WavePlan, error) {
	s.planMutex.Lock()
	defer s.planMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	planner, err := serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).PreparePlanInSteps)
	if err != nil {
		return nil, err
	}
	var plan *apiv1.WavePlan
	// The planner has a clone of the fleet, so the term continues.
	if err := catchPanic(func() { plan = planner.Run() }); err != nil {
		return nil, newPanicStatus(err)
	}
	return plan, nil
}

func (s *Service) StartWave(ctx context.Context, request *apiv1.StartWaveRequest) (*apiv1.Wave, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).StartWave)
}

func (s *Service) GetWave(ctx context.Context, request *apiv1.GetWaveRequest) (*apiv1.Wave, error) {
	return serveQuery(ctx, s, request, callOptions{timeout: time.Duration(request.TimeoutNs)}, (*core.Core).GetWave)
}

func (s *Service) ListWaves(ctx context.Context, request *apiv1.ListWavesRequest) (*apiv1.ListWavesResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListWaves)
}

func (s *Service) ControlWave(ctx context.Context, request *apiv1.ControlWaveRequest) (*apiv1.Wave, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).ControlWave)
}

func (s *Service) ListWaveHosts(ctx context.Context, request *apiv1.ListWaveHostsRequest) (*apiv1.ListWaveHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListWaveHosts)
}

func (s *Service) ClaimWaveHosts(ctx context.Context, request *apiv1.ClaimWaveHostsRequest) (*apiv1.ClaimWaveHostsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ClaimWaveHosts)
}

func (s *Service) ExchangeWaveNotices(ctx context.Context, request *apiv1.ExchangeWaveNoticesRequest) (*apiv1.ExchangeWaveNoticesResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ExchangeWaveNotices)
}

func (s *Service) AcknowledgePatch(ctx context.Context, request *apiv1.AcknowledgePatchRequest) (*apiv1.AcknowledgePatchResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).AcknowledgePatch)
}

func (s *Service) ListMigrations(ctx context.Context, request *apiv1.ListMigrationsRequest) (*apiv1.ListMigrationsResponse, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).ListMigrations)
}

func (s *Service) GetMigration(ctx context.Context, request *apiv1.GetMigrationRequest) (*apiv1.Migration, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).GetMigration)
}

func (s *Service) CancelMigration(ctx context.Context, request *apiv1.CancelMigrationRequest) (*apiv1.Migration, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).CancelMigration)
}

func (s *Service) ResolveMigration(ctx context.Context, request *apiv1.ResolveMigrationRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).ResolveMigration)
}

func (s *Service) ListStores(ctx context.Context, request *apiv1.ListStoresRequest) (*apiv1.ListStoresResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).ListStores)
}

func (s *Service) AddStore(ctx context.Context, request *apiv1.AddStoreRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{}, (*core.Core).AddStore)
}

func (s *Service) RemoveStore(ctx context.Context, request *apiv1.RemoveStoreRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).RemoveStore)
}
