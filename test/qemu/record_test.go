//go:build qemu

package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunningQEMUSurvivesADamagedRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "10.0", "")
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	vm := v.getVM()
	host := c.GetNode(vm.Host)
	host.Kill()
	require.NoError(t, os.Truncate(filepath.Join(host.RuntimeDirectory, "records", fmt.Sprintf("%x", vm.Spec.Id)), 0))
	require.NoError(t, host.Start(c.getContext()))
	v.writeMarker("rebuilt")
	c.runCommand("vm", "migrate", v.name, "--max-pause=1m")
	v.writeMarker("moved")
}
