//go:build testhooks

package simulation

import (
	"flag"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	firstDiskSeed = flag.Uint64("first-disk-seed", 1, "first seed of the simulation with disk operations")
	diskSeedCount = flag.Uint64("disk-seed-count", 40, "number of its seeds; 1 also prints the trace")
)

func TestDiskOperationsKeepThePromisesUnderEveryFault(t *testing.T) {
	var traceOutput io.Writer
	if *diskSeedCount == 1 {
		traceOutput = os.Stdout
	}
	totals := map[string]uint64{}
	for seed := *firstDiskSeed; seed < *firstDiskSeed+*diskSeedCount; seed++ {
		result := runScenario(seed, traceOutput, selectProfile(seed), (*world).runWithDiskOperations)
		if result.Violation != nil {
			t.Errorf("%v\nreplay it with -first-disk-seed=%d -disk-seed-count=1", result.Violation, seed)
		}
		for name, count := range result.Counts {
			totals[name] += count
		}
	}
	for _, name := range []string{"disk.grown", "disk.grown-beside-learner", "disk.limited", "snapshot.created", "snapshot.failed", "snapshot.read"} {
		t.Log(name, totals[name])
		assert.Positive(t, totals[name], name)
	}
}
