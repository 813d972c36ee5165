package ownership

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

// startPatch returns once a wave has let a tool patch the machine of the node with name.
func (c *testCluster) startPatch(name string) {
	listPath := filepath.Join(c.T.TempDir(), "hosts")
	require.NoError(c.T, os.WriteFile(listPath, []byte(name+"\n"), 0o600))
	c.runLine("wave start --acknowledge --no-wait --hosts " + listPath)
	c.WaitUntil(name+" is safe", func() bool {
		claimed, err := c.Operator.ClaimWaveHosts(c.T.Context(), &apiv1.ClaimWaveHostsRequest{MaxCount: 1})
		return err == nil && len(claimed.Names) == 1
	})
}

func TestConfirmationKeepsThePatchOfAHostThatHasRebooted(t *testing.T) {
	c := startCluster(t, cluster.Config{NodeFlags: map[string][]string{"host-1": {"--state-directory", t.TempDir()}}})
	c.waitForConnection("host-1", true)
	restore := c.saveBackup()
	c.startPatch("host-1")
	c.GetNode("controller-0").Kill()
	require.NoError(t, c.GetNode("host-1").PowerOff())
	c.startNode("host-1")
	restore()
	c.waitForConnection("host-1", true)
	require.True(t, c.GetHost("host-1").IsCordoned)
	c.requireFailure("host uncordon host-1", "may be about to reboot")
}

func TestConfirmationKeepsThePatchOfAStoreNodeThatHasRestarted(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	restore := c.saveBackup()
	c.startPatch("store-2")
	c.GetNode("controller-0").Kill()
	c.GetNode("store-2").Kill()
	c.startNode("store-2")
	restore()
	c.WaitUntil("store-2 has its permit", func() bool {
		output, _ := c.tryLine("store list")
		return strings.Contains(output, "host uncordon store-2 --force")
	})
	c.runLine("host uncordon store-2 --force")
	require.NotContains(t, c.runLine("store list"), "uncordon")
}
