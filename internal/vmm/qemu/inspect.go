package qemu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
)

// machineFileName has the encoded result of GetMachine.
const machineFileName = "qemu.machine"

// maxRingSize is the largest ring that QEMU offers.
const maxRingSize = 1024

// Describe implements vmm.Instance.
func (i *instance) Describe() []byte {
	machine := proto.CloneOf(i.machine)
	machine.EjectedDisks = i.ejections.listDisks()
	machine.Cpu = nil                        // It travels as vmm.Config.CPU.
	description, _ := proto.Marshal(machine) // Its strings are valid UTF-8.
	return description
}

// GetMachine implements vmm.Instance.
func (i *instance) GetMachine() *apiv1.QemuMachine { return i.machine }

func (i *instance) saveMachine() error {
	encoded, err := proto.Marshal(i.machine)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(i.directory, machineFileName), encoded, 0o600)
}

// loadMachine asks the process for whatever the saved description lacks.
func (i *instance) loadMachine(ctx context.Context, spec *apiv1.VmSpec) error {
	description, err := os.ReadFile(filepath.Join(i.directory, machineFileName))
	if err == nil {
		i.machine, err = decodeMachine(description)
	}
	if err != nil {
		_, err = i.inspectMachine(ctx, spec)
	} else if i.machine.Cpu == nil {
		_, err = i.inspectCPU(ctx, i.machine)
	}
	return err
}

// inspectVersion sets i.version from the process, whose executable may have been replaced.
func (i *instance) inspectVersion(ctx context.Context) error {
	var result struct{ QEMU struct{ Major, Minor int } }
	err := i.qmp.execute(ctx, "query-version", nil, &result)
	i.version = version{result.QEMU.Major, result.QEMU.Minor}
	return err
}

func (i *instance) getProperty(ctx context.Context, path, name string, value any) error {
	return i.qmp.execute(ctx, "qom-get", object{"path": path, "property": name}, value)
}

// inspectMachine sets i.machine from the process itself.
// It returns the features of the CPU model that the host lacks.
func (i *instance) inspectMachine(ctx context.Context, spec *apiv1.VmSpec) (unavailableFeatures []string, err error) {
	machine := &apiv1.QemuMachine{CpuModel: spec.GetQemu().GetEffectiveCPUModel()}
	cpuPath, err := i.inspectCPU(ctx, machine)
	if err != nil {
		return nil, err
	}
	if unavailableFeatures, err = i.inspectCPUFeatures(ctx, cpuPath, spec.GetQemu().ParseCPUModel(), machine); err != nil {
		return nil, err
	}
	var memoryBytes uint64
	type device struct{ Name string }
	var devices []device
	if err := cmp.Or(
		i.getProperty(ctx, "/machine", "type", &machine.MachineType),
		i.getProperty(ctx, "/objects/"+memoryID, "size", &memoryBytes),
		i.inspectFirmware(ctx, spec.GetQemu(), machine),
		i.qmp.execute(ctx, "qom-list", object{"path": "/machine/peripheral"}, &devices),
		i.inspectDiskFeatures(ctx, machine),
	); err != nil {
		return nil, err
	}
	machine.MachineType = strings.TrimSuffix(machine.MachineType, "-machine")
	machine.MemoryPaddingBytes = memoryBytes - spec.MemoryBytes
	machine.HasPanicDevice = slices.Contains(devices, device{panicDeviceID})
	machine.HasDiskBridge = slices.Contains(devices, device{diskBridgeID})
	i.machine = machine
	return unavailableFeatures, nil
}

func (i *instance) inspectFirmware(ctx context.Context, spec *apiv1.QemuSpec, machine *apiv1.QemuMachine) error {
	if !spec.HasUEFI() {
		return i.getProperty(ctx, "pc.bios[0]", "size", &machine.FirmwareBytes)
	}
	return cmp.Or(
		i.getProperty(ctx, "system.flash0[0]", "size", &machine.FirmwareBytes),
		i.getProperty(ctx, "system.flash1[0]", "size", &machine.UefiVariablesBytes))
}

// inspectDiskFeatures uses commands that QEMU calls unstable. If it refuses them, the
// features stay unknown, and only the load of a migration checks them.
func (i *instance) inspectDiskFeatures(ctx context.Context, machine *apiv1.QemuMachine) error {
	type device struct{ Name, Path string }
	var devices []device
	var status struct {
		Offered struct {
			Transports []string `json:"transports"`
			Device     []string `json:"dev-features"`
		} `json:"host-features"`
	}
	err := i.qmp.execute(ctx, "x-query-virtio", nil, &devices)
	if index := slices.IndexFunc(devices, func(d device) bool { return d.Name == "virtio-blk" }); index >= 0 {
		err = i.qmp.execute(ctx, "x-query-virtio-status", object{"path": devices[index].Path}, &status)
	}
	if isRefusal(err) {
		return nil
	}
	for _, description := range slices.Concat(status.Offered.Transports, status.Offered.Device) {
		if name, _, _ := strings.Cut(description, ":"); strings.HasPrefix(name, "VIRTIO_") {
			machine.DiskFeatures = append(machine.DiskFeatures, name)
		}
	}
	slices.Sort(machine.DiskFeatures)
	return err
}

// inspectRingSizes sets the machine's MinRingSize. It must precede the first `cont`,
// because QEMU's command would stop a running ring.
func (i *instance) inspectRingSizes(ctx context.Context, plan launchPlan) error {
	i.machine.MinRingSize = plan.machine.MinRingSize
	for index, disk := range plan.Spec.Disks {
		var queue struct {
			Size uint32 `json:"vring-num-default"`
		}
		path := fmt.Sprintf("/machine/peripheral/%s/virtio-backend", getDiskID(plan.Spec, index))
		if err := i.qmp.execute(ctx, "x-query-virtio-queue-status", object{"path": path, "queue": 0}, &queue); err != nil && !isRefusal(err) {
			return err
		}
		if queue.Size > disk.GetRingSize() {
			i.machine.MinRingSize = max(i.machine.MinRingSize, queue.Size)
		}
	}
	i.assumeFixedRingSize(plan.Spec)
	return nil
}

// assumeFixedRingSize covers hot-plugged disks, which cannot be inspected. If each disk of the root bus asks for
// maxRingSize, none reveals whether QEMU ignores queue-size. Too large a MinRingSize fails no migration.
func (i *instance) assumeFixedRingSize(spec *apiv1.VmSpec) {
	isRevealing := func(disk *apiv1.DiskSpec) bool { return disk.BridgeSlot == 0 && disk.GetRingSize() < maxRingSize }
	if !i.version.isAtLeast(11, 1) && !slices.ContainsFunc(spec.Disks, isRevealing) {
		i.machine.MinRingSize = maxRingSize
	}
}
