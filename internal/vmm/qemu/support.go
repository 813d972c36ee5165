package qemu

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

// firstVCPUPath is the QOM path of the first vCPU of a q35 machine.
const firstVCPUPath = "/machine/unattached/device[0]"

// ProbeSupport runs the QEMU of config in directory, without a guest, and returns what it offers.
// The result is meaningless if ctx has ended.
func ProbeSupport(ctx context.Context, config Config, directory string) *apiv1.QemuSupport {
	m := &monitor{config: config}
	binary, qemuVersion, err := m.findBinary(ctx, directory)
	if err != nil {
		return &apiv1.QemuSupport{Error: formatProbeError(err)}
	}
	support := m.newSupport(qemuVersion)
	for _, path := range []string{config.UEFICodePath, config.UEFIVariablesPath} {
		if _, err := os.Stat(path); err != nil {
			support.UefiError = formatProbeError(err)
		}
	}
	support.Kvm = m.probeAccelerator(ctx, directory, binary, "kvm", support)
	support.Kvm.HasTscScaling = hasTSCScaling()
	if config.AllowsUnsafeVMMs {
		support.Tcg = m.probeAccelerator(ctx, directory, binary, "tcg,tb-size=1", support)
		support.Tcg.CpuVendor = "" // It is that of the VM's model.
	}
	return support
}

// DescribeFiles returns a text that changes when a file is replaced on which the result of ProbeSupport depends.
func DescribeFiles(config Config) (description string) {
	binary, _ := exec.LookPath(config.Binary) // A missing one has no entry.
	for _, path := range []string{binary, config.UEFICodePath, config.UEFIVariablesPath, kvmDevicePath} {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil {
			description += fmt.Sprintln(path, status.Ino, status.Ctim)
		}
	}
	return description
}

// formatProbeError returns valid UTF-8, which a proto string requires.
func formatProbeError(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

func (m *monitor) newSupport(qemuVersion version) *apiv1.QemuSupport {
	return &apiv1.QemuSupport{MajorVersion: uint32(qemuVersion.major), MinorVersion: uint32(qemuVersion.minor), AllowsUnsafeVmms: m.config.AllowsUnsafeVMMs}
}

// probeAccelerator also sets support.MachineTypes, if the accelerator works.
func (m *monitor) probeAccelerator(ctx context.Context, directory, binary, accelerator string, support *apiv1.QemuSupport) *apiv1.AcceleratorSupport {
	var machineTypes []struct{ Name string }
	var models []struct {
		Name                string
		UnavailableFeatures []string `json:"unavailable-features"`
	}
	var expansion cpuExpansion
	// The machine type is that of a guest, since it decides which features "max" has.
	qemuVersion := version{int(support.MajorVersion), int(support.MinorVersion)}
	result := &apiv1.AcceleratorSupport{Cpu: &apiv1.QemuCpu{}}
	queries := []query{
		{"query-machines", nil, &machineTypes},
		{"query-cpu-definitions", nil, &models},
		{"query-cpu-model-expansion", newExpansionArguments("max"), &expansion},
	}
	for name, field := range mapCPUProperties(result.Cpu, &result.CpuVendor) {
		queries = append(queries, query{"qom-get", object{"path": firstVCPUPath, "property": name}, field})
	}
	if err := m.runQueries(ctx, directory, queries, binary, "-machine", selectMachineType(qemuVersion)+",smm=off", "-accel", accelerator, "-cpu", "max", "-m", "16"); err != nil {
		return &apiv1.AcceleratorSupport{Error: formatProbeError(err)}
	}
	support.MachineTypes = nil
	for _, machineType := range machineTypes {
		if machineTypePattern.MatchString(machineType.Name) {
			support.MachineTypes = append(support.MachineTypes, machineType.Name)
		}
	}
	for _, model := range models {
		if len(model.UnavailableFeatures) == 0 {
			result.CpuModels = append(result.CpuModels, model.Name)
		}
	}
	slices.Sort(support.MachineTypes)
	slices.Sort(result.CpuModels)
	result.CpuFeatures = expansion.listEnabledFeatures()
	return result
}

// query is a QMP command and the target of its result.
type query struct {
	command   string
	arguments object
	result    any
}

// runQueries gives a paused QEMU all commands at once. The last is `quit`, so it ends even if the agent dies.
func (m *monitor) runQueries(ctx context.Context, directory string, queries []query, binary string, arguments ...string) error {
	queries = slices.Insert(queries, 0, query{"qmp_capabilities", nil, new(any)})
	var input bytes.Buffer
	for index, q := range append(queries, query{command: "quit"}) {
		command := object{"execute": q.command, "id": index + 1}
		if q.arguments != nil {
			command["arguments"] = q.arguments
		}
		if err := json.NewEncoder(&input).Encode(command); err != nil {
			return err
		}
	}
	output, err := m.runToExit(ctx, directory, input.Bytes(), binary, slices.Concat(baseArguments, arguments, []string{"-qmp", "stdio"})...)
	if err != nil {
		return err
	}
	replies := map[uint64]qmpMessage{}
	var printed []byte
	for line := range bytes.Lines(output) {
		var message qmpMessage
		if json.Unmarshal(line, &message) != nil {
			printed = append(printed, line...)
		}
		replies[message.ID] = message
	}
	for index, q := range queries {
		reply := replies[uint64(index+1)].Return
		if reply == nil {
			return fmt.Errorf("QEMU has no result for %s, and printed %.*q", q.command, maxOutputBytes, bytes.TrimSpace(printed))
		}
		if err := json.Unmarshal(reply, q.result); err != nil {
			return fmt.Errorf("decode the result of %s: %w", q.command, err)
		}
	}
	return nil
}
