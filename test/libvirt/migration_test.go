//go:build libvirt

package libvirt

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

// fillLatency is what an emulated guest needs to fill its queues.
const fillLatency = time.Second

func TestMigrationsAndAWaveKeepTheData(t *testing.T) {
	t.Parallel()
	migrationCount, regionMiB, minInflightCount, maxPause := 100, 30, inflightCount, "80ms"
	if testing.Short() {
		// On two busy cores the guest may never refill its queues, and would take long to converge.
		migrationCount, regionMiB, minInflightCount, maxPause = 4, 4, 1, "8s"
	}
	c := startCluster(t, 2)
	d := c.createDomain("database")
	d.boot()
	bootID := d.getBootID()
	require.EqualValues(t, inflightCount, d.migrateWithFullQueues(regionMiB).Result.Metrics.CarriedRequestCount)
	echo, finishDatagrams := d.startEchoClient(), d.startDatagramClient()
	var carriedCounts []uint32
	var completionCount, frameCount uint64
	// A pause can fall between two passes of fio, or between two frames.
	for index := 0; index < migrationCount || min(completionCount, frameCount) == 0 && index < 20; index++ {
		d.waitForInflight(minInflightCount)
		migration := d.migrate([]string{"--p2p", "--undefinesource"}[index/2%2])
		metrics := migration.Result.Metrics
		carriedCounts = append(carriedCounts, metrics.CarriedRequestCount)
		completionCount, frameCount = completionCount+migration.ForwardedCompletionCount, frameCount+metrics.ForwardedFrameCount
		d.requireNoFailure()
	}
	echo.stop()
	sentCount, lostTimes := finishDatagrams()
	t.Logf("%d of %d datagrams were lost: %v", len(lostTimes), sentCount, lostTimes[:min(len(lostTimes), 20)])
	slices.Sort(carriedCounts)
	t.Logf("carried requests: %v; forwarded completions: %d; forwarded frames: %d", carriedCounts, completionCount, frameCount)
	require.Positive(t, slices.Max(carriedCounts))
	require.Positive(t, completionCount)
	require.Positive(t, frameCount)

	c.setStorageLatency(storageLatency)
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	writeFile(t, hostsPath, "host-0\nhost-1\n")
	c.RunCommand("wave", "start", "--hosts="+hostsPath, "--no-reboot", "--hook=/bin/true", "--health-period=1s", "--max-pause="+maxPause)
	waveMigrations := c.listMigrations(d.name)[1+len(carriedCounts):]
	require.True(t, slices.ContainsFunc(waveMigrations, func(m *apiv1.Migration) bool { return m.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED }))
	d.findHost()
	require.Empty(t, d.getOtherHost().runVirsh("list", "--all", "--name"))
	d.stopFio()
	require.Equal(t, bootID, d.getBootID())
}

// migrateWithFullQueues starts fio during a slow copy. No request completes before the pause, however little CPU time the guest gets.
func (d *domain) migrateWithFullQueues(regionMiB int) *apiv1.Migration {
	d.OnPhase(fault.PhaseCommit, func() { d.setStorageLatency(fillLatency) })
	client := d.host.newCommand(d.Context, append([]string{"virsh"}, d.listMigrateArguments(d.getOtherHost().getURI(), "--bandwidth=1")...)...)
	client.Stderr = d.T.Output()
	d.WaitForSignal("memory is copied", d.startUntilCopy(client))
	d.setStorageLatency(d.Timeout)
	d.startFio(regionMiB)
	d.WaitUntil("every queue is full", func() bool { return d.countInflight() == inflightCount })
	d.host.runVirsh("migrate-setspeed", d.name, "10000")
	require.NoError(d.T, client.Wait())
	d.host = d.getOtherHost()
	return d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
}

// waitForInflight slows the storage meanwhile for a guest that lacks the CPU time to keep up with it.
func (d *domain) waitForInflight(minCount int) {
	startTime := time.Now()
	d.WaitUntil("enough requests are in flight", func() bool {
		if time.Since(startTime) > 10*fillLatency {
			d.setStorageLatency(4 * fillLatency)
		}
		return d.countInflight() >= minCount
	})
	d.setStorageLatency(fillLatency)
}

func (d *domain) findHost() {
	name := d.GetVM(d.name).Host
	d.host = d.hosts[slices.IndexFunc(d.hosts, func(h *host) bool { return h.name == name })]
}
