package waves

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster/clustertest"
)

func TestHostsOfASmallPoolGoInTurn(t *testing.T) {
	c := startCluster(t, 4)
	c.configureHost("host-0", "label=pool=small")
	c.configureHost("host-1", "label=pool=small")
	c.fillHosts(4, 1)
	wave := c.startWave(4, "--first-stage 4 --max-hosts 2")
	c.serveHooks(wave, c.rebootHost, nil)
	require.Contains(t, wave.waitForExit(0), "4 of 4 done")
	c.requireRunningCount(4)
}

func TestHostWhoseVMsHaveNowhereToGoFailsUncordoned(t *testing.T) {
	c := startCluster(t, 3)
	c.configureHost("host-0", "label=pool=alone")
	c.fillHosts(3, 1)
	require.Regexp(t, `host-0 +vm-0 +there is no other .* host in pool "alone"`, c.runCommand(1, "wave plan %s", c.writeHostList(3)))
	wave := c.startWave(3, "--stall-timeout 3s")
	c.serveHooks(wave, c.rebootHost, func() { require.False(t, c.GetHost("host-0").IsCordoned) })
	require.Contains(t, wave.waitForExit(1), "2 of 3 done")
	require.Contains(t, c.listWaveHosts()[0].Reason, "VM vm-0 has nowhere to go")
}

func TestSmallVMsLeaveRoomForALargeOne(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"wave start --no-reboot --health-period 100ms --hosts host-0-1.txt", "host drain host-0"} {
		t.Run(command[:10], func(t *testing.T) {
			c := startCluster(t, 3)
			c.configureHost("host-1", "memory=128MiB")
			c.configureHost("host-2", "memory=128MiB")
			for index, size := range []string{"32MiB", "32MiB", "112MiB"} {
				c.createVM(fmt.Sprint("vm-", index), "host-0", "--memory "+size)
			}
			c.runCommand(0, "wave plan %s", c.writeHostList(1))
			c.runCommand(0, "%s --max-pause 30s", command)
			// The wave then returns one VM for its proof.
			for _, vm := range []string{"vm-0", "vm-1", "vm-2"} {
				require.Positive(t, c.GetVM(vm).MigrationCount, vm)
			}
		})
	}
}

func TestAbortAndUncordonCancelThrottledMigrations(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"wave abort", "host uncordon host-0"} {
		t.Run(command, func(t *testing.T) {
			c := startCluster(t, 2)
			c.createVM("busy", "host-0", "--memory 32MiB --dirty-rate 1GiB")
			wave := c.startWave(1, "--bandwidth 4MiB --max-pause 20ms")
			clustertest.WaitUntil(t, "the pre-copy runs", func() bool {
				migrations := c.listMigrations()
				return len(migrations) > 0 && migrations[0].Phase == apiv1.HandoffPhase_HANDOFF_PHASE_PRECOPY
			})
			// A round takes at least 8 s. The throttling begins after the first, and the pause needs several more.
			time.Sleep(14 * time.Second)
			c.runCommand(0, "%s", command)
			wave.waitForExit(1)
			clustertest.WaitUntil(t, "the migration has ended", func() bool { return c.listMigrations()[0].EndUnixNs != 0 })
			migrations := c.listMigrations()
			require.Len(t, migrations, 1)
			require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_CANCELLED, migrations[0].State)
			require.Positive(t, migrations[0].Result.Metrics.MaxThrottle)
			require.Equal(t, "host-0", c.GetVM("busy").Host)
			require.False(t, c.GetHost("host-0").IsCordoned)
		})
	}
}

func TestGroupWaitsForABusyHostInAnUnusedRack(t *testing.T) {
	c := startCluster(t, 5)
	for index, rack := range []string{"a", "b", "c", "a", "b"} {
		c.configureHost(fmt.Sprint("host-", index), "failure-domain="+rack)
	}
	for index := range 3 {
		c.createVM(fmt.Sprint("db-", index), fmt.Sprint("host-", index), "--group db")
	}
	c.createVM("another", "host-0", "--memory 16MiB")
	wave := c.startWave(1, "--max-per-destination 1")
	c.serveHooks(wave, c.rebootHost, nil)
	wave.waitForExit(0)
	require.Equal(t, "another", c.listMigrations()[0].VmName)
	require.Equal(t, "host-3", c.listMigrations()[0].Destination)
	require.Equal(t, "db-0", c.listMigrations()[1].VmName)
	require.Equal(t, "host-3", c.listMigrations()[1].Destination)
}

func TestSlowHostLeavesSlotsToTheOthers(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"host drain host-0 host-1 host-2", "wave start --first-stage 3 --max-hosts 3 --hosts host-0-3.txt"} {
		t.Run(command[:10], func(t *testing.T) {
			c := startCluster(t, 4)
			c.writeHostList(3)
			for index := range 4 {
				c.createVM(fmt.Sprint("slow-", index), "host-0", "--memory 512MiB --dirty-rate 8MiB")
				c.createVM(fmt.Sprint("small-", index), fmt.Sprint("host-", 1+index%2), "")
			}
			c.runCommand(0, "%s --concurrency 4 --bandwidth 4MiB --max-pause 30s --no-wait", command)
			clustertest.WaitUntil(t, "host-1 and host-2 are safe", func() bool { return c.GetHost("host-1").IsSafeToReboot && c.GetHost("host-2").IsSafeToReboot })
			require.EqualValues(t, 4, c.GetHost("host-0").VmCount)
		})
	}
}
