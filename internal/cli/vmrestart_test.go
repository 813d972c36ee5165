package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

type fakeStartService struct{ apiv1.OperatorServiceClient }

func (fakeStartService) StartVm(_ context.Context, request *apiv1.StartVmRequest, _ ...grpc.CallOption) (*apiv1.Vm, error) { //nolint:revive // The generated interface has this name.
	return &apiv1.Vm{Spec: &apiv1.VmSpec{Name: request.Name}, State: apiv1.VmState_VM_STATE_STARTING}, nil
}

func TestStartLostStartsVMsInTheUnknownStateOnRequest(t *testing.T) {
	for state, expected := range map[apiv1.VmState]apiv1.VmState{
		apiv1.VmState_VM_STATE_LOST:    apiv1.VmState_VM_STATE_STARTING,
		apiv1.VmState_VM_STATE_UNKNOWN: apiv1.VmState_VM_STATE_STARTING,
		apiv1.VmState_VM_STATE_STOPPED: apiv1.VmState_VM_STATE_STOPPED,
	} {
		vms := []*apiv1.Vm{{Spec: &apiv1.VmSpec{Name: "vm"}, State: state}}
		require.NoError(t, requestStarts(t.Context(), &apiclient.Client{OperatorServiceClient: fakeStartService{}}, vms, true))
		require.Equal(t, expected, vms[0].State, state)
	}
}
