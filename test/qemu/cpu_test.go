//go:build qemu

package qemu

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// A report that understated a host would leave a drain without a destination.
func TestHostReportAdmitsTheGuestsThatTheHostBoots(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		flagSets := [][]string{{"--accelerator=tcg"}, {"--accelerator=tcg", "--cpu-model=max"}, {"--accelerator=tcg", "--cpu-model=qemu64,+aes"}}
		if unix.Access("/dev/kvm", unix.R_OK|unix.W_OK) == nil {
			flagSets = append(flagSets, []string{"--accelerator=kvm", "--cpu-model=host", "--kernel=memory"})
		}
		for index, flags := range flagSets {
			c.createVM(fmt.Sprint("guest-", index), 1, append(flags, "--memory=48MiB", "--disk-size=4MiB")...)
		}
		// Only the report lets the controller refuse a VM before it has created it.
		waitUntil(t, "host-1 has reported its QEMU", func() bool {
			output, _ := c.tryCommand("vm", "create", "unknown", "--vmm=qemu", "--accelerator=tcg", "--cpu-model=Unknown", "--host=host-1", "--no-wait")
			_, _ = c.tryCommand("vm", "delete", "unknown", "--force", "--delete-disks")
			return strings.Contains(output, "host host-1 cannot run the VM")
		})
		c.runCommand("host", "drain", "host-0", "--max-pause=1m")
	})
}

func TestCPUModelWithAddedAndRemovedFeaturesMigrates(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createVM("firmware", 1, "--memory=16MiB", "--accelerator=tcg", "--cpu-model=Westmere,+pdpe1gb,-aes")
		require.Contains(t, v.getMachine().CpuFeatures, "pdpe1gb")
		require.NotContains(t, v.getMachine().CpuFeatures, "aes")
		v.migrateToQEMU(c.qemuVersion, "")
	})
}
