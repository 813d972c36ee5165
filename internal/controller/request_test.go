package controller_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

func TestUnknownFieldIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	c.createVMs(1, 1)
	options := &apiv1.HandoffOptions{}
	options.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 900<<10)))
	_, err := c.client.MigrateVm(c.ctx, &apiv1.MigrateVmRequest{Name: "vm-0", Options: options})
	require.Equal(t, codes.InvalidArgument, status.Code(err), err)
	require.ErrorContains(t, err, "options has a field")
}

func TestLeaderWithoutAQuorumAnswersNoRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	leader := c.findLeader()
	c.listDiskNames()
	for _, p := range c.controllers {
		if p != leader {
			p.kill()
		}
	}
	c.client.LeaderTimeout = time.Second
	_, err := c.client.ListDisks(c.ctx, &apiv1.ListDisksRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err), "the others might have elected a leader and changed the disks")
}

func TestRequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	sendAs := func(role pki.Role, encoded []byte) error {
		connection, err := transport.New(c.authority.Issue(role, "caller"), nil).NewClient(c.addresses, pki.RoleController)
		require.NoError(t, err)
		defer connection.Close()
		request := &apiv1.CreateVmRequest{}
		request.ProtoReflect().SetUnknown(encoded)
		return getError(apiv1.NewOperatorServiceClient(connection).CreateVm(c.ctx, request))
	}
	// A decoder would fail on these bytes.
	require.Equal(t, codes.PermissionDenied, status.Code(sendAs(pki.RoleStore, []byte{0xff})))
	require.ErrorContains(t, sendAs(pki.RoleOperator, make([]byte, 5<<20)), "expected at most 4194304")
}

func TestNumberThatIsNotFiniteIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	for _, number := range []float64{math.NaN(), math.Inf(1)} {
		spec := &apiv1.VmSpec{Name: "vm", Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{ZipfSkew: number}}}
		require.ErrorContains(t, getError(c.client.CreateVm(c.ctx, &apiv1.CreateVmRequest{Spec: spec})), "expected a finite number")
	}
}
