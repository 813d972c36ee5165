package qemu

import (
	"cmp"
	"fmt"
	"math/bits"
	"path/filepath"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

// The descriptors that QEMU inherits.
const (
	listenerDescriptor = iota + 3
	lockDescriptor
	kernelDescriptor
	initrdDescriptor
)

const (
	// machineOptions name a versioned machine, so that a VM can move to a newer QEMU.
	machineOptions = "pc-q35-7.2,memory-backend=memory,sata=off,smbus=off,smm=off,vmport=off,suppress-vmdesc=on"
	diskIDPrefix   = "disk"
	consoleID      = "console"

	// tcgPaddingBytes avoids a bug of TCG before QEMU 9.0. If the memory size is a
	// multiple of 256 KiB, a dirty bitmap sync does not re-arm the TLBs' write
	// tracking, and the destination gets stale pages. The size is part of the
	// migration format, so every version gets the padding.
	tcgPaddingBytes = 8 << 10
)

// version is the version of a QEMU executable.
type version struct{ major, minor int }

func (v version) isAtLeast(major, minor int) bool {
	return v.major > major || v.major == major && v.minor >= minor
}

// buildArguments returns QEMU's command line for a validated spec. The kernel
// command line is the only free text in it, and is an argument of its own.
func buildArguments(config vmm.Config, qemuVersion version) []string {
	spec := config.Spec.GetQemu()
	accelerator, memoryBytes := "kvm", config.Spec.MemoryBytes
	if spec.Accelerator == apiv1.Accelerator_ACCELERATOR_TCG {
		accelerator, memoryBytes = "tcg,tb-size=128", memoryBytes+tcgPaddingBytes
	}
	arguments := []string{
		"-S", "-nodefaults", "-no-user-config", "-display", "none",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny",
		"-pidfile", filepath.Join(config.Directory, pidFileName),
		"-machine", machineOptions,
		"-accel", accelerator,
		"-cpu", cmp.Or(spec.CpuModel, DefaultCPUModel),
		"-smp", fmt.Sprint(config.Spec.VcpuCount),
		"-m", fmt.Sprintf("%dB", memoryBytes),
		"-object", fmt.Sprintf("memory-backend-memfd,id=memory,size=%d,share=on,prealloc=on", memoryBytes),
		"-chardev", fmt.Sprintf("socket,id=qmp,fd=%d,server=on,wait=off", listenerDescriptor),
		"-mon", "chardev=qmp,mode=control",
		"-chardev", fmt.Sprintf("ringbuf,id=%s,size=%d", consoleID, maxConsoleBytes),
		"-serial", "chardev:" + consoleID,
	}
	reconnectOption := "reconnect=1"
	if qemuVersion.isAtLeast(9, 2) {
		reconnectOption = "reconnect-ms=50"
	}
	for index, disk := range config.Spec.Disks {
		id := fmt.Sprint(diskIDPrefix, index)
		arguments = append(arguments,
			"-chardev", fmt.Sprintf("socket,id=%s,path=%s,%s", id, strings.ReplaceAll(config.DiskSockets[index], ",", ",,"), reconnectOption),
			"-device", fmt.Sprintf("vhost-user-blk-pci,chardev=%s,num-queues=%d,queue-size=%d,bootindex=%d",
				id, disk.QueueCount, 1<<bits.Len32(disk.QueueDepth-1), index+1))
	}
	if spec.Kernel != "" {
		arguments = append(arguments, "-kernel", fmt.Sprint("/proc/self/fd/", kernelDescriptor), "-append", spec.KernelCommandLine)
	}
	if spec.Initrd != "" {
		arguments = append(arguments, "-initrd", fmt.Sprint("/proc/self/fd/", initrdDescriptor))
	}
	if config.IsIncoming {
		arguments = append(arguments, "-incoming", "defer")
	}
	return arguments
}
