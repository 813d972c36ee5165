package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

func newSpec() *apiv1.VmSpec {
	return &apiv1.VmSpec{
		Name: "vm", MemoryBytes: 64 << 20, VcpuCount: 2,
		Disks: []*apiv1.DiskSpec{{QueueCount: 8, QueueDepth: 100}},
		Vmm:   &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Kernel: "vmlinuz-6.1+1", Initrd: "initrd.img"}},
	}
}

func TestValidateSpecNamesTheInvalidField(t *testing.T) {
	require.NoError(t, ValidateSpec(newSpec()))
	for expected, change := range map[string]func(*apiv1.VmSpec){
		`kernel is "../vmlinuz"`:       func(s *apiv1.VmSpec) { s.GetQemu().Kernel = "../vmlinuz" },
		`kernel is "/boot/vmlinuz"`:    func(s *apiv1.VmSpec) { s.GetQemu().Kernel = "/boot/vmlinuz" },
		`initrd is "first,second"`:     func(s *apiv1.VmSpec) { s.GetQemu().Initrd = "first,second" },
		`cpu_model is "host,pmu=on"`:   func(s *apiv1.VmSpec) { s.GetQemu().CpuModel = "host,pmu=on" },
		`cpu_model is "-snapshot"`:     func(s *apiv1.VmSpec) { s.GetQemu().CpuModel = "-snapshot" },
		`kernel_command_line is "a\nb`: func(s *apiv1.VmSpec) { s.GetQemu().KernelCommandLine = "a\nb" },
		"at most 2047 bytes":           func(s *apiv1.VmSpec) { s.GetQemu().KernelCommandLine = strings.Repeat("a", 2048) },
		"need a kernel":                func(s *apiv1.VmSpec) { s.GetQemu().Kernel = "" },
		"accelerator is 9":             func(s *apiv1.VmSpec) { s.GetQemu().Accelerator = 9 },
		"memory is 67112960 bytes":     func(s *apiv1.VmSpec) { s.MemoryBytes += 4096 },
		"vcpu_count is 256":            func(s *apiv1.VmSpec) { s.VcpuCount = 256 },
		"has 0 disks":                  func(s *apiv1.VmSpec) { s.Disks = nil },
		"queue_count is 257":           func(s *apiv1.VmSpec) { s.Disks[0].QueueCount = 257 },
		"queue_depth is 2048":          func(s *apiv1.VmSpec) { s.Disks[0].QueueDepth = 2048 },
	} {
		spec := newSpec()
		change(spec)
		require.ErrorContains(t, ValidateSpec(spec), expected)
	}
}

func TestArgumentsKeepTextOutOfOptions(t *testing.T) {
	const commandLine = "console=ttyS0,115200 -snapshot"
	config := vmm.Config{Spec: newSpec(), Directory: "/run/a,b", DiskSockets: []string{"/run/a,b/0.sock"}, IsIncoming: true}
	config.Spec.GetQemu().KernelCommandLine = commandLine
	plan := launchPlan{Config: config, version: version{7, 2}, machine: &apiv1.QemuMachine{HasPanicDevice: true}}
	arguments := buildArguments(plan)
	getValue := func(option string) string { return arguments[slices.Index(arguments, option)+1] }
	require.Equal(t, commandLine, getValue("-append"))
	require.Equal(t, "kvm", getValue("-accel"))
	require.Equal(t, "67108864B", getValue("-m"))
	require.Equal(t, "defer", getValue("-incoming"))
	require.Contains(t, getValue("-device"), "num-queues=8,queue-size=128")
	require.Contains(t, arguments, "-S")
	require.Contains(t, arguments, "socket,id=disk0,path=/run/a,,b/0.sock,reconnect=1")
	require.NotContains(t, strings.Join(arguments, " "), config.Spec.GetQemu().Kernel)
	require.Contains(t, arguments, "pipe,id=events,path=/run/a,,b/qemu.events")
	plan.version = version{11, 0}
	require.Contains(t, buildArguments(plan), "socket,id=disk0,path=/run/a,,b/0.sock,reconnect-ms=10")
}

func TestOpenImageStaysInTheImageDirectory(t *testing.T) {
	directory, outsidePath := t.TempDir(), filepath.Join(t.TempDir(), "outside")
	for _, path := range []string{outsidePath, filepath.Join(directory, "vmlinuz-6")} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.NoError(t, os.Symlink("vmlinuz-6", filepath.Join(directory, "vmlinuz")))
	require.NoError(t, os.Symlink(outsidePath, filepath.Join(directory, "link")))
	require.NoError(t, unix.Mkfifo(filepath.Join(directory, "fifo"), 0o600))

	image, err := openImage(directory, "vmlinuz")
	require.NoError(t, err)
	require.NoError(t, image.Close())
	for name, expected := range map[string]string{"link": "escapes", "fifo": "not a regular file", "missing": "no such file"} {
		_, err = openImage(directory, name)
		require.ErrorContains(t, err, expected)
	}
	_, err = openImage("", "vmlinuz")
	require.ErrorContains(t, err, "has no --image-directory")
}
