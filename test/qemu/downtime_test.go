//go:build qemu

package qemu

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

const (
	downtimeVCPUCount = 8
	sampleCount       = 7
	// jobIOPS keeps fast storage from saturating the emulated CPUs. From 500 ms
	// of latency on, the queues are full.
	jobIOPS = 300
)

// sample is one migration, as seen from outside QEMU.
type sample struct {
	// downtime lasts from the source's STOP event to the destination's RESUME event.
	downtime time.Duration
	// gap lasts from the guest's last heartbeat on the source to its first on the destination.
	gap time.Duration
}

// observer has the monitor and the heartbeat of one QEMU.
type observer struct {
	*monitor
	firstNs, lastNs atomic.Int64
}

func startObserver(t *testing.T, directory string) *observer {
	o := &observer{}
	waitUntil(t, "QEMU has a monitor", func() bool {
		o.monitor, _ = dialMonitor(directory) // It fails until QEMU listens.
		return o.monitor != nil
	})
	heartbeat, err := dialSocket(directory, "heartbeat.sock")
	require.NoError(t, err)
	go func() {
		defer heartbeat.Close()
		for buffer := make([]byte, 4096); ; {
			if _, err := heartbeat.Read(buffer); err != nil {
				return
			}
			o.lastNs.Store(time.Now().UnixNano())
			o.firstNs.CompareAndSwap(0, o.lastNs.Load())
		}
	}()
	return o
}

func takeSample(t *testing.T, source, destination *observer) sample {
	downtime := destination.waitForEvent(t, "RESUME").Sub(source.waitForEvent(t, "STOP"))
	waitUntil(t, "the guest's heartbeat continues", func() bool { return destination.firstNs.Load() != 0 })
	require.NoError(t, source.socket.Close())
	return sample{roundDuration(downtime), roundDuration(time.Duration(destination.firstNs.Load() - source.lastNs.Load()))}
}

func logSamples(t *testing.T, label string, samples []sample) {
	var downtimes, gaps []time.Duration
	for _, s := range samples {
		downtimes, gaps = append(downtimes, s.downtime), append(gaps, s.gap)
	}
	t.Logf("%s: downtime %s; guest's gap %s", label, formatSpread(downtimes), formatSpread(gaps))
}

// TestDowntime reports figures, and asserts only that every migration completes.
func TestDowntime(t *testing.T) {
	if testing.Short() {
		t.Skip("the short form measures nothing")
	}
	v := startCluster(t).createLinuxVM(downtimeVCPUCount, "")
	v.waitForBootCount(1)
	v.run("workload start-heartbeat")
	source := startObserver(t, v.getDirectory())
	measure := func(label string) {
		var samples []sample
		var pauses []time.Duration
		var carriedCounts []uint32
		var destination *observer
		startAttempt := func() uint64 {
			sourceHost := v.getVM().Host
			destinationHost := getOtherHost(sourceHost)
			v.waitForProcessCount(1)
			waitUntil(t, "the old copy is removed", func() bool { return len(v.listCopyDirectories(destinationHost)) == 0 })
			setLinks := func(links ...fault.LinkFault) {
				require.NoError(t, v.GetNode(sourceHost).UpdateFaults(v.getContext(), func(settings *fault.Settings) { settings.Links = links }))
			}
			// This forgets the STOP event of an attempt that rolled back.
			require.NoError(t, source.execute("query-status", "{}", nil))
			clear(source.eventTimes)
			id := v.startMigration(nil)
			waitUntil(t, "the new copy exists", func() bool { return len(v.listCopyDirectories(destinationHost)) == 1 })
			// The source waits for Ready, so this gives the time to observe the destination.
			setLinks(fault.LinkFault{Peer: destinationHost, IsPartitioned: true})
			destination = startObserver(t, v.listCopyDirectories(destinationHost)[0])
			setLinks()
			// QEMU holds back events that nobody reads, and the agent soon kills it.
			source.waitForEvent(t, "STOP")
			return id
		}
		v.rollbackCount = 0
		for range sampleCount {
			metrics := v.retryAttempt(startAttempt)
			samples, source = append(samples, takeSample(t, source, destination)), destination
			pauses, carriedCounts = append(pauses, roundDuration(time.Duration(metrics.PauseNs))), append(carriedCounts, metrics.CarriedRequestCount)
		}
		logSamples(t, "drainless, "+label, samples)
		t.Logf("  reported pause %s; requests carried %s; %d rollbacks", formatSpread(pauses), formatSpread(carriedCounts), v.rollbackCount)
	}
	measure("idle disk")
	v.run("workload start-writes %d 16 %d", downtimeVCPUCount, jobIOPS)
	waitUntil(t, "fio writes", func() bool { return v.readNumber("awk '{ print $5 }' /sys/block/vdb/stat") > 1000 })
	for _, latency := range []time.Duration{0, 50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		v.setStorageLatency(fault.StorageLatency{Latency: latency})
		measure(fmt.Sprint("latency ", latency))
	}
	v.requireCleanKernelLog()
	v.runCommand("vm", "stop", v.name, "--force")
	measurePlainQEMU(t)
}

// plainQEMU is QEMU with its own, draining virtio-blk.
type plainQEMU struct {
	*observer
	directory string
	command   *exec.Cmd
}

func startPlainQEMU(t *testing.T, latency time.Duration, extraArguments ...string) *plainQEMU {
	images, err := filepath.Abs(*guestDirectory)
	require.NoError(t, err)
	memoryBytes := memoryMiB<<20 + 8<<10 // The agent adds the same padding.
	arguments := strings.Fields(fmt.Sprintf(`-nodefaults -no-user-config -display none -accel %s -cpu Nehalem -smp %d -m %[3]dB
		-machine pc-q35-7.2,memory-backend=memory,sata=off,smbus=off,smm=off,vmport=off,suppress-vmdesc=on
		-object memory-backend-memfd,id=memory,size=%[3]d,share=on,prealloc=on -serial file:console.log
		-blockdev file,node-name=root,filename=%[4]s/root.img,read-only=on -device virtio-blk-pci,drive=root,num-queues=%[2]d,queue-size=128
		-blockdev null-co,node-name=data,size=536870912,latency-ns=%[5]d -device virtio-blk-pci,drive=data,num-queues=%[2]d,queue-size=128
		-kernel %[4]s/vmlinuz -initrd %[4]s/initrd`, *accelerator, downtimeVCPUCount, memoryBytes, images, latency))
	arguments = append(append(arguments, "-append", kernelCommandLine), extraArguments...)
	q := &plainQEMU{directory: t.TempDir(), command: exec.CommandContext(t.Context(), "sh", append([]string{"-c", wrapperScript, "qemu"}, arguments...)...)}
	q.command.Dir, q.command.Stderr = q.directory, os.Stderr
	require.NoError(t, q.command.Start())
	t.Cleanup(func() {
		if console, err := os.ReadFile(filepath.Join(q.directory, "console.log")); err == nil && t.Failed() && q.command.ProcessState == nil {
			t.Logf("console of plain QEMU:\n%s", console)
		}
		q.kill()
	})
	q.observer = startObserver(t, q.directory)
	return q
}

func (q *plainQEMU) kill() {
	_ = q.command.Process.Kill() // Both fail if it was killed before.
	_ = q.command.Wait()
}

// migrate returns a QEMU with latency that runs the guest, and the downtime that q
// reports. With a fixed downtime-limit of 1 ms a busy guest may never converge, so
// it doubles the limit after the first rounds, as the agent does.
func (q *plainQEMU) migrate(t *testing.T, latency time.Duration) (destination *plainQEMU, reportedDowntime time.Duration) {
	destination = startPlainQEMU(t, latency, "-incoming", "unix:migration.sock")
	limit := time.Millisecond
	setLimit := func() {
		require.NoError(t, q.execute("migrate-set-parameters", fmt.Sprintf(`{"downtime-limit":%d,"max-bandwidth":1099511627776}`, limit.Milliseconds()), nil))
	}
	setLimit()
	require.NoError(t, q.execute("migrate", fmt.Sprintf(`{"uri":"unix:%s/migration.sock"}`, destination.directory), nil))
	for {
		time.Sleep(100 * time.Millisecond)
		var info struct {
			Status   string
			Downtime time.Duration
			RAM      struct {
				SyncCount int `json:"dirty-sync-count"`
			}
		}
		require.NoError(t, q.execute("query-migrate", "{}", &info))
		if info.Status == "completed" {
			destination.waitForEvent(t, "RESUME")
			return destination, info.Downtime * time.Millisecond
		}
		require.NotEqual(t, "failed", info.Status, "plain QEMU's migration")
		if info.RAM.SyncCount > 3 {
			limit *= 2
			require.Less(t, limit, time.Minute, "plain QEMU's pre-copy does not converge")
			setLimit()
		}
	}
}

func measurePlainQEMU(t *testing.T) {
	source := startPlainQEMU(t, 0)
	waitUntil(t, "the guest has booted", func() bool {
		console, _ := os.ReadFile(filepath.Join(source.directory, "console.log")) // A failure ends in the timeout.
		return strings.Contains(string(console), readyLine)
	})
	runInGuest(t, source.directory, "workload start-heartbeat")
	measure := func(label string, latency time.Duration) {
		var samples []sample
		var reportedDowntimes []time.Duration
		// The first migration only brings the guest to a QEMU with this latency.
		for range 1 + sampleCount {
			destination, reportedDowntime := source.migrate(t, latency)
			samples, reportedDowntimes = append(samples, takeSample(t, source.observer, destination.observer)), append(reportedDowntimes, reportedDowntime)
			source.kill()
			source = destination
		}
		logSamples(t, "plain QEMU, "+label, samples[1:])
		t.Logf("  reported downtime %s", formatSpread(reportedDowntimes[1:]))
	}
	measure("idle disk", 0)
	runInGuest(t, source.directory, fmt.Sprintf("workload start-writes %d 16 %d", downtimeVCPUCount, jobIOPS))
	waitUntil(t, "fio writes", func() bool {
		return runInGuest(t, source.directory, "awk '{ print ($5 > 2000) }' /sys/block/vdb/stat") == "1"
	})
	for _, latency := range []time.Duration{0, 500 * time.Millisecond} {
		measure(fmt.Sprint("latency ", latency), latency)
	}
}
