package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"
)

func TestAttemptsLeaveAtMostOneTimerPerVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Config.AttemptTimeout = time.Hour
	c.RestartController(0)
	c.CreateVM("vm", "host-0")
	// Each short timer that fires during an attempt is followed by one for its timeout.
	for index, end := 0, c.World.Now().Add(3*time.Minute); c.World.Now().Before(end); index++ {
		name := c.Hosts[index%2].Name
		c.WaitForDrain(c.DrainHosts(1, name))
		c.UncordonHosts(name)
	}
	c.Sleep(5 * time.Minute)
	require.LessOrEqual(t, c.Term.Core.GetTimerCount(), 1)
}
