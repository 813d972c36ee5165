package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

func TestRebootOutlastsItsCommandAndTheLeader(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	for _, flags := range []string{"", " --force"} {
		previousPIDs := c.listGuestPIDs()
		require.Contains(t, c.runLine("vm reboot db"+flags), "VM db is running")
		require.NotEqual(t, previousPIDs, c.listGuestPIDs())
	}
	before := c.GetVM("db")
	c.GetNode(before.Host).Kill()
	c.runLine("vm reboot db --no-wait")
	c.restartController()
	c.startNode(before.Host)
	c.WaitUntil("db has a new copy", func() bool { return c.GetVM("db").GrantNumber > before.GrantNumber })
	c.requireProgress("db")

	c.runLine("vm stop db")
	c.requireFailure("vm reboot db", "is not running.*vm start db")
}
