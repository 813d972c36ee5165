package domainxml

import (
	"fmt"
	"path/filepath"
)

// maxReconnectSeconds is below the time for which a stop of the guest waits for its disks.
const maxReconnectSeconds = 5

// CheckReconnectTimeouts returns an error if QEMU would reconnect a VM's disk late, or never, as it does for 0.
func (d *Domain) CheckReconnectTimeouts() error {
	for _, disk := range d.Devices.Disks {
		if disk.Source == nil || disk.Source.VHostUser == nil || disk.Source.VHostUser.UNIX == nil {
			continue
		}
		socket := disk.Source.VHostUser.UNIX
		if filepath.Dir(socket.Path) != SocketDirectory || socket.Reconnect == nil || socket.Reconnect.Timeout == nil {
			continue // CheckSpec requires the element, and libvirt its timeout.
		}
		if seconds := *socket.Reconnect.Timeout; seconds < 1 || seconds > maxReconnectSeconds {
			return fmt.Errorf("the socket %.200q has the reconnect timeout %d, expected 1 to %d; a restart of the agent would disconnect its disk", socket.Path, seconds, maxReconnectSeconds)
		}
	}
	return nil
}
