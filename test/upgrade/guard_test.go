//go:build testhooks

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestRequestThatAnEarlierControllerWouldIgnoreWaitsForItsUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		buildRelease  func(testing.TB) cluster.Program
		refusesImport bool
	}{"58714f6": {clustertest.BuildRelease, true}, "1396873": {clustertest.BuildSecondRelease, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMixedCluster(t, test.buildRelease(t))
			c.waitUntilHealthy()
			imagePath, image := c.createImage()
			hostsPath := filepath.Join(t.TempDir(), "hosts")
			require.NoError(t, os.WriteFile(hostsPath, []byte("host-0\n"), 0o600))
			startWave := []string{"wave", "start", "--hosts", hostsPath, "--no-reboot", "--health-period=1s"}
			requireRefusal := func(arguments ...string) {
				output, err := c.tryCommand(c.current, arguments...)
				require.Error(t, err, output)
				require.Contains(t, output, "upgrade the controllers first")
			}

			c.upgradeNode("controller-0")
			c.upgradeNode("controller-1")
			c.electLeader(true)
			requireRefusal(startWave...)
			if test.refusesImport {
				requireRefusal("disk", "import", "root", imagePath)
			}

			c.upgradeNode("controller-2")
			c.runCommand(c.current, startWave...)
			c.runCommand(c.current, "disk", "import", "root", imagePath)
			c.requireContents(c.current, "root", image)
		})
	}
}
