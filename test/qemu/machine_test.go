//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

func (v *testVM) getMachine() *apiv1.QemuMachine {
	v.t.Helper()
	status, err := v.Operator.ControlGuest(v.getContext(), &apiv1.ControlGuestRequest{Name: v.name})
	require.NoError(v.t, err)
	return status.QemuMachine
}

// describeHardware returns what Linux sees of its CPU, firmware, machine type and disk.
func (v *testVM) describeHardware() string {
	return v.run("grep -m 1 flags /proc/cpuinfo; cd /sys; cat class/dmi/id/bios_version class/dmi/id/product_version block/vdb/device/features")
}

// migrateToQEMU patches the other host, and requires that the guest gets the same machine there.
func (v *testVM) migrateToQEMU(version, extraOptions string) {
	v.t.Helper()
	expected := v.getMachine()
	v.setQEMU(getOtherHost(v.getVM().Host), version, extraOptions)
	v.migrate()
	actual := v.getMachine()
	expected.MinRingSize = max(expected.MinRingSize, actual.MinRingSize)
	require.True(v.t, proto.Equal(expected, actual), "%v differs from %v", actual, expected)
}

// requireRefusalByQEMU patches the other host, and requires that it refuses the guest for good, without a pause.
func (v *testVM) requireRefusalByQEMU(version, extraOptions, cause string) {
	v.t.Helper()
	v.setQEMU(getOtherHost(v.getVM().Host), version, extraOptions)
	migration := v.waitForMigration(v.startMigration(heldPauseOptions))
	require.Contains(v.t, migration.Reason, cause)
	require.NotContains(v.t, migration.Reason, "deprecated")
	require.Zero(v.t, migration.Result.Metrics.GetPauseStartUnixNs())
	require.Equal(v.t, apiv1.FailureSide_FAILURE_SIDE_DESTINATION, migration.Result.FailureSide)
	require.True(v.t, migration.Result.IsFailurePermanent, migration.Reason)
	v.waitForProcessCount(1)
}

// createLargerFirmware returns the QEMU option that replaces SeaBIOS with a larger file.
func createLargerFirmware(t *testing.T, wrapperDirectory string) string {
	directory := filepath.Join(wrapperDirectory, "firmware")
	require.NoError(t, os.Mkdir(directory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bios-256k.bin"), make([]byte, 512<<10), 0o600))
	return "-L " + directory
}

func (v *testVM) rebootGuest(bootCount int) {
	v.startCommand("reboot -f")
	v.waitForBootCount(bootCount)
}

func TestGuestMovesThroughEveryVersionUnderFioAndReboots(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "7.2", "")
	v := c.createLinuxVM(2, "")
	v.waitForBootCount(1)
	hardware := v.describeHardware()
	require.Contains(t, hardware, " aes ")
	v.writeMarker("first-boot")
	moveUnderFio := func(versions ...string) {
		v.startFio(4)
		v.setStorageLatency(busyStorage)
		for _, version := range versions {
			v.waitForPendingRequests(100)
			v.migrateToQEMU(version, "")
		}
		v.setStorageLatency(fault.StorageLatency{})
		require.Positive(t, v.stopFio())
	}
	// After a reboot on 10.0 the guest has larger rings than the other versions offer.
	for index, versions := range [][]string{{"10.0", "11.1"}, {"10.0"}} {
		moveUnderFio(versions...)
		v.rebootGuest(index + 2)
		require.Equal(t, hardware, v.describeHardware())
		v.requireMarker("first-boot")
	}
	moveUnderFio("11.1", "7.2")
	require.Regexp(t, `Machine type: +pc-q35-7\.2`, c.runCommand("vm", "show", v.name))
}

func TestGuestKeepsItsFirmwareAndCPUOnAPatchedHost(t *testing.T) {
	runOnEachVersion(t, testPatchedHost)
}

func testPatchedHost(t *testing.T, c *testCluster) {
	// As with "host" under KVM, the model has what the host can provide.
	c.setQEMU("host-0", c.qemuVersion, "-global max-x86_64-cpu.adx=off")
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	v := c.createVM("linux", 1, append(getLinuxFlags(""), "--cpu-model=max")...)
	v.waitForBootCount(1)
	hardware := v.describeHardware()
	require.NotContains(t, hardware, " adx ")

	v.migrateToQEMU(c.qemuVersion, createLargerFirmware(t, c.directory))
	v.rebootGuest(2)
	require.Equal(t, hardware, v.describeHardware())
	v.requireRefusalByQEMU(c.qemuVersion, "-global max-x86_64-cpu.aes=off", "lacks the CPU features aes")
	v.requireRefusalByQEMU(c.qemuVersion, "-global max-x86_64-cpu.vendor=CentaurHauls", "CPU vendor is CentaurHauls")
	v.requireRefusalByQEMU(c.qemuVersion, "-global vhost-user-blk.discard=off", "lacks the disk features VIRTIO_BLK_F_DISCARD")
	v.restartAgent(func() {})
	v.migrateToQEMU(c.qemuVersion, "")

	for model, cause := range map[string]string{"Skylake-Server": "lacks .*--cpu-model Skylake-Server", "Unknown": "lacks --cpu-model Unknown|unable to find CPU model"} {
		output, err := c.tryCommand("vm", "create", model, "--vmm=qemu", "--accelerator=tcg", "--memory=16MiB", "--vcpus=8", "--cpu-model="+model)
		require.Error(t, err)
		require.Regexp(t, cause, output)
	}
}

func TestOlderQEMURefusesANewerMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	v := c.createVM("firmware", 1, "--memory=16MiB", "--accelerator=tcg")
	require.NotEqual(t, "pc-q35-7.2", v.getMachine().MachineType)
	require.Zero(t, v.getMachine().MemoryPaddingBytes)
	v.requireRefusalByQEMU("7.2", "", "cannot run on 7.2")
	v.requireRefusalByQEMU("11.1", `"$@" -machine pc-q35-2.4 #`, "unsupported machine type")
	v.migrateToQEMU("10.0", "")
}
