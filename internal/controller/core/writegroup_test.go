package core_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// The harness fails on a group that etcd would refuse.
func TestReportsOfOneHelloFitEtcdsRequests(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVMs(8, "host-0")
	variables := bytes.Repeat([]byte{1}, apiv1.MaxUEFIVariablesBytes)
	hello := &nodepb.HostHello{BootId: c.GetHost("host-0").BootId}
	for _, value := range c.DecodeRecords() {
		if vm, isVM := value.(*record.Vm); isVM {
			hello.Copies = append(hello.Copies, &nodepb.CopyReport{
				VmId: vm.Spec.Id, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: vm.Owner.GrantNumber, AttemptId: vm.Owner.AttemptId, UefiVariables: variables,
			})
		}
	}
	c.Term.Apply(func(leader *core.Core) { leader.ConnectHost("host-0", "controller", c.Term.Sessions["host-0"], hello) })
	saved := slices.DeleteFunc(slices.Collect(maps.Values(c.Term.WrittenValues)), func(value []byte) bool { return !bytes.Contains(value, variables) })
	require.Len(t, saved, 8)
}
