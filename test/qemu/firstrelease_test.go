//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// A QEMU process keeps the command line of the release that started it, through every upgrade of its agent.
func TestGuestBootedByTheFirstReleaseMovesWhereItsDisksAreSupported(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds four releases")
	}
	t.Parallel()
	firstRelease := clustertest.BuildCommit(t, clustertest.FirstReleaseCommit)
	c := startCluster(t, func(config *cluster.Config) { config.InitialProgram = firstRelease })
	c.setQEMU("default", "7.2", "")
	c.binary = firstRelease.Binary
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.run("workload start-fio 1 4")
	for _, program := range []cluster.Program{
		clustertest.BuildCommit(t, clustertest.SecondReleaseCommit), clustertest.BuildRefusedRelease(t), clustertest.BuildLatestRelease(t), {Binary: clustertest.Build(t)},
	} {
		c.binary = program.Binary
		for _, node := range c.Nodes {
			require.NoError(t, node.Restart(c.getContext(), program))
			require.NoError(t, c.WaitUntilReady(c.getContext()))
		}
		c.waitUntilHealthy()
		// QEMU 7.2 exits if an agent ends while it reconnects, so both disks must serve a request first.
		v.run("for disk in vda vdb; do dd if=/dev/$disk of=/dev/null bs=4096 count=1 iflag=direct; done")
	}
	require.Equal(t, "Nehalem", v.getMachine().CpuModel)
	v.requireRefusalByQEMU("11.1", "", "VIRTIO_BLK_F_SIZE_MAX")
	v.migrateToQEMU("10.0", "")
	v.requireRefusalByQEMU("11.1", "", "VIRTIO_BLK_F_SIZE_MAX")
	require.Positive(t, v.stopFio())
	c.runCommand("vm", "stop", v.name, "--timeout="+waitTimeout.String())
	v.startCold("host-1")
	v.migrateToQEMU("11.1", "")
}
