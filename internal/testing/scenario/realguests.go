package scenario

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/testnetwork"
	"drainless/internal/vmm/qemu"

	guestspec "drainless/internal/vmm/standin/spec"
)

const (
	// The second line turns off work for each packet, which is costly under emulation.
	kernelCommandLine = "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable cryptomgr.notests " +
		"init_on_alloc=0 hardened_usercopy=off randomize_kstack_offset=off lsm=capability audit=0 cgroup_disable=memory"
	// RootImageName is the file in the guest directory that a database guest needs as its first disk.
	RootImageName = "root.img"
	// maxRealGuestIndex keeps the guests' addresses within one /16.
	maxRealGuestIndex = 60_000
	// maxDatabaseConnectionCount leaves room below PostgreSQL's max_connections.
	maxDatabaseConnectionCount = 90
)

// standinKeys are the keys of a group that only the stand-in implements.
var standinKeys = []string{"prefill", "burst", "flush_ratio", "block_sizes", "access"}

// Script is what pgbench runs.
type Script string

// The scripts.
const (
	ScriptSelectOne  Script = "select-1"
	ScriptSelectOnly Script = "select-only"
	ScriptTPCB       Script = "tpcb-like"
)

// Client is the outside load on one real guest. Rates are per second.
type Client struct {
	// Script is empty for an echo server. Otherwise the guest runs PostgreSQL.
	Script          Script
	ConnectionCount int
	RequestRate     float64
	DatagramRate    float64
	Heartbeat       time.Duration
}

// IsReal reports whether the VM is a Linux guest under QEMU.
func (vm VM) IsReal() bool { return vm.Spec.GetQemu() != nil }

// HasRealGuests reports whether a group has `vmm: qemu`.
func (scenario *Scenario) HasRealGuests() bool {
	return slices.ContainsFunc(scenario.Groups, func(group Group) bool { return group.Client != nil })
}

// GetGroup returns the group that a VM.Group names.
func (scenario *Scenario) GetGroup(name string) Group {
	return scenario.Groups[slices.IndexFunc(scenario.Groups, func(group Group) bool { return group.Name == name })]
}

// convertToRealGuest changes the VM with an index in the scenario from a stand-in to a real guest.
func (group *Group) convertToRealGuest(vm *VM, index int) {
	vm.Address = testnetwork.GetGuestAddress(index)
	spec := vm.Spec
	// Linux uses one queue per vCPU.
	spec.VcpuCount = uint32(group.QueueCount)
	spec.Nics = []*apiv1.NicSpec{{Network: testnetwork.Name, MacAddress: append(net.HardwareAddr{2, 0}, vm.Address.AsSlice()...).String()}}
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{
		Accelerator: group.Accelerator, Kernel: "vmlinuz", Initrd: "initrd", KernelCommandLine: kernelCommandLine + " address=" + vm.Address.String(),
	}}
	if group.Client.Script != "" {
		vm.RootDiskName = spec.Name + "-root"
		spec.Disks = slices.Insert(spec.Disks, 0, &apiv1.DiskSpec{Name: vm.RootDiskName, QueueCount: 1, QueueDepth: uint32(group.QueueDepth)})
	}
}

// readRealGroup applies the keys, defaults and limits of `vmm: qemu` to group.
func readRealGroup(item field, fields map[string]field, group *Group) {
	rejectKeys(fields, "to `vmm: qemu`", standinKeys...)
	group.Client, group.IsIdle = readClient(fields["client"]), fields["idle"].readBoolean()
	group.Accelerator = apiv1.Accelerator_ACCELERATOR_TCG
	if readChoice(fields["accelerator"], "tcg", "tcg", "kvm") == "kvm" {
		group.Accelerator = apiv1.Accelerator_ACCELERATOR_KVM
	}
	group.QueueCount = fields["queues"].readInteger(2, 1, guestspec.MaxQueueCount)
	minMemoryBytes, minDiskBytes := uint64(192<<20), uint64(group.QueueCount*group.QueueDepth*vdisk.BlockBytes)
	if group.Client.Script != "" {
		rejectKeys(fields, "to a database", "dirty_rate", "disks", "iops", "read_ratio", "idle")
		minMemoryBytes, minDiskBytes = 512<<20, 2<<30
	}
	group.MemoryBytes = readSizeAtLeast(fields["memory"], 256<<20, minMemoryBytes, guestspec.MaxMemoryBytes)
	group.DiskBytes = readSizeAtLeast(fields["disk_size"], group.DiskBytes, minDiskBytes, maxDiskBytes)
	vm := VM{Spec: group.buildSpec(group.Name, 0)}
	group.convertToRealGuest(&vm, 0)
	if err := qemu.ValidateSpec(vm.Spec); err != nil {
		item.recordError("%v", err)
	}
}

func readSizeAtLeast(value field, defaultValue, minimum, maximum uint64) uint64 {
	sizeBytes := value.readAlignedSize(max(defaultValue, minimum), maximum)
	if sizeBytes < minimum {
		value.recordError("this group needs at least %s, found %s", humanize.IBytes(minimum), humanize.IBytes(sizeBytes))
	}
	return sizeBytes
}

func rejectKeys(fields map[string]field, scope string, keys ...string) {
	for _, key := range keys {
		if fields[key].isPresent() {
			fields[key].recordError("this key does not apply %s", scope)
		}
	}
}

func readClient(value field) *Client {
	fields := value.getMapping("pgbench", "connections", "requests", "datagrams", "heartbeat")
	client := &Client{
		Script:       readChoice(fields["pgbench"], "", ScriptSelectOne, ScriptSelectOnly, ScriptTPCB),
		DatagramRate: float64(fields["datagrams"].readInteger(1000, 0, 100_000)),
		Heartbeat:    cmp.Or(fields["heartbeat"].readPositiveDuration(), time.Millisecond),
	}
	defaultRate, maxConnectionCount := 1000, 1000
	if client.Script != "" {
		rejectKeys(fields, "to a database", "datagrams", "heartbeat")
		defaultRate, maxConnectionCount = 50, maxDatabaseConnectionCount
	}
	client.ConnectionCount = fields["connections"].readInteger(32, 1, maxConnectionCount)
	client.RequestRate = float64(fields["requests"].readInteger(defaultRate, 1, 100_000))
	return client
}
