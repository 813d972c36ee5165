//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The model "max" takes its properties from the host, as "host" does under KVM.
func TestPassthroughCPUKeepsItsFamilyAndAddressBits(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	v := c.createVM("firmware", 1, "--memory=16MiB", "--accelerator=tcg", "--cpu-model=max")
	v.requireRefusalByQEMU("11.1", "-global max-x86_64-cpu.phys-bits=39", "has 39 physical address bits, and the guest needs 40")
	v.requireRefusalByQEMU("11.1", "-global max-x86_64-cpu.family=23", "CPU family is 23")
	v.migrateToQEMU("11.1", "")
}

func TestCPUModelWithAddedAndRemovedFeaturesMigrates(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createVM("firmware", 1, "--memory=16MiB", "--accelerator=tcg", "--cpu-model=Westmere,+pdpe1gb,-aes")
		require.Contains(t, v.getMachine().CpuFeatures, "pdpe1gb")
		require.NotContains(t, v.getMachine().CpuFeatures, "aes")
		v.migrateToQEMU(c.qemuVersion, "")
	})
}
