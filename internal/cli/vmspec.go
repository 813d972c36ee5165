package cli

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/settings"
	"drainless/internal/vmm/drivers"
	"drainless/internal/vmm/standin/spec"
)

const defaultDiskBytes = 256 << 20

// vmSpecFlags are the flags of vm create that define the VM.
type vmSpecFlags struct {
	flags         *pflag.FlagSet
	vm            apiv1.VmSpec
	workload      apiv1.StandinSpec
	burst         apiv1.Burst
	newDisk       apiv1.DiskSpec
	newDiskCount  uint8
	existingDisks []string
	blockSizes    []string
	access        string
	qemu          *qemuFlags
	// workloadFlags apply only to a stand-in VM.
	workloadFlags *pflag.FlagSet
}

func bindVMSpecFlags(flags *pflag.FlagSet) *vmSpecFlags {
	f := &vmSpecFlags{flags: flags}
	flags.Var(newAlignedSizeValue(&f.vm.MemoryBytes, 64<<20), "memory", "guest memory; the default is 512MiB with --vmm qemu")
	flags.Uint32Var(&f.vm.VcpuCount, "vcpus", 1, "vCPUs of the VM")
	flags.StringVar(&f.vm.Group, "group", "", "VMs of one group never share a host, and a drain moves them one at a time")
	flags.StringVar(&f.vm.Pool, "pool", "", "run only on hosts with the label pool=VALUE (default: the pool of --host, else hosts without that label)")
	flags.Uint8Var(&f.newDiskCount, "disks", 1, "number of new disks; the default is 0 with --attach")
	flags.Var(newAlignedSizeValue(&f.newDisk.SizeBytes, defaultDiskBytes), "disk-size", "size of each new disk")
	flags.StringArrayVar(&f.existingDisks, "attach", nil, "existing disk to attach, which needs --vmm; repeatable")
	flags.Uint32Var(&f.newDisk.QueueCount, "queues", 8, "queues per disk")
	flags.Uint32Var(&f.newDisk.QueueDepth, "queue-depth", 128, "requests per queue")
	flags.Var((*nicsValue)(&f.vm.Nics), "nic", "NIC on a network that hosts declare with --network, which needs --vmm qemu; repeatable")
	f.qemu = bindQEMUFlags(flags)
	f.workloadFlags = pflag.NewFlagSet("workload", pflag.ContinueOnError)
	f.bindWorkloadFlags(f.workloadFlags)
	flags.AddFlagSet(f.workloadFlags)
	return f
}

func (f *vmSpecFlags) bindWorkloadFlags(flags *pflag.FlagSet) {
	f.workload.DirtyBytesPerSecond = 1 << 20
	flags.Var((*settings.ByteCount)(&f.workload.DirtyBytesPerSecond), "dirty-rate", "memory that the guest modifies per second")
	flags.Float64Var(&f.workload.Iops, "iops", 200, "requests per second; 0 keeps every queue full")
	flags.Float64Var(&f.workload.FlushRatio, "flush-ratio", 0.01, "share of flushes among all requests")
	flags.Float64Var(&f.workload.ReadRatio, "read-ratio", 0.6, "share of reads among the other requests")
	flags.StringSliceVar(&f.blockSizes, "block-sizes", []string{"4KiB=0.7", "16KiB=0.3"}, "request sizes, as SIZE or SIZE=WEIGHT")
	flags.StringVar(&f.access, "access", "zipf", "access pattern: uniform, zipf or sequential")
	flags.Float64Var(&f.workload.ZipfSkew, "zipf-skew", 1.1, "skew of --access zipf")
	flags.Var((*DurationValue)(&f.burst.EveryNs), "burst-every", "period of request bursts (default: no bursts)")
	flags.Var((*DurationValue)(&f.burst.LengthNs), "burst-length", "length of each burst")
	flags.Float64Var(&f.burst.Factor, "burst-factor", 10, "multiplier of --iops during a burst")
	flags.BoolVar(&f.workload.Prefill, "prefill", false, "write every block before the workload starts")
	flags.Uint64Var(&f.workload.Seed, "seed", 0, "seed of the workload (default: random)")
}

// buildSpec returns the VM that the flags define. Its errors are usage errors.
func (f *vmSpecFlags) buildSpec(name string) (*apiv1.VmSpec, error) {
	patterns, err := parseEnums[apiv1.AccessPattern]("access", f.access)
	if err != nil {
		return nil, err
	}
	f.workload.AccessPattern = patterns[0]
	if f.workload.BlockSizes, err = parseBlockSizes(f.blockSizes); err != nil {
		return nil, err
	}
	if f.burst.EveryNs != 0 || f.burst.LengthNs != 0 {
		f.workload.Burst = &f.burst
	}
	if !f.flags.Changed("seed") {
		f.workload.Seed = uint64(rand.Uint32())
	}
	if len(f.existingDisks) > 0 && !f.flags.Changed("disks") {
		f.newDiskCount = 0
	}
	vm := &f.vm
	vm.Name, vm.Vmm = name, &apiv1.VmSpec_Standin{Standin: &f.workload}
	if err := f.applyVMM(); err != nil {
		return nil, err
	}
	for range len(f.existingDisks) + int(f.newDiskCount) {
		vm.Disks = append(vm.Disks, proto.CloneOf(&f.newDisk))
	}
	if err := f.qemu.cloudInit.addSeedDisk(vm); err != nil {
		return nil, err
	}
	// Existing disks are validated with --disk-size, since only the controller knows their size.
	if err := drivers.ValidateSpec(vm); err != nil {
		if fieldError, ok := errors.AsType[*spec.FieldError](err); ok {
			return nil, FormatUsageError("--%s: %s", strings.ReplaceAll(fieldError.Field, "_", "-"), fieldError.Reason)
		}
		return nil, NewUsageError(err)
	}
	for index, diskName := range f.existingDisks {
		vm.Disks[index].Name, vm.Disks[index].SizeBytes = diskName, 0
	}
	return vm, nil
}

func parseBlockSizes(entries []string) ([]*apiv1.BlockSizeWeight, error) {
	var sizes []*apiv1.BlockSizeWeight
	for _, entry := range entries {
		sizeText, weightText, hasWeight := strings.Cut(entry, "=")
		if !hasWeight {
			weightText = "1"
		}
		var sizeBytes settings.ByteCount
		weight, err := strconv.ParseFloat(weightText, 64)
		if err != nil || sizeBytes.Set(sizeText) != nil || sizeBytes > spec.MaxRequestBytes {
			return nil, FormatUsageError("--block-sizes has %q, expected a size of at most 1MiB and an optional weight, such as 4KiB=0.7", entry)
		}
		sizes = append(sizes, &apiv1.BlockSizeWeight{SizeBytes: uint32(sizeBytes), Weight: weight})
	}
	return sizes, nil
}
