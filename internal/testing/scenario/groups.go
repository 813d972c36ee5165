package scenario

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm/standin"
	guestspec "drainless/internal/vmm/standin/spec"
)

// Limits on one VM. standin.ValidateSpec also checks their combinations.
const (
	maxNameBytes = 64
	maxDiskBytes = 16 << 40
	maxIOPS      = 10_000_000
)

// VM is one VM of a scenario.
type VM struct {
	Group     string
	HostIndex int
	Spec      *apiv1.VmSpec
	Seed      uint64
	// Address is set for a real guest.
	Address netip.Addr
	// RootDiskName, if not empty, must be imported from RootImageName before the VM is created.
	RootDiskName string
}

// BuildVMs returns every VM, named "vm-0" onward in file order, with a seed
// derived from the scenario's. Groups that have the same host list continue one
// round robin, so that their sum is balanced.
func (scenario *Scenario) BuildVMs() []VM {
	var vms []VM
	random := rand.New(rand.NewPCG(scenario.Seed, 0))
	placedCountByHosts := map[string]int{}
	for _, group := range scenario.Groups {
		hostsKey := fmt.Sprint(group.Hosts)
		for range group.Count {
			hostIndex := group.Hosts[placedCountByHosts[hostsKey]%len(group.Hosts)]
			placedCountByHosts[hostsKey]++
			vm := VM{Group: group.Name, HostIndex: hostIndex, Seed: random.Uint64()}
			vm.Spec = group.buildSpec(fmt.Sprintf("vm-%d", len(vms)), vm.Seed)
			if group.Client != nil {
				group.convertToRealGuest(&vm, len(vms))
			}
			vms = append(vms, vm)
		}
	}
	return vms
}

func (group *Group) buildSpec(name string, seed uint64) *apiv1.VmSpec {
	workload := &apiv1.StandinSpec{
		Seed:                seed,
		DirtyBytesPerSecond: group.DirtyBytesPerSecond,
		Iops:                group.IOPS,
		FlushRatio:          group.FlushRatio,
		ReadRatio:           group.ReadRatio,
		AccessPattern:       group.AccessPattern,
		ZipfSkew:            group.ZipfSkew,
		Prefill:             group.Prefill,
		WaitForStart:        true,
	}
	// A closed loop has no arrival rate for a burst to multiply.
	if burst := group.Burst; burst != nil && group.IOPS > 0 {
		workload.Burst = &apiv1.Burst{EveryNs: int64(burst.Every), LengthNs: int64(burst.Length), Factor: burst.Factor}
	}
	for _, size := range group.BlockSizes {
		workload.BlockSizes = append(workload.BlockSizes, &apiv1.BlockSizeWeight{SizeBytes: size.SizeBytes, Weight: size.Weight})
	}
	spec := &apiv1.VmSpec{Name: name, MemoryBytes: group.MemoryBytes, VcpuCount: 1, Vmm: &apiv1.VmSpec_Standin{Standin: workload}}
	for range group.DiskCount {
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{
			SizeBytes: group.DiskBytes, QueueCount: uint32(group.QueueCount), QueueDepth: uint32(group.QueueDepth),
		})
	}
	return spec
}

func readGroups(value field, cluster Cluster) []Group {
	var groups []Group
	vmCount := 0
	lineByName := map[string]int{}
	for index, item := range value.getItems() {
		fields := item.getMapping("name", "count", "hosts", "memory", "dirty_rate", "disks", "disk_size", "prefill",
			"queues", "queue_depth", "iops", "burst", "flush_ratio", "read_ratio", "block_sizes", "access", "vmm", "accelerator", "idle", "client")
		group := readGroup(fields, fmt.Sprintf("group-%d", index), cluster)
		if firstLine, isDuplicate := lineByName[group.Name]; isDuplicate {
			fields["name"].recordError("%q is also the name of the group on line %d", group.Name, firstLine)
		}
		lineByName[group.Name] = item.line
		if vmCount += group.Count; vmCount > maxVMCount {
			fields["count"].recordError("the groups have more than %d VMs in total", maxVMCount)
		}
		if value.hasError() {
			return nil
		}
		if readChoice(fields["vmm"], "standin", "standin", "qemu") == "qemu" {
			if vmCount > maxRealGuestIndex {
				fields["count"].recordError("only the first %d VMs can have `vmm: qemu`", maxRealGuestIndex)
			}
			readRealGroup(item, fields, &group)
		} else {
			rejectKeys(fields, "without `vmm: qemu`", "accelerator", "idle", "client")
			if err := standin.ValidateSpec(group.buildSpec(group.Name, 0)); err != nil {
				recordSpecError(item, fields, err)
			}
		}
		groups = append(groups, group)
	}
	if len(groups) == 0 {
		value.recordError("expected at least one group of VMs")
	}
	return groups
}

// recordSpecError records an error of standin.ValidateSpec at the key that it names.
func recordSpecError(item field, fields map[string]field, err error) {
	if specError, isTyped := errors.AsType[*standin.SpecError](err); isTyped {
		if value, isKey := fields[specError.Field]; isKey {
			value.recordError("%s", specError.Reason)
		}
	}
	item.recordError("%v", err)
}

func readGroup(fields map[string]field, defaultName string, cluster Cluster) Group {
	group := Group{
		Name:                readName(fields["name"], defaultName),
		Count:               fields["count"].readInteger(1, 1, maxVMCount),
		Hosts:               readHostIndexes(fields["hosts"], cluster),
		MemoryBytes:         fields["memory"].readAlignedSize(64<<20, guestspec.MaxMemoryBytes),
		DirtyBytesPerSecond: fields["dirty_rate"].readByteRate(guestspec.MaxMemoryBytes),
		DiskCount:           fields["disks"].readInteger(1, 1, guestspec.MaxDiskCount),
		DiskBytes:           fields["disk_size"].readAlignedSize(64<<20, maxDiskBytes),
		Prefill:             fields["prefill"].readBoolean(),
		QueueCount:          fields["queues"].readInteger(8, 1, guestspec.MaxQueueCount),
		QueueDepth:          fields["queue_depth"].readInteger(128, 1, guestspec.MaxQueueDepth),
		IOPS:                fields["iops"].readNumber(0, maxIOPS),
		Burst:               readBurst(fields["burst"]),
		FlushRatio:          fields["flush_ratio"].readNumber(0, 1),
		ReadRatio:           fields["read_ratio"].readNumber(0.5, 1),
	}
	group.BlockSizes = readBlockSizes(fields["block_sizes"], group.DiskBytes)
	group.AccessPattern, group.ZipfSkew = readAccess(fields["access"])
	if group.Hosts == nil {
		for index := range cluster.HostCount {
			group.Hosts = append(group.Hosts, index)
		}
	}
	return group
}

func readName(value field, defaultName string) string {
	return readScalar(value, defaultName, fmt.Sprintf("text of 1 to %d bytes with no control character", maxNameBytes), func(text string) (string, bool) {
		return text, text != "" && len(text) <= maxNameBytes && !strings.ContainsFunc(text, unicode.IsControl)
	})
}

func readBurst(value field) *Burst {
	if !value.isPresent() {
		return nil
	}
	fields := value.getMapping("every", "length", "factor")
	burst := &Burst{
		Every:  fields["every"].require().readPositiveDuration(),
		Length: fields["length"].require().readPositiveDuration(),
		Factor: fields["factor"].require().readPositiveNumber(1),
	}
	if burst.Length > burst.Every {
		fields["length"].recordError("%s exceeds every, which is %s", burst.Length, burst.Every)
	}
	return burst
}

// readBlockSizes omits the sizes whose weight is zero.
func readBlockSizes(value field, diskBytes uint64) []BlockSize {
	if !value.isPresent() {
		return []BlockSize{{SizeBytes: vdisk.BlockBytes, Weight: 1}}
	}
	var sizes []BlockSize
	for _, entry := range value.getEntries() {
		key := entry.value
		key.node = &yaml.Node{Kind: yaml.ScalarNode, Value: entry.key}
		size := BlockSize{uint32(key.readAlignedSize(vdisk.BlockBytes, guestspec.MaxRequestBytes)), entry.value.readNumber(0, 1_000_000)}
		switch {
		case uint64(size.SizeBytes) > diskBytes:
			key.recordError("%d bytes exceed disk_size, which is %d bytes", size.SizeBytes, diskBytes)
		case slices.ContainsFunc(sizes, func(other BlockSize) bool { return other.SizeBytes == size.SizeBytes }):
			key.recordError("the size of %d bytes is listed twice", size.SizeBytes)
		case size.Weight > 0:
			sizes = append(sizes, size)
		}
	}
	if len(sizes) == 0 {
		value.recordError("expected at least one size with a weight above 0")
	}
	return sizes
}

func readAccess(value field) (apiv1.AccessPattern, float64) {
	fields := value.getMapping("pattern", "skew")
	skew := fields["skew"].readPositiveNumber(1)
	if fields["skew"].isPresent() {
		fields["pattern"].require()
	}
	switch readChoice(fields["pattern"], "uniform", "uniform", "zipf", "sequential") {
	case "zipf":
		return apiv1.AccessPattern_ACCESS_PATTERN_ZIPF, skew
	case "sequential":
		return apiv1.AccessPattern_ACCESS_PATTERN_SEQUENTIAL, 0
	default:
		return apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM, 0
	}
}
