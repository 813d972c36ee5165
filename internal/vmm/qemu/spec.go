package qemu

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	apiv1 "drainless/api/v1"
)

// The limits of a QEMU VM.
const (
	memoryAlignmentBytes = 1 << 20
	minMemoryBytes       = 16 << 20
	minUEFIMemoryBytes   = 128 << 20
	maxVCPUCount         = 255
	maxDiskCount         = apiv1.MaxDiskCount
	maxQueueCount        = 256
	minQueueDepth        = 4
	maxQueueDepth        = 1024
	maxCPUModelBytes     = 1024
	maxCommandLineBytes  = 2047
)

// namePattern excludes path separators, and everything that QEMU's option
// parser treats specially.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,127}$`)

// cpuModelPattern matches a model's name, and then the features that are added or removed.
var cpuModelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,127}(,[+-][a-z0-9][a-z0-9._-]*){0,64}$`)

// ValidateSpec returns an error if QEMU cannot run vmSpec. It does not look at
// the image directory, which differs between hosts.
func ValidateSpec(vmSpec *apiv1.VmSpec) error {
	spec := vmSpec.GetQemu()
	if spec == nil {
		return errors.New("the VM is not a QEMU VM")
	}
	for _, field := range [][2]string{{"kernel", spec.Kernel}, {"initrd", spec.Initrd}} {
		if field[1] != "" && !namePattern.MatchString(field[1]) {
			return fmt.Errorf("%s is %.200q, expected a name without a directory that matches %s", field[0], field[1], namePattern)
		}
	}
	model := spec.ParseCPUModel()
	_, isKnownAccelerator := apiv1.Accelerator_name[int32(spec.Accelerator)]
	switch {
	case len(spec.CpuModel) > maxCPUModelBytes || !cpuModelPattern.MatchString(spec.GetEffectiveCPUModel()):
		return fmt.Errorf("cpu_model is %.200q, expected NAME[,+FEATURE][,-FEATURE]... in at most %d bytes", spec.CpuModel, maxCPUModelBytes)
	case slices.ContainsFunc(model.AddedFeatures, func(name string) bool { return slices.Contains(model.RemovedFeatures, name) }):
		return fmt.Errorf("cpu_model is %.200q, expected no feature that is both added and removed", spec.CpuModel)
	case slices.Contains(model.AddedFeatures, "invtsc"):
		return errors.New("cpu_model adds invtsc, with which QEMU migrates no guest")
	case !isKnownAccelerator:
		return fmt.Errorf("accelerator is %d, expected KVM or TCG", spec.Accelerator)
	case apiv1.Firmware_name[int32(spec.Firmware)] == "":
		return fmt.Errorf("firmware is %d, expected BIOS or UEFI", spec.Firmware)
	case spec.Kernel == "" && (spec.Initrd != "" || spec.KernelCommandLine != ""):
		return errors.New("initrd and kernel_command_line need a kernel")
	case len(spec.KernelCommandLine) > maxCommandLineBytes || strings.ContainsFunc(spec.KernelCommandLine, unicode.IsControl):
		return fmt.Errorf("kernel_command_line is %.200q, expected at most %d bytes and no control character", spec.KernelCommandLine, maxCommandLineBytes)
	case vmSpec.MemoryBytes < minMemoryBytes || vmSpec.MemoryBytes%memoryAlignmentBytes != 0:
		return fmt.Errorf("memory is %d bytes, expected a multiple of 1 MiB and at least %d MiB", vmSpec.MemoryBytes, minMemoryBytes>>20)
	case vmSpec.VcpuCount == 0 || vmSpec.VcpuCount > maxVCPUCount:
		return fmt.Errorf("vcpu_count is %d, expected 1 to %d", vmSpec.VcpuCount, maxVCPUCount)
	case len(vmSpec.Disks) == 0 || len(vmSpec.Disks) > maxDiskCount:
		return fmt.Errorf("the VM has %d disks, expected 1 to %d", len(vmSpec.Disks), maxDiskCount)
	}
	for _, disk := range vmSpec.Disks {
		if disk.GetQueueCount() == 0 || disk.QueueCount > maxQueueCount {
			return fmt.Errorf("queue_count is %d, expected 1 to %d", disk.GetQueueCount(), maxQueueCount)
		}
		if disk.QueueDepth < minQueueDepth || disk.QueueDepth > maxQueueDepth {
			return fmt.Errorf("queue_depth is %d, expected %d to %d", disk.QueueDepth, minQueueDepth, maxQueueDepth)
		}
	}
	return checkBridgeSlots(vmSpec)
}

// CheckBootMemory returns an error if the firmware would hang for lack of memory.
func CheckBootMemory(vmSpec *apiv1.VmSpec) error {
	if vmSpec.GetQemu().HasUEFI() && vmSpec.MemoryBytes < minUEFIMemoryBytes {
		return fmt.Errorf("memory is %d MiB, expected at least %d MiB with UEFI", vmSpec.MemoryBytes>>20, minUEFIMemoryBytes>>20)
	}
	return nil
}
