package controller_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

const secretText = "password=example"

func (c *cluster) createVMWithSecret() {
	spec := &apiv1.VmSpec{
		Name: "vm", MemoryBytes: 128 << 20, Disks: []*apiv1.DiskSpec{{SizeBytes: 64 << 20}},
		Vmm: &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Kernel: "kernel", KernelCommandLine: secretText}},
	}
	require.NoError(c.t, getError(c.client.CreateVm(c.ctx, &apiv1.CreateVmRequest{Spec: spec, Wait: true})))
}

func TestViewerChangesNothingAndReadsNoGuestData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.createVMWithSecret()
	connection, err := transport.New(c.authority.Issue(pki.RoleViewer, "viewer"), nil).NewClient(c.addresses, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()

	var allowedNames []string
	for _, service := range []grpc.ServiceDesc{apiv1.OperatorService_ServiceDesc, apiv1.BackupService_ServiceDesc} {
		for _, method := range service.Methods {
			err := connection.Invoke(c.ctx, "/"+service.ServiceName+"/"+method.MethodName, &emptypb.Empty{}, &emptypb.Empty{})
			if status.Code(err) != codes.PermissionDenied {
				allowedNames = append(allowedNames, method.MethodName)
			}
		}
	}
	require.Subset(t, allowedNames, []string{"GetClusterStatus", "ListVms", "PlanWave", "ReconcileCluster"})
	require.Subset(t, []string{"PlanWave", "WaitForSafeHosts", "ReconcileCluster", "ControlGuest"},
		slices.DeleteFunc(allowedNames, func(name string) bool { return strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List") }))

	viewer := apiv1.NewOperatorServiceClient(connection)
	for action := range apiv1.GuestAction_name {
		request := &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction(action)}
		require.Equal(t, request.Action != apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED, status.Code(getError(viewer.ControlGuest(c.ctx, request))) == codes.PermissionDenied, request.Action)
	}
	require.Equal(t, codes.PermissionDenied, status.Code(getError(viewer.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: "code"}))))
	vms, err := viewer.ListVms(c.ctx, &apiv1.ListVmsRequest{})
	require.NoError(t, err)
	require.Equal(t, "kernel", vms.Vms[0].Spec.GetQemu().Kernel)
	require.NotContains(t, vms.String(), secretText)
	vm, err := c.client.GetVm(c.ctx, &apiv1.GetVmRequest{Name: "vm"})
	require.NoError(t, err)
	require.Equal(t, secretText, vm.Spec.GetQemu().KernelCommandLine)
}

func TestAuditLogNamesEachChangeAndExportWithoutGuestData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.createVMWithSecret()
	c.createDisk("data")
	require.NoError(t, getError(c.client.GrantDisk(c.ctx, &apiv1.GrantDiskRequest{Name: "data"})))
	for range 20 {
		_, _ = c.client.ControlGuest(c.ctx, &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte(secretText)})
	}
	require.Error(t, getError(c.client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "absent"})))

	contents, err := os.ReadFile(c.controllers[0].log.Name())
	require.NoError(t, err)
	log := string(contents)
	require.Regexp(t, `audit caller=operator role=operator serial_number=\w+ address=127.0.0.1:\d+ method=CreateVm outcome=OK request=.*name:\W+vm`, log)
	require.Regexp(t, `method=GrantDisk outcome=OK request=.*name:\W+data`, log)
	require.Regexp(t, `method=DeleteDisk outcome=NotFound request=.*absent`, log)
	require.Contains(t, []int{1, 2}, strings.Count(log, "method=ControlGuest"), "an interval may end between two calls")
	require.NotContains(t, log, secretText)
	require.NotContains(t, log, "method=GetClusterStatus")
}

func TestAuditLogNamesTheRefusedBackupOfAViewer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	connection, err := transport.New(c.authority.Issue(pki.RoleViewer, "frank"), nil).NewClient(c.addresses, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()
	_, err = apiv1.NewBackupServiceClient(connection).ExportRecords(c.ctx, &apiv1.ExportRecordsRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	contents, err := os.ReadFile(c.controllers[0].log.Name())
	require.NoError(t, err)
	require.Regexp(t, `audit caller=frank role=viewer .* method=ExportRecords outcome=PermissionDenied`, string(contents))
}

func TestAuditLogTellsCertificatesApartAndNamesRefusedNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleOperator, pki.RoleHost, pki.RoleStore} {
		connection, err := transport.New(c.authority.Issue(role, "job"), nil).NewClient(c.addresses, pki.RoleController)
		require.NoError(t, err)
		defer connection.Close()
		_, _ = apiv1.NewBackupServiceClient(connection).ExportRecords(c.ctx, &apiv1.ExportRecordsRequest{})
		_, _ = apiv1.NewOperatorServiceClient(connection).ControlGuest(c.ctx, &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE})
	}
	_, err := c.client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: strings.Repeat("a", 5<<20)})
	require.Equal(t, codes.InvalidArgument, status.Code(err))

	contents, err := os.ReadFile(c.controllers[0].log.Name())
	require.NoError(t, err)
	for pattern, expectedCount := range map[string]int{
		`role=operator .* method=ExportRecords outcome=OK`: 2, `role=operator .* method=ControlGuest`: 2,
		`role=host .* outcome=PermissionDenied`: 2, `role=store .* outcome=PermissionDenied`: 2, `method=DeleteDisk outcome=InvalidArgument`: 1,
	} {
		require.Len(t, regexp.MustCompile(pattern).FindAll(contents, -1), expectedCount, pattern)
	}
}
