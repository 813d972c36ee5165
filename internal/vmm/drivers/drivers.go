// Package drivers chooses the VMM of a VM from its spec.
package drivers

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/qemu"
	"drainless/internal/vmm/standin"
)

// Config configures every VMM. Destroy needs none of it.
type Config struct {
	Standin standin.Config
	QEMU    qemu.Config
	// Libvirt may be nil, which launches no domain.
	Libvirt *libvirt.Driver
}

// ValidateSpec returns an error if the VMM that spec names cannot run it.
func ValidateSpec(spec *apiv1.VmSpec) error {
	if err := spec.ValidateNICs(); err != nil {
		return err
	}
	if spec.GetLibvirt() != nil {
		return domainxml.ValidateSpec(spec)
	}
	if spec.GetQemu() != nil {
		return cmp.Or(qemu.ValidateSpec(spec), qemu.CheckBootMemory(spec))
	}
	return standin.ValidateSpec(spec)
}

// CheckHandoffOptions returns an error if the VMM of spec cannot migrate with options.
func CheckHandoffOptions(spec *apiv1.VmSpec, options *apiv1.HandoffOptions) error {
	return New(Config{}).GetCapabilities(spec).CheckHandoffOptions(options)
}

// MinimizeSpec returns the smallest VM that needs the same VMM, accelerator and CPU as spec.
func MinimizeSpec(spec *apiv1.VmSpec) *apiv1.VmSpec {
	minimal := &apiv1.VmSpec{
		Id: 1, Name: "health-check", MemoryBytes: 16 << 20, VcpuCount: 1,
		Disks: []*apiv1.DiskSpec{{Id: 1, Name: "health-check", SizeBytes: 1 << 20, QueueCount: 1, QueueDepth: 4}},
		Vmm:   &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{}},
	}
	if machine := proto.CloneOf(spec.GetQemu()); machine != nil {
		machine.Kernel, machine.Initrd, machine.KernelCommandLine = "", "", ""
		minimal.Vmm = &apiv1.VmSpec_Qemu{Qemu: machine}
	}
	if spec.GetLibvirt() != nil {
		minimal.Vmm = &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}}
	}
	return minimal
}

type selector struct{ standin, qemu, libvirt vmm.Driver }

// New returns a Driver that runs each VM on the VMM that its spec names.
func New(config Config) vmm.Driver {
	if config.Libvirt == nil {
		config.Libvirt = libvirt.New(libvirt.Config{})
	}
	return &selector{standin: standin.New(config.Standin), qemu: qemu.New(config.QEMU), libvirt: config.Libvirt}
}

func (s *selector) selectDriver(spec *apiv1.VmSpec) vmm.Driver {
	if spec.GetLibvirt() != nil {
		return s.libvirt
	}
	if spec.GetQemu() != nil {
		return s.qemu
	}
	return s.standin
}

func (s *selector) GetCapabilities(spec *apiv1.VmSpec) vmm.Capabilities {
	return s.selectDriver(spec).GetCapabilities(spec)
}

func (s *selector) GetExtraDiskFeatures(config vmm.Config) uint64 {
	return s.selectDriver(config.Spec).GetExtraDiskFeatures(config)
}

func (s *selector) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	return s.selectDriver(config.Spec).Launch(ctx, config)
}

func (s *selector) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	return s.selectDriver(config.Spec).Adopt(ctx, config)
}

// Destroy asks every VMM, because the directory of an orphan may have no spec.
func (s *selector) Destroy(directory string) error {
	return errors.Join(s.standin.Destroy(directory), s.qemu.Destroy(directory), s.libvirt.Destroy(directory))
}
