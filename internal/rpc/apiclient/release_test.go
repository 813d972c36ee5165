package apiclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki/pkitest"
)

// releaseService answers UNIMPLEMENTED to every request that reaches it.
type releaseService struct {
	leaderService
	status *apiv1.ClusterStatus
}

func (s *releaseService) GetClusterStatus(context.Context, *apiv1.GetClusterStatusRequest) (*apiv1.ClusterStatus, error) {
	return s.status, nil
}

func getCode[T any](_ T, err error) codes.Code { return status.Code(err) }

func TestOptionThatTheLeaderWouldIgnoreIsRefused(t *testing.T) {
	features := []*apiv1.FeatureStatus{{Name: "nics"}}
	for _, test := range []struct {
		status       *apiv1.ClusterStatus
		expectedCode codes.Code
	}{
		{&apiv1.ClusterStatus{}, codes.FailedPrecondition},
		{&apiv1.ClusterStatus{Features: features}, codes.Unimplemented},
		{&apiv1.ClusterStatus{Features: features, RefusesUnknownFields: true}, codes.Unimplemented},
	} {
		ctx, client := t.Context(), connectToService(t, pkitest.NewAuthority(t), &releaseService{status: test.status})
		uefi := &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}}
		require.Equal(t, test.expectedCode, getCode(client.CreateVm(ctx, &apiv1.CreateVmRequest{Spec: uefi})))
		require.Equal(t, test.expectedCode, getCode(client.CreateVm(ctx, &apiv1.CreateVmRequest{AutoRestart: true})))
		require.Equal(t, test.expectedCode, getCode(client.ListVms(ctx, &apiv1.ListVmsRequest{LastHost: "host-0"})))
		require.Equal(t, test.expectedCode, getCode(client.StartWave(ctx, &apiv1.StartWaveRequest{})))
		require.Equal(t, test.expectedCode, getCode(client.CreateDisk(ctx, &apiv1.CreateDiskRequest{ImportDataBytes: new(uint64(0))})))
		require.Equal(t, test.expectedCode, getCode(client.ReleaseDisk(ctx, &apiv1.ReleaseDiskRequest{IsImportComplete: true})))
		require.Equal(t, codes.Unimplemented, getCode(client.ReleaseDisk(ctx, &apiv1.ReleaseDiskRequest{GrantNumber: 1})))
		require.Equal(t, codes.Unimplemented, getCode(client.CreateVm(ctx, &apiv1.CreateVmRequest{Spec: &apiv1.VmSpec{Name: "vm"}, Wait: true})))
	}
}
