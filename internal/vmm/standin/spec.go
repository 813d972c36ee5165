package standin

import (
	"cmp"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// SpecError is the type of ValidateSpec's errors.
type SpecError = spec.FieldError

// ValidateSpec returns a *SpecError if a stand-in guest cannot run vmSpec. It
// ignores ids and names.
func ValidateSpec(vmSpec *apiv1.VmSpec) error {
	if vmSpec.GetStandin() == nil {
		return &SpecError{Field: "vmm", Reason: "the VM has no stand-in workload"}
	}
	machine := convertSpec(vmSpec)
	return machine.Validate()
}

var accessPatterns = map[apiv1.AccessPattern]spec.Access{
	apiv1.AccessPattern_ACCESS_PATTERN_UNSPECIFIED: spec.AccessUniform,
	apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM:     spec.AccessUniform,
	apiv1.AccessPattern_ACCESS_PATTERN_ZIPF:        spec.AccessZipf,
	apiv1.AccessPattern_ACCESS_PATTERN_SEQUENTIAL:  spec.AccessSequential,
}

// convertSpec fills in the defaults: uniform access and 4 KiB requests.
func convertSpec(vmSpec *apiv1.VmSpec) spec.Machine {
	standin := vmSpec.GetStandin()
	machine := spec.Machine{
		MemoryBytes: vmSpec.GetMemoryBytes(),
		Workload: spec.Workload{
			Seed:                standin.GetSeed(),
			DirtyBytesPerSecond: standin.GetDirtyBytesPerSecond(),
			IOPS:                standin.GetIops(),
			Burst: spec.Burst{
				Every:  time.Duration(standin.GetBurst().GetEveryNs()),
				Length: time.Duration(standin.GetBurst().GetLengthNs()),
				Factor: standin.GetBurst().GetFactor(),
			},
			FlushRatio:   standin.GetFlushRatio(),
			ReadRatio:    standin.GetReadRatio(),
			Access:       accessPatterns[standin.GetAccessPattern()],
			Prefill:      standin.GetPrefill(),
			WaitForStart: standin.GetWaitForStart(),
		},
	}
	if machine.Workload.Access == spec.AccessZipf {
		machine.Workload.ZipfSkew = standin.GetZipfSkew()
	}
	for _, size := range standin.GetBlockSizes() {
		machine.Workload.BlockSizes = append(machine.Workload.BlockSizes, spec.BlockSize{SizeBytes: size.GetSizeBytes(), Weight: size.GetWeight()})
	}
	if len(machine.Workload.BlockSizes) == 0 {
		machine.Workload.BlockSizes = []spec.BlockSize{{SizeBytes: spec.BlockBytes, Weight: 1}}
	}
	for _, disk := range vmSpec.GetDisks() {
		machine.Disks = append(machine.Disks, spec.Disk{
			ID: disk.GetId(), SizeBytes: cmp.Or(disk.GetInitialSizeBytes(), disk.GetSizeBytes()), QueueCount: disk.GetQueueCount(), QueueDepth: disk.GetQueueDepth(),
		})
	}
	return machine
}

var guestPhases = [...]apiv1.GuestPhase{
	control.PhaseUnloaded:        apiv1.GuestPhase_GUEST_PHASE_UNSPECIFIED,
	control.PhasePrefilling:      apiv1.GuestPhase_GUEST_PHASE_PREFILLING,
	control.PhaseWaiting:         apiv1.GuestPhase_GUEST_PHASE_WAITING,
	control.PhaseRunning:         apiv1.GuestPhase_GUEST_PHASE_RUNNING,
	control.PhaseDraining:        apiv1.GuestPhase_GUEST_PHASE_FINISHING,
	control.PhaseReadingBack:     apiv1.GuestPhase_GUEST_PHASE_FINISHING,
	control.PhaseVerifyingMemory: apiv1.GuestPhase_GUEST_PHASE_FINISHING,
	control.PhaseFinished:        apiv1.GuestPhase_GUEST_PHASE_FINISHED,
}

func convertStatus(status control.Status) *apiv1.GuestStatus {
	return &apiv1.GuestStatus{
		Phase:          guestPhases[status.Phase],
		StepCount:      status.StepCount,
		SubmittedCount: status.SubmittedCount,
		CompletedCount: status.CompletedCount,
		ErrorCount:     status.ErrorCount,
	}
}
