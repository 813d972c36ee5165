//go:build libvirt

package libvirt

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	storageLatency = 500 * time.Millisecond
	// settlingTime follows each migration, and covers a retransmission by TCP. A later sample counts for the next migration.
	settlingTime = 400 * time.Millisecond
)

var (
	measuredCount = flag.Int("measured-migrations", 0, "migrations of each part of TestGuestGap, which is skipped without")
	measuredDepth = flag.Int("measured-requests", inflightCount, "requests in flight in TestGuestGap, a multiple of 4")
	downtimeLimit = flag.String("measured-downtime", "10", "milliseconds for virsh migrate-setmaxdowntime in TestGuestGap")
)

// TestGuestGap prints what an outside client sees of migrations by virsh. It asserts no speed.
func TestGuestGap(t *testing.T) {
	if *measuredCount == 0 {
		t.Skip("it needs -measured-migrations and idle cores")
	}
	t.Run("drainless", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, 2)
		d := c.createDomain("database")
		c.setStorageLatency(storageLatency)
		d.measureMigrations()
		c.setStorageLatency(0)
		require.Contains(t, d.callGuest("finish-load"), `"io_errors":0,"stale_reads":0,"lost_writes":0,"missing_completions":0`)
	})
	t.Run("virtio-blk", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, 2)
		d := c.newDomain("database", "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking><devices>")
		// libvirt has no element for a disk with a latency.
		var arguments string
		for index := range 2 {
			arguments += fmt.Sprintf(`<qemu:arg value='-blockdev'/><qemu:arg value='null-co,node-name=null%d,size=67108864,latency-ns=%d'/>`+
				`<qemu:arg value='-device'/><qemu:arg value='virtio-blk-pci,drive=null%[1]d,num-queues=2,queue-size=256,addr=%[3]x'/>`, index, storageLatency, 16+index)
		}
		d.xml = strings.Replace(d.xml, "</qemu:commandline>", arguments+"</qemu:commandline>", 1)
		d.measureMigrations()
	})
}

// measureMigrations uses the benchmark's disk load, which unlike fio's passes never lets the queues run empty.
func (d *domain) measureMigrations() {
	d.define(d.host, removeElements(d.xml, "disk type='file'"))
	d.boot()
	d.callGuest(fmt.Sprintf("start-disk-load 2 2 %d 0 0.6 1", *measuredDepth/4))
	d.WaitUntil("every request is in flight", func() bool { return d.countInflight() == *measuredDepth })
	echo, heartbeat := d.startEchoClient(), d.startHeartbeat()
	samplesByName := map[string][]time.Duration{}
	time.Sleep(settlingTime)
	_, _ = echo.takeLongest(), heartbeat.takeLongest()
	for range *measuredCount {
		d.host.runVirsh("migrate-setmaxdowntime", d.name, *downtimeLimit)
		d.host.runVirsh(d.listMigrateArguments(d.getOtherHost().getURI(), "--p2p")...)
		d.host = d.getOtherHost()
		time.Sleep(settlingTime)
		var source, destination qemuProcess
		d.observer.update(func() {
			lastIndex := len(d.observer.processes) - 1
			source, destination = *d.observer.processes[lastIndex-1], *d.observer.processes[lastIndex]
		})
		gap := heartbeat.takeLongest()
		for name, sample := range map[string]time.Duration{
			"guest gap": gap, "longest echo": echo.takeLongest(),
			"part 1, from the stop until the memory is loaded": destination.migratedTime.Sub(source.lastRunTime),
			"part 2, from then until the resume":               destination.firstRunTime.Sub(destination.migratedTime),
			"part 3, the rest of the gap":                      gap - destination.firstRunTime.Sub(source.lastRunTime),
		} {
			samplesByName[name] = append(samplesByName[name], sample)
		}
	}
	echo.stop()
	heartbeat.stop()
	require.Positive(d.T, min(slices.Min(samplesByName["guest gap"]), slices.Min(samplesByName["longest echo"])))
	for _, name := range slices.Sorted(maps.Keys(samplesByName)) {
		samples := slices.Sorted(slices.Values(samplesByName[name]))
		firstSlowIndex, _ := slices.BinarySearch(samples, 200*time.Millisecond)
		getPercentile := func(percent int) time.Duration {
			return samples[(len(samples)*percent+99)/100-1].Round(100 * time.Microsecond)
		}
		d.T.Logf("%s, %s: p50 %s, p99 %s, max %s; %d of %d past 200 ms", d.T.Name(), name, getPercentile(50), getPercentile(99), getPercentile(100), len(samples)-firstSlowIndex, len(samples))
	}
}
