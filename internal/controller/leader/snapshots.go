package leader

import (
	"context"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

//revive:disable:exported The generated interface fixes these names, and operator.proto documents them.

func (s *Service) CreateSnapshot(ctx context.Context, request *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, func(c *core.Core, request *apiv1.CreateSnapshotRequest) (core.Query[*apiv1.Snapshot], error) {
		return c.Snapshots.CreateSnapshot(request)
	})
}

func (s *Service) ListSnapshots(ctx context.Context, request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, func(c *core.Core, request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
		return c.Snapshots.ListSnapshots(request)
	})
}

func (s *Service) DeleteSnapshot(ctx context.Context, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
	return serveCall(ctx, s, request, callOptions{}, func(c *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
		return c.Snapshots.DeleteSnapshot(request)
	})
}

func (s *Service) GrantSnapshot(ctx context.Context, request *apiv1.GrantSnapshotRequest) (*apiv1.GrantSnapshotResponse, error) {
	operator, err := transport.RequireRole(ctx, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	return serveCall(ctx, s, request, callOptions{}, func(c *core.Core, request *apiv1.GrantSnapshotRequest) (*apiv1.GrantSnapshotResponse, error) {
		return c.Snapshots.GrantSnapshot(request, operator.Name)
	})
}

func (s *Service) CloneDisk(ctx context.Context, request *apiv1.CloneDiskRequest) (*apiv1.DiskClone, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, func(c *core.Core, request *apiv1.CloneDiskRequest) (core.Query[*apiv1.DiskClone], error) {
		return c.Snapshots.CloneDisk(request)
	})
}

func (s *Service) GetDiskClone(ctx context.Context, request *apiv1.GetDiskCloneRequest) (*apiv1.DiskClone, error) {
	return serveQuery(ctx, s, request, callOptions{timeout: time.Duration(request.TimeoutNs)}, func(c *core.Core, request *apiv1.GetDiskCloneRequest) (core.Query[*apiv1.DiskClone], error) {
		return c.Snapshots.GetDiskClone(request)
	})
}
