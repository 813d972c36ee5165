package qemu

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/vmm"
)

const (
	oldestMachineType = "pc-q35-7.2"
	// tcgPaddingBytes avoids a bug of TCG before QEMU 9.0. If the memory size is a
	// multiple of 256 KiB, a dirty bitmap sync does not re-arm the TLBs' write
	// tracking, and the destination gets stale pages.
	tcgPaddingBytes  = 8 << 10
	maxFirmwareBytes = 16 << 20
	sizeMaxFeature   = "VIRTIO_BLK_F_SIZE_MAX"
	// maxListedNameCount bounds a list of features in an error.
	maxListedNameCount = 12
)

var machineTypePattern = regexp.MustCompile(`^pc-q35-\d+\.\d+$`)

// selectMachineType returns the type for a cold start. QEMU deprecates a type after
// three major versions and deletes it after six, so with one that is two behind, the
// guest can move to both older and newer versions.
func selectMachineType(qemuVersion version) string {
	if !qemuVersion.isAtLeast(10, 2) {
		return oldestMachineType
	}
	return fmt.Sprintf("pc-q35-%d.0", qemuVersion.major-2)
}

// planMachine returns the machine that a Launch with config must provide. Its zero
// fields are left to this host's QEMU.
func planMachine(config vmm.Config, qemuVersion version) (*apiv1.QemuMachine, error) {
	isTCG := config.Spec.GetQemu().GetAccelerator() == apiv1.Accelerator_ACCELERATOR_TCG
	needsPadding := isTCG && !qemuVersion.isAtLeast(9, 0)
	machine := &apiv1.QemuMachine{MachineType: selectMachineType(qemuVersion), HasPanicDevice: true}
	switch {
	case len(config.Description) > 0:
		described, err := decodeMachine(config.Description)
		if err == nil && needsPadding && described.MemoryPaddingBytes == 0 {
			err = fmt.Errorf("%w: a TCG guest that was booted on QEMU 9.0 or later cannot run on %s", vmm.ErrIncompatible, qemuVersion)
		}
		return described, err
	case config.IsIncoming:
		// A source that sends no description starts every guest in this way.
		machine, needsPadding = &apiv1.QemuMachine{MachineType: oldestMachineType}, isTCG
	}
	if needsPadding {
		machine.MemoryPaddingBytes = tcgPaddingBytes
	}
	return machine, nil
}

// decodeMachine validates everything that reaches QEMU's command line.
func decodeMachine(description []byte) (*apiv1.QemuMachine, error) {
	machine := &apiv1.QemuMachine{}
	switch err := proto.Unmarshal(description, machine); {
	case err != nil:
		return nil, fmt.Errorf("decode the guest's machine: %w", err)
	case len(machine.ProtoReflect().GetUnknown()) > 0:
		return nil, fmt.Errorf("%w: the guest's machine has a property that only a later agent knows", vmm.ErrIncompatible)
	case !machineTypePattern.MatchString(machine.MachineType):
		return nil, fmt.Errorf("machine_type is %.100q, expected a match of %s", machine.MachineType, machineTypePattern)
	case machine.UefiVariablesBytes > maxFirmwareBytes:
		return nil, fmt.Errorf("uefi_variables_bytes is %d, expected at most %d", machine.UefiVariablesBytes, maxFirmwareBytes)
	case machine.FirmwareBytes > maxFirmwareBytes || machine.MemoryPaddingBytes > tcgPaddingBytes:
		return nil, fmt.Errorf("firmware_bytes is %d and memory_padding_bytes %d, expected at most %d and %d",
			machine.FirmwareBytes, machine.MemoryPaddingBytes, maxFirmwareBytes, tcgPaddingBytes)
	}
	return machine, nil
}

// GetExtraDiskFeatures implements vmm.Driver. A source that sends no description offers SIZE_MAX.
func (m *monitor) GetExtraDiskFeatures(config vmm.Config) uint64 {
	described, _ := decodeMachine(config.Description) // Launch reports an invalid one.
	if config.IsIncoming && len(config.Description) == 0 || slices.Contains(described.GetDiskFeatures(), sizeMaxFeature) {
		return virtioblk.FeatureSizeMax
	}
	return 0
}

// checkMachine returns an error unless a QEMU that has launched as actual has all of
// expected. unavailableFeatures are those of the CPU model that the host lacks.
func checkMachine(expected, actual *apiv1.QemuMachine, unavailableFeatures []string, qemuVersion version) error {
	missingCPUFeatures := subtractNames(expected.CpuFeatures, actual.CpuFeatures)
	missingDiskFeatures := subtractNames(expected.DiskFeatures, actual.DiskFeatures)
	var cause string
	switch {
	case len(expected.CpuFeatures) == 0 && len(unavailableFeatures) > 0:
		cause = fmt.Sprintf("it lacks the features %s of --cpu-model %s", formatNames(unavailableFeatures), actual.CpuModel)
	case actual.CpuVendor != cmp.Or(expected.CpuVendor, actual.CpuVendor):
		cause = fmt.Sprintf("its CPU vendor is %s, and the guest was booted with %.20q", actual.CpuVendor, expected.CpuVendor)
	case len(missingCPUFeatures) > 0:
		cause = fmt.Sprintf("it lacks the CPU features %s, with which the guest was booted", formatNames(missingCPUFeatures))
	case len(missingDiskFeatures) > 0 && len(actual.DiskFeatures) > 0:
		cause = fmt.Sprintf("its QEMU %s lacks the disk features %s, with which the guest was booted; the VM can run there after 'vm stop' and 'vm start'",
			qemuVersion, formatNames(missingDiskFeatures))
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", vmm.ErrIncompatible, cause)
}

func subtractNames(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}

func formatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", formatNames(names[:maxListedNameCount]), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
