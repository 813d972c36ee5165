package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// failOverFromFrozenController starts a term in which the named nodes stay with a frozen controller for 6 s.
func (c *cluster) failOverFromFrozenController(names ...string) {
	c.term.apply(func(running *core.Core) { running.RegisterController("frozen", "frozen:1", &nodepb.Origin{}) })
	c.sleep(tickInterval)
	for _, name := range names {
		c.unreachable[name] = true
	}
	c.restartController(0)
	c.world.Schedule(6*time.Second, func() { clear(c.unreachable) })
}

func TestNewVMWaitsForTheNodesOfAFrozenController(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.failOverFromFrozenController("store-0")
	require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, c.createVM("vm", "").State)
}

func TestStartWaitsForTheHostsOfAFrozenController(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVM("vm", "host-0")
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	c.failOverFromFrozenController("host-0")
	c.sleep(tickInterval)
	// An earlier leader has accepted the start, and has placed it nowhere yet.
	c.term.apply(func(running *core.Core) { running.RequestStart("vm", "host-0") })
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING)
}
