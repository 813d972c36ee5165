//revive:disable:exported The generated interface fixes these names, and operator.proto documents them.

package leader

import (
	"context"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func (s *Service) RenewDiskGrant(ctx context.Context, request *apiv1.RenewDiskGrantRequest) (*apiv1.RenewDiskGrantResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, (*core.Core).RenewDiskGrant)
}

func (s *Service) RecoverDisk(ctx context.Context, request *apiv1.RecoverDiskRequest) (*apiv1.RecoveryPlan, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).RecoverDisk)
}

func (s *Service) ListOrphanDisks(ctx context.Context, request *apiv1.ListOrphanDisksRequest) (*apiv1.ListOrphanDisksResponse, error) {
	return serveCall(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).ListOrphanDisks)
}

func (s *Service) AdoptDisk(ctx context.Context, request *apiv1.AdoptDiskRequest) (*apiv1.Disk, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).AdoptDisk)
}

func (s *Service) SetStoreMaintenance(ctx context.Context, request *apiv1.SetStoreMaintenanceRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).SetStoreMaintenance)
}

func (s *Service) ConfirmStoreEmpty(ctx context.Context, request *apiv1.ConfirmStoreEmptyRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).ConfirmStoreEmpty)
}

func (s *Service) ConfirmStoreDown(ctx context.Context, request *apiv1.ConfirmStoreDownRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).ConfirmStoreDown)
}

func (s *Service) AbandonStore(ctx context.Context, request *apiv1.AbandonStoreRequest) (*apiv1.Store, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).AbandonStore)
}
