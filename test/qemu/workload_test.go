//go:build qemu

package qemu

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

// slowTail keeps the guest's queues full, and some of the source's writes on the wire.
var slowTail = fault.StorageLatency{Latency: 200 * time.Millisecond, TailProbability: 0.02, TailMin: 500 * time.Millisecond, TailMax: 2 * time.Second}

func TestFioSurvivesMigrationsAndADrain(t *testing.T) { runOnEachVersion(t, testFio) }

func testFio(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(selectSize(2, 8), "")
	v.waitForBootCount(1)
	require.Contains(t, v.runCommand("vm", "console", v.name), readyLine)
	v.startFio(selectSize(4, 16))
	v.setStorageLatency(slowTail)

	var pauses []time.Duration
	var carriedCounts []uint32
	// A short run may by chance pause only between two passes.
	for len(pauses) < selectSize(3, 100) || v.countStaleWrites() == 0 {
		require.Less(t, len(pauses), selectSize(15, 101), "no stale write was rejected")
		v.waitForPendingRequests(100 * v.vcpuCount)
		v.migrate()
		v.waitForPendingRequests(100 * v.vcpuCount)
		metrics := v.retryAttempt(func() uint64 { return v.startMigration(nil) })
		pauses, carriedCounts = append(pauses, roundDuration(time.Duration(metrics.PauseNs))), append(carriedCounts, metrics.CarriedRequestCount)
	}
	t.Logf("%d migrations with the default deadline, %d rollbacks; pause: %s; requests carried: %s; stale writes rejected: %d",
		len(pauses), v.rollbackCount, formatSpread(pauses), formatSpread(carriedCounts), v.countStaleWrites())

	source := v.getVM().Host
	v.runCommand("vm", "create", "standin", "--host="+source, "--memory=16MiB", "--disk-size=16MiB")
	v.runCommand("host", "drain", source)
	host, err := v.Operator.GetHost(v.getContext(), &apiv1.GetHostRequest{Name: source})
	require.NoError(t, err)
	require.True(t, host.IsSafeToReboot, host.UnsafeReason)
	require.NoError(t, v.GetNode(source).PowerOff())
	v.waitForProcessCount(2)

	v.setStorageLatency(fault.StorageLatency{})
	t.Logf("verified passes: %d", v.stopFio())
	status, err := v.Operator.ControlGuest(v.getContext(), &apiv1.ControlGuestRequest{Name: "standin"})
	require.NoError(t, err)
	require.Zero(t, status.ErrorCount)
	v.runCommand("vm", "stop", v.name)
	v.waitForProcessCount(1)
}

func TestGuestThatOutrunsTheLinkIsThrottled(t *testing.T) {
	if testing.Short() {
		t.Skip("its migrations over a slow link take a minute")
	}
	runOnEachVersion(t, testThrottling)
}

// migrateUntilThrottled halves bytesPerSecond after each migration without a throttle, since
// a guest on a busy machine writes less than the link carries. migrate must require success.
func migrateUntilThrottled(t *testing.T, bytesPerSecond uint64, migrate func(bytesPerSecond uint64) *apiv1.AttemptMetrics) {
	const minBytesPerSecond = 2 << 20
	for ; bytesPerSecond >= minBytesPerSecond; bytesPerSecond /= 2 {
		metrics := migrate(bytesPerSecond)
		t.Logf("%d MiB/s: throttle %.2f, pause %s, %d MiB sent", bytesPerSecond>>20, metrics.MaxThrottle, roundDuration(time.Duration(metrics.PauseNs)), metrics.SentBytes>>20)
		if metrics.MaxThrottle > 0 {
			return
		}
	}
	require.FailNow(t, "no migration has throttled the guest")
}

func testThrottling(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.run("head -c 16777216 /dev/urandom >/tmp/source; md5sum </tmp/source >/tmp/sum")
	v.run("while :; do dd if=/tmp/source of=/tmp/copy bs=1M conv=notrunc; done >/dev/null 2>&1 &")
	migrateUntilThrottled(t, 64<<20, func(bytesPerSecond uint64) *apiv1.AttemptMetrics {
		return v.retryAttempt(func() uint64 { return v.startMigration(&apiv1.HandoffOptions{BandwidthBytesPerSecond: bytesPerSecond}) })
	})
	v.run("md5sum </tmp/copy | cmp - /tmp/sum")

	// A first attempt must complete too. Its pause budget is at most 8 MiB, half of the dirty set.
	migrateUntilThrottled(t, 16<<20, func(bytesPerSecond uint64) *apiv1.AttemptMetrics {
		return v.requireCompleted(v.startMigration(&apiv1.HandoffOptions{BandwidthBytesPerSecond: bytesPerSecond, MaxPauseNs: int64(time.Second)}))
	})
	v.run("md5sum </tmp/copy | cmp - /tmp/sum")
	v.requireCleanKernelLog()
}

func TestLargeRequestsSucceed(t *testing.T) { runOnEachVersion(t, testLargeRequests) }

func testLargeRequests(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(1, "hugepages=24")
	v.waitForBootCount(1)
	v.run("workload write-large-blocks")
	const sectorBytes = 512
	require.Greater(t, sectorBytes*v.readNumber("awk '{ print int($7 / $5) }' /sys/block/vdb/stat"), 16<<20, "mean bytes per write")
	v.requireCleanKernelLog()
}

var committedPattern = regexp.MustCompile(`committed (\d+) \.`)

func listCommitted(console string) (ids []string) {
	for _, match := range committedPattern.FindAllStringSubmatch(console, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

func (v *testVM) waitForCommits(count int) {
	v.t.Helper()
	expectedCount := len(listCommitted(v.readConsole())) + count
	waitUntil(v.t, "transactions commit", func() bool { return len(listCommitted(v.readConsole())) >= expectedCount })
}

// checkDatabase requires every transaction of committedIDs, and a clean e2fsck and pg_amcheck.
func (v *testVM) checkDatabase(committedIDs []string) {
	v.t.Helper()
	v.run("workload check-database")
	isStored := map[string]bool{}
	for id := range strings.FieldsSeq(v.run("workload list-transactions")) {
		isStored[id] = true
	}
	for _, id := range committedIDs {
		require.True(v.t, isStored[id], "the acknowledged transaction %s is missing", id)
	}
	v.requireCleanKernelLog()
	v.t.Logf("%d acknowledged transactions are among %d stored ones", len(committedIDs), len(isStored))
}

func TestPostgreSQLKeepsAcknowledgedTransactions(t *testing.T) {
	if testing.Short() {
		t.Skip("the short form has no PostgreSQL")
	}
	runOnEachVersion(t, testPostgreSQL)
}

func testPostgreSQL(t *testing.T, c *testCluster) {
	v := c.createLinuxVM(2, "")
	v.waitForBootCount(1)
	v.run("workload create-database")
	v.run("workload start-pgbench")
	latency := fault.StorageLatency{Latency: 100 * time.Millisecond, TailProbability: 0.02, TailMin: 200 * time.Millisecond, TailMax: time.Second}
	v.setStorageLatency(latency)
	var carriedCounts []uint32
	for range 20 {
		v.waitForCommits(10)
		carriedCounts = append(carriedCounts, v.migrate().CarriedRequestCount)
	}
	t.Logf("requests carried: %s", formatSpread(carriedCounts))
	v.setStorageLatency(fault.StorageLatency{})
	v.stopWorkload()
	v.checkDatabase(listCommitted(v.readConsole()))

	v.run("workload start-pgbench")
	v.setStorageLatency(latency)
	v.migrate()
	v.waitForCommits(50)
	host := v.getVM().Host
	committedIDs := listCommitted(v.readConsole())
	require.NoError(t, v.GetNode(host).PowerOff())
	v.setStorageLatency(fault.StorageLatency{})
	waitUntil(t, "the host is disconnected", func() bool { return !v.getVM().IsHostConnected })
	v.runCommand("host", "confirm-down", host)
	v.startCold(getOtherHost(host))
	v.run("workload open-database")
	v.checkDatabase(committedIDs)
}
