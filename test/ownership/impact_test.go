package ownership

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

// The limits here are lower bounds that the faults guarantee on any machine.
func TestIOStallIsReportedAndHaltsAWave(t *testing.T) {
	const heldPause = 400 * time.Millisecond
	c := startCluster(t, cluster.Config{EnableFaults: true})
	c.runLine("vm delete db --force")
	c.runLine("vm create busy --host host-0" + smallVMFlags + " --iops 0 --queues 2 --queue-depth 16")
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(t, store.UpdateFaults(t.Context(), func(settings *fault.Settings) { settings.Storage.Latency = 250 * time.Millisecond }))
	}
	c.requireProgress("busy")
	c.OnPhase(fault.PhasePaused, func() { time.Sleep(heldPause) })
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte("host-0\n"), 0o600))
	c.requireFailure("wave start --io-stall-budget 0 --hosts "+hostsPath+longPauseFlag, "I/O stall budget of 0 is exceeded.*VM busy")

	getLastMigration := func() *apiv1.Migration {
		migrations, err := c.Operator.ListAllMigrations(t.Context(), &apiv1.ListMigrationsRequest{NewestFirst: true})
		require.NoError(t, err)
		return migrations[0]
	}
	c.WaitUntil("the attempt has ended", func() bool { return getLastMigration().EndUnixNs != 0 })
	c.restartController()
	migration := getLastMigration()
	if carriedCount := migration.Result.Metrics.CarriedRequestCount; carriedCount > 0 {
		require.GreaterOrEqual(t, migration.DiskImpact.StallNs, int64(heldPause))
		require.GreaterOrEqual(t, migration.DiskImpact.SlowRequestCount, uint64(carriedCount))
	}
	id := regexp.MustCompile(`[0-9a-f]{16}`).FindString(c.runLine("migration list"))
	require.Regexp(t, `I/O stall: +\d.*\nRequests over 200 ms: +[1-9].*\nNetwork frames: +0 forwarded`, c.runLine("migration show "+id))
	require.Regexp(t, `(?s)Long I/O stalls: +1 above 200ms.*Requests over 200 ms: +[1-9].*I/O stall +1 `, c.runLine("wave report"))

	t.Log("a rollback is measured on its source")
	c.runLine("wave abort")
	c.runLine("host uncordon host-0 --force")
	c.waitForConnection("host-0", true)
	c.requireFailure("vm migrate busy --to host-0 --attempts 1 --max-pause 1us", "pause deadline")
	c.WaitUntil("the impact is reported", func() bool { return getLastMigration().DiskImpact != nil })
	require.Positive(t, getLastMigration().DiskImpact.SlowRequestCount)
}

// buildWaveLine returns the command line of a wave that empties host-0.
func buildWaveLine(t *testing.T, flags string) string {
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte("host-0\n"), 0o600))
	return "wave start --hosts " + hostsPath + longPauseFlag + " " + flags
}

func (c *testCluster) setStorageLatency(t *testing.T, latency fault.StorageLatency) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		assert.NoError(t, store.UpdateFaults(t.Context(), func(settings *fault.Settings) { settings.Storage = latency }))
	}
}

func (c *testCluster) waitForDiskImpact(t *testing.T) (migration *apiv1.Migration) {
	c.WaitUntil("the impact is reported", func() bool {
		migrations, err := c.Operator.ListAllMigrations(t.Context(), &apiv1.ListMigrationsRequest{NewestFirst: true})
		require.NoError(t, err)
		migration = migrations[0]
		return migration.DiskImpact != nil && migration.Result != nil
	})
	return migration
}

// slowTail delays 3% of the requests, while the others keep completing.
var slowTail = fault.StorageLatency{TailProbability: 0.1, TailMin: 300 * time.Millisecond, TailMax: 400 * time.Millisecond}

const steadyVMFlags = smallVMFlags + " --iops 1000 --queues 4 --queue-depth 64 --access uniform"

func TestSlowRequestsInPrecopyHaltAWave(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	c.runLine("vm delete db --force")
	c.runLine("vm create steady --host host-0" + steadyVMFlags)
	c.requireProgress("steady")
	c.OnPhase(fault.PhasePrecopy, func() {
		c.setStorageLatency(t, slowTail)
		time.Sleep(2 * time.Second)
		c.setStorageLatency(t, fault.StorageLatency{})
	})
	c.requireFailure(buildWaveLine(t, "--io-stall-budget 0"), "I/O stall budget of 0 is exceeded.*VM steady")
	c.waitForDiskImpact(t)
	require.Regexp(t, `(?s)Long I/O stalls: +1 .*Delayed requests: +[1-9]`, c.runLine("wave report"))
}

func TestSlowRequestsOfAnotherVMBelongToTheMigration(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	c.runLine("vm create steady --host host-0" + steadyVMFlags)
	c.runLine("vm create idle --host host-0" + smallVMFlags + " --iops 1")
	time.Sleep(2 * time.Second) // The baseline needs a sample.
	c.OnPhase(fault.PhasePrecopy, func() {
		c.setStorageLatency(t, slowTail)
		time.Sleep(3 * time.Second)
	})
	c.runLine("vm migrate idle --to host-1" + longPauseFlag)
	require.Positive(t, c.waitForDiskImpact(t).Result.Metrics.BystanderImpact.GetDelayedRequestCount())
}

func TestStorageThatWasSlowDelaysNoRequestOfAMigration(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	c.runLine("vm delete db --force")
	c.setStorageLatency(t, fault.StorageLatency{Latency: 250 * time.Millisecond})
	c.runLine("vm create steady --host host-0" + steadyVMFlags)
	c.WaitForRequests("steady", 500) // The first few may all be flushes, which give no baseline.
	c.runLine("vm migrate steady --to host-1" + longPauseFlag)
	migration := c.waitForDiskImpact(t)
	require.Positive(t, migration.DiskImpact.SlowRequestCount)
	delayedCount, _ := migration.GetDelayedRequests()
	require.Zero(t, delayedCount)
}

func TestSlowStorageDelaysNoRequestOfAVMThatStartsItsWorkloadInPrecopy(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	spec := c.GetVM("db").Spec
	c.runLine("vm delete db --force")
	spec.Name, spec.Disks[0].Name, spec.GetStandin().WaitForStart = "late", "", true
	_, err := c.Operator.CreateVm(t.Context(), &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	require.NoError(t, err)
	c.setStorageLatency(t, fault.StorageLatency{Latency: 250 * time.Millisecond})
	isInPrecopy, hasRequests := make(chan struct{}), make(chan struct{})
	c.OnPhase(fault.PhasePrecopy, func() {
		close(isInPrecopy)
		<-hasRequests
	})
	_, err = c.Operator.MigrateVm(t.Context(), &apiv1.MigrateVmRequest{Name: "late", Destination: "host-1", Options: &apiv1.HandoffOptions{MaxPauseNs: int64(time.Minute)}})
	require.NoError(t, err)
	<-isInPrecopy
	c.ControlGuest("late", apiv1.GuestAction_GUEST_ACTION_START_WORKLOAD)
	c.WaitForRequests("late", 50)
	close(hasRequests)
	migration := c.waitForDiskImpact(t)
	require.Positive(t, migration.DiskImpact.SlowRequestCount)
	delayedCount, _ := migration.GetDelayedRequests()
	require.Zero(t, delayedCount)
}

func TestHeavyThrottlingHaltsAWave(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runLine("vm delete db --force")
	c.runLine("vm create writer --host host-0" + smallVMFlags + " --dirty-rate 256MiB --queues 1 --queue-depth 4")
	c.requireFailure(buildWaveLine(t, "--pause-budget 0 --pause-limit 1m --max-pause 400ms --bandwidth 16MiB --timeout 1m"), "pause budget of 0 is exceeded.*VM writer")
	require.Regexp(t, `(?s)Long pauses: +1 .*Stopped by throttling: +[1-9]`, c.runLine("wave report"))
}
