package qemu

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
)

const (
	firstTapDescriptor = 32
	// firstNICSlot leaves the lower PCI slots to the disks.
	firstNICSlot = 0x17
	nicIDPrefix  = "nic"
)

// buildNICArguments offers only what every supported QEMU and host kernel has. That
// excludes an option ROM, whose size differs between hosts, and the UDP offloads.
func buildNICArguments(plan launchPlan) (arguments []string) {
	options := "romfile=,rx_queue_size=1024"
	if plan.version.isAtLeast(8, 2) {
		options += ",host_uso=off,guest_uso4=off,guest_uso6=off"
	}
	if plan.version.isAtLeast(10, 2) {
		options += ",host_tunnel=off,host_tunnel_csum=off,guest_tunnel=off,guest_tunnel_csum=off"
	}
	for index, nic := range plan.Spec.Nics {
		arguments = append(arguments,
			"-netdev", fmt.Sprintf("tap,id=tap%d,fd=%d", index, firstTapDescriptor+index),
			"-device", fmt.Sprintf("virtio-net-pci,id=%s%d,netdev=tap%[2]d,mac=%s,addr=%#x,%s", nicIDPrefix, index, nic.MacAddress, firstNICSlot+index, options))
	}
	if len(arguments) > 0 {
		// QEMU queues the frame of the one round until the guest runs. Further rounds would go on
		// after a stop. With zero it frees a timer of the NIC, and crashes at the NIC's next reset.
		arguments = append(arguments, "-global", "migration.announce-rounds=1")
	}
	return arguments
}

func listTapOpeners(taps []*os.File) (openers []process.Opener) {
	for _, tap := range taps {
		openers = append(openers, func() (*os.File, error) {
			duplicate, err := unix.FcntlInt(tap.Fd(), unix.F_DUPFD_CLOEXEC, 0)
			if err != nil {
				return nil, fmt.Errorf("duplicate the descriptor of tap %s: %w", tap.Name(), err)
			}
			return os.NewFile(uintptr(duplicate), tap.Name()), nil
		})
	}
	return openers
}

// AnnounceAddresses implements vmm.Announcer. QEMU's own repetitions would go on after a stop.
func (i *instance) AnnounceAddresses(ctx context.Context) error {
	return i.qmp.execute(ctx, "announce-self", object{"rounds": 1, "initial": 1, "step": 1, "max": 1}, nil)
}
