package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// failOverFromFrozenController starts a term in which the named nodes stay with a frozen controller for 6 s.
func failOverFromFrozenController(c *coretest.Cluster, names ...string) {
	c.Term.Apply(func(running *core.Core) { running.Controllers.Register("frozen", "frozen:1", &nodepb.Origin{}) })
	c.Sleep(coretest.TickInterval)
	for _, name := range names {
		c.Unreachable[name] = true
	}
	c.RestartController(0)
	c.World.Schedule(6*time.Second, func() { clear(c.Unreachable) })
}

func TestNewVMWaitsForTheNodesOfAFrozenController(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	failOverFromFrozenController(c, "store-0")
	require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, c.CreateVM("vm", "").State)
}

func TestStartWaitsForTheHostsOfAFrozenController(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	failOverFromFrozenController(c, "host-0")
	c.Sleep(coretest.TickInterval)
	// An earlier leader has accepted the start, and has placed it nowhere yet.
	c.Term.Apply(func(running *core.Core) { running.RequestStart("vm", "host-0") })
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING)
}
