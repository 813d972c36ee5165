package qemu

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// The descriptors that QEMU inherits.
const (
	listenerDescriptor = iota + 3
	kernelDescriptor
	initrdDescriptor
	firmwareDescriptor
	variablesDescriptor
	stepTraceDescriptor
	memoryDescriptor
	wakeTableDescriptor
)

const (
	machineOptions = ",memory-backend=" + memoryID + ",sata=off,smbus=off,smm=off,vmport=off,suppress-vmdesc=on"
	diskIDPrefix   = "disk"
	consoleID      = "console"
	memoryID       = "memory"
	panicDeviceID  = "panic"
)

// baseArguments start a paused and sandboxed QEMU without devices.
var baseArguments = []string{
	"-S", "-nodefaults", "-no-user-config", "-display", "none",
	"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny",
}

func escapeOptionValue(value string) string { return strings.ReplaceAll(value, ",", ",,") }

// getReconnectOption returns the shortest interval at which a disk's socket can look for its agent.
func getReconnectOption(qemuVersion version) (name string, value int) {
	if qemuVersion.isAtLeast(9, 2) {
		return "reconnect-ms", 10
	}
	return "reconnect", 1
}

// buildArguments returns QEMU's command line for a validated spec. The kernel
// command line is the only free text in it, and is an argument of its own.
func buildArguments(plan launchPlan) []string {
	config, spec := plan.Config, plan.Spec.GetQemu()
	accelerator := "kvm"
	if spec.UsesTCG() {
		accelerator = "tcg,tb-size=128"
	}
	arguments := append(slices.Clone(baseArguments),
		"-machine", plan.machine.MachineType+machineOptions,
		"-accel", accelerator,
		"-cpu", buildCPUOption(plan),
		"-smp", fmt.Sprint(config.Spec.VcpuCount),
		"-m", fmt.Sprintf("%dB", plan.getMemoryBytes()),
		"-object", buildMemoryOption(plan),
		"-chardev", fmt.Sprintf("socket,id=qmp,fd=%d,server=on,wait=off", listenerDescriptor),
		"-qmp", "chardev:qmp",
		"-chardev", fmt.Sprintf("pipe,id=%s,path=%s", consoleID, escapeOptionValue(filepath.Join(config.Directory, serialFilePrefix))),
		"-serial", "chardev:"+consoleID,
	)
	arguments = append(arguments, buildBridgeArguments(plan)...)
	reconnectName, reconnectValue := getReconnectOption(plan.version)
	for index, disk := range config.Spec.Disks {
		id := getDiskID(config.Spec, index)
		arguments = append(arguments, "-chardev", fmt.Sprintf("socket,id=%s,path=%s,%s=%d", id, escapeOptionValue(config.DiskSockets[index]), reconnectName, reconnectValue))
		if disk.BridgeSlot == 0 || !slices.Contains(plan.machine.EjectedDisks, id) {
			arguments = append(arguments, "-device", fmt.Sprintf("vhost-user-blk-pci,id=%s,chardev=%[1]s,num-queues=%d,queue-size=%d,bootindex=%d",
				id, disk.QueueCount, max(disk.GetRingSize(), plan.machine.MinRingSize), index+1)+formatDiskAddress(disk))
		}
	}
	arguments = append(arguments, buildNICArguments(plan)...)
	if plan.machine.HasPanicDevice {
		arguments = append(arguments, "-device", "pvpanic,id="+panicDeviceID,
			"-chardev", "pipe,id=events,path="+escapeOptionValue(filepath.Join(config.Directory, eventsFilePrefix)), "-qmp", "chardev:events")
	}
	if spec.HasUEFI() {
		arguments = append(arguments, buildUEFIArguments(config.Flash)...)
	} else if plan.machine.FirmwareBytes != 0 {
		arguments = append(arguments, "-bios", fmt.Sprint("/proc/self/fd/", firmwareDescriptor))
	}
	if !spec.HasUEFI() {
		arguments = append(arguments, "-acpitable", fmt.Sprint("sig=SSDT,data=/proc/self/fd/", wakeTableDescriptor))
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
