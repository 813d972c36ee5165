package apiv1

import (
	"fmt"
	"time"
)

// QEMU stops, loads and starts disks and their queues one after the other, whether or not the
// guest uses them. These costs are fitted to the pauses in docs/vms.md. They are constants,
// so that the load of a host never decides whether a VM is refused.
const (
	pausePerDisk      = 4 * time.Millisecond
	pausePerQueue     = 300 * time.Microsecond
	pausePerQueuePair = 250 * time.Nanosecond
	// maxUncheckedDevicePause is accepted with any deadline, since the estimate is coarse.
	maxUncheckedDevicePause = 100 * time.Millisecond
)

// CheckDevicePause returns an error if a migration would pause the VM for longer than maxPause
// for its disks and queues alone. Most of that time is outside the pause deadline.
func (x *VmSpec) CheckDevicePause(maxPause time.Duration) error {
	if x.GetQemu() == nil {
		return nil
	}
	var queueCount time.Duration
	for _, disk := range x.Disks {
		queueCount += time.Duration(disk.QueueCount)
	}
	estimate := time.Duration(len(x.Disks))*pausePerDisk + queueCount*(pausePerQueue+queueCount*pausePerQueuePair)
	if estimate <= max(maxPause, maxUncheckedDevicePause) {
		return nil
	}
	return fmt.Errorf("QEMU would pause the guest for about %s to stop and start its %d disks with %d queues in all; accept that pause with 'vm migrate %s --max-pause %s', or the same flag of 'vm update', a drain or a wave",
		estimate.Round(time.Millisecond), len(x.Disks), int64(queueCount), x.Name, (4 * estimate).Round(maxUncheckedDevicePause))
}
