package controller_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

var benchmarkHostCount = flag.Int("hosts", 1000, "simulated hosts of BenchmarkFleet, with 15 VMs each")

// BenchmarkFleet measures three real controllers with instant simulated handoffs. Use -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	hostCount := *benchmarkHostCount
	vmCount, drained := 15*hostCount, listHostNames(hostCount/4)
	for b.Loop() {
		c := startCluster(b, 3, hostCount)
		start := time.Now()
		c.createVMs(vmCount, hostCount)
		b.ReportMetric(float64(vmCount)/time.Since(start).Seconds(), "creations/s")

		before := c.getStatus()
		start = time.Now()
		drain, err := c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: drained, Concurrency: 2000})
		require.NoError(b, err)
		drain, err = c.client.GetDrain(c.ctx, &apiv1.GetDrainRequest{Id: drain.Id, TimeoutNs: int64(testTimeout)})
		require.NoError(b, err)
		migrationCount, after := float64(drain.CompletedCount), c.getStatus()
		b.ReportMetric(migrationCount/time.Since(start).Minutes(), "migrations/min")
		b.ReportMetric(float64(after.EtcdCallCount-before.EtcdCallCount)/migrationCount, "transactions/migration")
		b.ReportMetric(float64(after.EtcdWriteCount-before.EtcdWriteCount)/migrationCount, "records/migration")

		leader := c.findLeader()
		start = time.Now()
		leader.kill()
		c.getStatus()
		b.ReportMetric(time.Since(start).Seconds(), "s/new-leader")
		c.waitUntil("every host has reported", func() bool { return int(c.getStatus().ConnectedHostCount) == hostCount })
		b.ReportMetric(time.Since(start).Seconds(), "s/all-hosts")
		c.requireAgreement(vmCount)
	}
}
