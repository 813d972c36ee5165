package standin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/history"
)

// BenchmarkPause measures the VMM's share of a pause, with real guest processes
// and back ends but no network: chunks are copied once and loaded at once.
func BenchmarkPause(b *testing.B) {
	for _, variant := range []struct {
		name    string
		newSpec func() *apiv1.VmSpec
		isHeld  bool
	}{
		{name: "full-queues", newSpec: newStormSpec, isHeld: true},
		{name: "two-disks", newSpec: newTestSpec},
		{name: "large", newSpec: newLargeSpec},
	} {
		b.Run(variant.name, func(b *testing.B) {
			vm := newTestVM(b, variant.newSpec())
			if variant.isHeld {
				vm.holdStorage()
			}
			samples := map[string][]float64{}
			addTime := func(name string, duration time.Duration) {
				samples[name+"-µs"] = append(samples[name+"-µs"], duration.Seconds()*1e6)
			}
			measure := func(name string, run func()) {
				start := time.Now()
				run()
				addTime(name, time.Since(start))
			}
			source := vm.bootCopy()
			for b.Loop() {
				var migration *testMigration
				measure("launch", func() { migration = source.startMigration() })
				destination := migration.destination
				measure("first-round", migration.sendRound)
				time.Sleep(5 * time.Millisecond) // Lets the destination's threads fall asleep.
				faultCount := -destination.readProcessField(minorFaultsField)
				for range 8 {
					migration.sendRound()
				}
				precopyBytes := migration.sentBytes
				measure("total", func() {
					measure("stop", migration.pauseSource)
					measure("load", migration.loadState)
					measure("resume", func() { require.NoError(b, destination.guest.Resume(vm.ctx)) })
				})
				samples["pages"] = append(samples["pages"], float64(migration.sentBytes-precopyBytes)/4096)
				samples["faults"] = append(samples["faults"], float64(faultCount+destination.readProcessField(minorFaultsField)))
				measure("destroy", func() { source = migration.commit() })
				if variant.isHeld {
					source.waitForPending(1024)
				}
			}
			for grantNumber := uint32(1); grantNumber < vm.lastGrantNumber && grantNumber <= 50; grantNumber++ {
				addTime("guest", vm.readRecords(grantNumber+1, history.KindResume)[0].Time-vm.readRecords(grantNumber, history.KindPause)[0].Time)
			}
			for name, values := range samples {
				slices.Sort(values)
				b.ReportMetric(values[len(values)/2], name)
			}
		})
	}
}

func newLargeSpec() *apiv1.VmSpec {
	vmSpec := newTestSpec()
	vmSpec.MemoryBytes, vmSpec.GetStandin().DirtyBytesPerSecond = 4096*mebibyte, 500*mebibyte
	return vmSpec
}

// BenchmarkGuestCost measures a running guest for one second per iteration.
func BenchmarkGuestCost(b *testing.B) {
	waiting := newStormSpec()
	waiting.GetStandin().WaitForStart = true
	for _, variant := range []struct {
		name   string
		spec   *apiv1.VmSpec
		isHeld bool
	}{
		{name: "waiting", spec: waiting},
		{name: "full-queues", spec: newStormSpec(), isHeld: true},
		{name: "closed-loop", spec: newStormSpec()},
		{name: "large", spec: newLargeSpec()},
	} {
		b.Run(variant.name, func(b *testing.B) {
			vm := newTestVM(b, variant.spec)
			if variant.isHeld {
				vm.holdStorage()
			}
			guest := vm.bootCopy()
			time.Sleep(100 * time.Millisecond)
			startStatus, startCPUTime := guest.getStatus(), guest.getCPUTime()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			cpuTime, status, seconds := guest.getCPUTime()-startCPUTime, guest.getStatus(), b.Elapsed().Seconds()
			b.ReportMetric(100*cpuTime.Seconds()/seconds, "%cpu")
			b.ReportMetric(float64(status.StepCount-startStatus.StepCount)/seconds, "steps/s")
			b.ReportMetric(float64(status.CompletedCount-startStatus.CompletedCount)/seconds, "iops")
			b.ReportMetric(float64(guest.readProcessField(threadCountField)), "threads")
		})
	}
}

func (c *testCopy) getCPUTime() (total time.Duration) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", c.getPID()))
	require.NoError(c.t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(c.t, err)
		var threadTime time.Duration
		_, err = fmt.Sscan(string(text), &threadTime)
		require.NoError(c.t, err)
		total += threadTime
	}
	return total
}
