package standin

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/history"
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
		{name: "large", newSpec: func() *apiv1.VmSpec {
			vmSpec := newTestSpec()
			vmSpec.MemoryBytes, vmSpec.GetStandin().DirtyBytesPerSecond = 4096*mebibyte, 500*mebibyte
			return vmSpec
		}},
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
				faultCount := -countFaults(destination)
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
				samples["faults"] = append(samples["faults"], float64(faultCount+countFaults(destination)))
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

func countFaults(c *testCopy) int {
	count, err := strconv.Atoi(c.readProcessField(minorFaultsField))
	require.NoError(c.t, err)
	return count
}
