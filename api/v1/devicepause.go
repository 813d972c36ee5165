package apiv1

import (
	"fmt"
	"time"
)

// QEMU stops, saves, loads and starts vCPUs, disks and queues one after the other, whether or not
// the guest uses them. These costs are fitted to the pauses in journal/details/qemu.md. They are constants,
// so that the load of a host never decides whether a VM is refused.
const (
	basePause         = 6 * time.Millisecond
	pausePerVCPU      = 330 * time.Microsecond
	pausePerVCPUPair  = 800 * time.Nanosecond
	pausePerDisk      = 1300 * time.Microsecond
	pausePerQueue     = 200 * time.Microsecond
	pausePerQueuePair = 200 * time.Nanosecond
	// maxUncheckedDevicePause is accepted with any deadline, since the estimate is coarse.
	maxUncheckedDevicePause = 100 * time.Millisecond
	// remedyFactor leaves room for a busy host.
	remedyFactor = 4
)

func (x *VmSpec) countQueues() (count int64) {
	for _, disk := range x.Disks {
		count += int64(disk.QueueCount)
	}
	return count
}

// estimateDevicePause returns the pause of an idle QEMU guest on idle hosts, and 0 for another VMM.
func (x *VmSpec) estimateDevicePause() time.Duration {
	if x.GetQemu() == nil {
		return 0
	}
	vcpuCount, queueCount := time.Duration(x.VcpuCount), time.Duration(x.countQueues())
	return basePause + vcpuCount*(pausePerVCPU+vcpuCount*pausePerVCPUPair) +
		time.Duration(len(x.Disks))*pausePerDisk + queueCount*(pausePerQueue+queueCount*pausePerQueuePair)
}

// CheckDevicePause returns an error if a migration would pause the VM for longer than maxPause
// for its vCPUs, disks and queues alone. Much of that time is outside the pause deadline.
func (x *VmSpec) CheckDevicePause(maxPause time.Duration) error {
	if x.estimateDevicePause() <= max(maxPause, maxUncheckedDevicePause) {
		return nil
	}
	return x.newDevicePauseError()
}

// ExplainMissedDeadline returns an error if the VM's vCPUs, disks and queues take
// so much of maxPause that they are the likely cause of a rollback at that deadline.
func (x *VmSpec) ExplainMissedDeadline(maxPause time.Duration) error {
	if x.estimateDevicePause() <= max(maxPause, maxUncheckedDevicePause)/2 {
		return nil
	}
	return x.newDevicePauseError()
}

func (x *VmSpec) newDevicePauseError() error {
	estimate := x.estimateDevicePause()
	return fmt.Errorf("QEMU would pause the guest for about %s to stop and start its %d vCPUs and %d disks with %d queues in all; accept that pause with 'vm migrate %s --max-pause %s', or the same flag of 'vm update', a drain or a wave",
		estimate.Round(time.Millisecond), x.VcpuCount, len(x.Disks), x.countQueues(), x.Name, (remedyFactor * estimate).Round(maxUncheckedDevicePause))
}
