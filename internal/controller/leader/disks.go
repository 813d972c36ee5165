package leader

import (
	"context"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// UpdateDisk implements apiv1.OperatorServiceServer.
func (s *Service) UpdateDisk(ctx context.Context, request *apiv1.UpdateDiskRequest) (*apiv1.Disk, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).UpdateDisk)
}

// AttachDisk implements apiv1.OperatorServiceServer.
func (s *Service) AttachDisk(ctx context.Context, request *apiv1.AttachDiskRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).AttachDisk)
}

// DetachDisk implements apiv1.OperatorServiceServer.
func (s *Service) DetachDisk(ctx context.Context, request *apiv1.DetachDiskRequest) (*apiv1.Vm, error) {
	return serveQuery(ctx, s, request, callOptions{needsWarmup: true}, (*core.Core).DetachDisk)
}
