package operations

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// importImage imports a disk of two segments that has data in both, and waits until it has three replicas.
func (s *shell) importImage() {
	s.runScript(`truncate --size 128M image
		for offset in 0 100; do dd if=/dev/urandom of=image bs=1M seek=$offset count=3 conv=notrunc; done
		drainless disk import data image`)
	s.waitForOutput("drainless disk list --output json", `"degraded_segment_count": 0`)
}

func wipeNodes(t *testing.T, c *cluster.Cluster, names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
	}
	for _, name := range names {
		require.NoError(t, c.GetNode(name).WipeData())
		require.NoError(t, c.GetNode(name).Start(t.Context()))
	}
}

// recoverDisk runs the command that the plan prints, and returns the plan.
func (s *shell) recoverDisk() string {
	plan, err := s.tryScript("drainless disk recover data")
	require.Error(s.t, err, plan)
	command := regexp.MustCompile(`'(drainless disk recover .*)'`).FindStringSubmatch(plan)
	require.NotNil(s.t, command, plan)
	require.Contains(s.t, s.runScript(command[1]), "Recovered disk data")
	return plan
}

func TestDiskIsRecoveredFromOneSurvivorRepeatedly(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, cluster.Config{})
	s.importImage()
	require.Contains(t, s.runScript("drainless disk recover data"), "nothing to recover")
	for _, names := range [][]string{{"store-0", "store-1", "store-2"}, {"store-1", "store-2", "store-0"}} {
		wipeNodes(t, c, names[1:]...)
		s.waitForOutput("drainless disk list", "has lost its replica.*has lost its replica")
		require.Contains(t, s.recoverDisk(), "the writes that did not reach "+names[0])
		s.runScript("drainless disk export data exported --overwrite; cmp image exported")
		s.waitForOutput("drainless disk list --output json", `"degraded_segment_count": 0`)
	}
	s.runScript("drainless vm create database --memory 16MiB --vmm standin --attach data --iops 50 --read-ratio 0")
	s.requireGuestProgress()
}

func TestDiskIsRecoveredFromRolledBackNodes(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, cluster.Config{})
	s.importImage()
	names := []string{"store-0", "store-1", "store-2"}
	for _, name := range names {
		require.NoError(t, c.GetNode(name).SnapshotData())
	}
	s.runScript("drainless disk create later")
	s.waitForOutput("drainless disk list --prefix later --output json", `"degraded_segment_count": 0`)
	for _, name := range names {
		require.NoError(t, c.GetNode(name).RollBackData())
	}
	for _, name := range names {
		require.NoError(t, c.GetNode(name).Start(t.Context()))
	}
	s.waitForOutput("drainless disk list --prefix data", "(rolled back.*){3}")
	s.recoverDisk()
	s.runScript("drainless disk export data exported; cmp image exported")
}

func TestSegmentWithoutASurvivorDoesNotBlockTheOthers(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 1, StoreCount: 6, ControllerCount: 1}})
	s.importImage()
	wipeNodes(t, c, "store-3", "store-4", "store-5")
	s.waitForOutput("drainless disk list", "(has lost its replica.*){3}")
	require.Contains(t, s.recoverDisk(), "reads of the segment will fail")
	s.runScript("drainless snapshot create recovered --disk data; cp image original; truncate --size 64M image; truncate --size 128M image")
	for _, flags := range []string{"", "--snapshot recovered"} {
		output, err := s.tryScript("drainless disk export data exported " + flags)
		require.Error(t, err)
		require.Contains(t, output, "Lost 67108864 bytes at offset 67108864.")
		output, err = s.tryScript("drainless disk export data original --overwrite " + flags)
		require.Error(t, err)
		require.Contains(t, output, "is not replaced")
		s.runScript("cmp image exported; test ! -e exported.json; rm exported")
	}
	s.runScript("drainless disk import data original --overwrite; drainless disk export data exported; cmp original exported")
}

func TestDiskWithoutARecordIsAdoptedAndExported(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, cluster.Config{})
	s.importImage()
	s.runScript("drainless vm create database --host host-0 --memory 16MiB --vmm standin --attach data --read-ratio 1 --iops 50; drainless vm stop database")
	c.GetNode("host-0").Kill()
	wipeNodes(t, c, "controller-0")
	program := cluster.Program{Binary: clustertest.Build(t), Environment: []string{"DRAINLESS_CONTROLLER_ACCEPT_OLD_RECORDS=true"}}
	require.NoError(t, c.GetNode("controller-0").Restart(t.Context(), program))
	s.waitForOutput("drainless disk orphans", "store-0,store-1,store-2")
	const adopt = `drainless disk adopt "$(drainless disk orphans | awk 'NR == 2 { print $1 }')" found`
	output, err := s.tryScript(adopt)
	require.Error(t, err)
	require.Contains(t, output, "host-0 has a grant of the disk")
	s.runScript("drainless host confirm-down host-0\n" + adopt + "\ndrainless disk export found exported; cmp image exported")
}

func TestUnfinishedImportBlocksVMsAndEndsWithItsDisk(t *testing.T) {
	t.Parallel()
	config := cluster.Config{EnableFaults: true}
	config.Faults.Storage.Latency = time.Minute
	_, s := startCluster(t, config)
	importOutput := make(chan string, 1)
	go func() {
		output, _ := s.tryScript("head --bytes 1M /dev/urandom > image; drainless disk import data image")
		importOutput <- output
	}()
	s.waitForOutput("drainless disk list", "its import has not completed")
	output, err := s.tryScript("drainless vm create database --vmm standin --attach data")
	require.Error(t, err)
	require.Contains(t, output, `the import or clone of disk "data" has not completed`)
	s.runScript("drainless disk delete data")
	require.Regexp(t, "the disk was deleted|does not exist", <-importOutput)
}
