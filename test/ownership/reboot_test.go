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
		require.Contains(t, c.runCommand("vm reboot db"+flags), "VM db is running")
		require.NotEqual(t, previousPIDs, c.listGuestPIDs())
	}
	before := c.getVM("db")
	c.GetNode(before.Host).Kill()
	c.runCommand("vm reboot db --no-wait")
	c.restartController()
	c.startNode(before.Host)
	c.waitUntil("db has a new copy", func() bool { return c.getVM("db").GrantNumber > before.GrantNumber })
	c.requireProgress("db")

	c.runCommand("vm stop db")
	c.requireFailure("vm reboot db", "is not running.*vm start db")
}
