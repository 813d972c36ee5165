package core_test

import (
	"fmt"
	"testing"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

// For some delay, coretest's second reconciliation falls between the destination's return and the VM's next poll.
func TestMigrationBeginsWheneverItsDestinationReturns(t *testing.T) {
	for delay := time.Second; delay < 1600*time.Millisecond; delay += 50 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			created := c.CreateVM("vm", "host-0")
			c.Sleep(5 * time.Second)
			c.Hosts[1].Kill()
			c.World.Schedule(delay, c.Hosts[1].Start)
			coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", Wait: true})
			c.RequireRunningHosts(created, "host-1")
		})
	}
}
