package qemu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/compatibility"
)

const kvmDevicePath = "/dev/kvm"

// cpuExpansion is the result of query-cpu-model-expansion. Its boolean properties are the features.
type cpuExpansion struct{ Model struct{ Props object } }

func newExpansionArguments(modelName string) object {
	return object{"type": "static", "model": object{"name": modelName}}
}

func (e *cpuExpansion) listEnabledFeatures() (names []string) {
	for name, value := range e.Model.Props {
		if isEnabled, _ := value.(bool); isEnabled {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// mapCPUProperties maps the name of each vCPU property to its field.
func mapCPUProperties(cpu *apiv1.QemuCpu, vendor *string) map[string]any {
	return map[string]any{"vendor": vendor, "family": &cpu.Family, "phys-bits": &cpu.PhysicalAddressBits, "tsc-frequency": &cpu.TscFrequencyHz}
}

// buildCPUOption returns the value of -cpu. QEMU leaves out a feature that the host lacks.
func buildCPUOption(plan launchPlan) string {
	model := plan.Spec.GetQemu().ParseCPUModel()
	options := []string{model.Name}
	for _, name := range compatibility.ListOptionalCPUFeatures(model) {
		if !plan.IsIncoming || slices.Contains(plan.machine.CpuFeatures, name) {
			options = append(options, name+"=on")
		}
	}
	for _, name := range model.AddedFeatures {
		options = append(options, name+"=on")
	}
	for _, name := range slices.Concat(model.RemovedFeatures, plan.disabledCPUFeatures) {
		options = append(options, name+"=off")
	}
	if bitCount := plan.getRequirements().GetRequiredAddressBits(); bitCount != 0 {
		options = append(options, fmt.Sprint("host-phys-bits=on,host-phys-bits-limit=", bitCount))
	}
	return strings.Join(options, ",")
}

// inspectCPU sets the vendor and the Cpu of machine from the first vCPU, and returns that vCPU's path.
func (i *instance) inspectCPU(ctx context.Context, machine *apiv1.QemuMachine) (path string, err error) {
	var cpus []struct {
		Path string `json:"qom-path"`
	}
	if err := i.qmp.execute(ctx, "query-cpus-fast", nil, &cpus); err != nil || len(cpus) == 0 {
		return "", cmp.Or(err, fmt.Errorf("QEMU reports %d vCPUs", len(cpus)))
	}
	cpu := &apiv1.QemuCpu{}
	for name, field := range mapCPUProperties(cpu, &machine.CpuVendor) {
		if err := i.getProperty(ctx, cpus[0].Path, name, field); err != nil {
			return "", err
		}
	}
	machine.Cpu = cpu
	return cpus[0].Path, nil
}

// inspectCPUFeatures asks the vCPU about each feature of its model, since the host or the command
// line may have removed it. It returns the features that the model requires and the host lacks.
func (i *instance) inspectCPUFeatures(ctx context.Context, cpuPath string, model apiv1.CPUModel, machine *apiv1.QemuMachine) (unavailable []string, err error) {
	var expansion cpuExpansion
	if err := cmp.Or(
		i.qmp.execute(ctx, "query-cpu-model-expansion", newExpansionArguments(model.Name), &expansion),
		i.getProperty(ctx, cpuPath, "unavailable-features", &unavailable),
	); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(model.AddedFeatures, model.RemovedFeatures) {
		if _, isFeature := expansion.Model.Props[name].(bool); !isFeature {
			return nil, fmt.Errorf("%w: %s in --cpu-model is not the name of a CPU feature in its QEMU", vmm.ErrIncompatible, name)
		}
	}
	optional := compatibility.ListOptionalCPUFeatures(model)
	candidates := slices.Concat(expansion.listEnabledFeatures(), model.AddedFeatures, optional)
	slices.Sort(candidates)
	for _, name := range slices.Compact(candidates) {
		var isEnabled bool
		if err := i.getProperty(ctx, cpuPath, name, &isEnabled); err != nil {
			return nil, err
		} else if isEnabled {
			machine.CpuFeatures = append(machine.CpuFeatures, name)
		}
	}
	return compatibility.SubtractNames(unavailable, optional), nil
}

// hasTSCScaling is false on a host without KVM.
func hasTSCScaling() bool {
	const kvmCheckExtension, kvmCapTSCControl = 0xae03, 60
	device, err := os.Open(kvmDevicePath)
	if err != nil {
		return false
	}
	defer device.Close()
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, device.Fd(), kvmCheckExtension, kvmCapTSCControl)
	return errno == 0 && result > 0
}
