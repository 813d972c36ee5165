package vhostuser

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A pause of the VM and a driver's reset stop the rings with the same messages. But only at a reset does QEMU
// close its in-flight region, and so release a lock that the back end has taken on QEMU's open file description.

// watchRegion takes the descriptor of a SET_INFLIGHT_FD, which the caller closes.
func (c *connection) watchRegion(descriptor int) error {
	if err := c.writer.flush(); err != nil { // A pending reply may have c.inflightRegion.
		return err
	}
	closeFDs(c.inflightRegion) // It has the same description.
	c.inflightRegion = noFD
	var probe *os.File
	if unix.Flock(descriptor, unix.LOCK_SH|unix.LOCK_NB) == nil {
		probe, _ = os.OpenFile(fmt.Sprint("/proc/self/fd/", descriptor), os.O_RDONLY|unix.O_NONBLOCK, 0) // The device then counts as reset.
	}
	c.setRegionProbe(probe)
	return nil
}

// setRegionProbe takes another description of the in-flight region, or nil.
func (c *connection) setRegionProbe(probe *os.File) {
	if c.regionProbe != nil {
		c.regionProbe.Close()
	}
	if c.regionProbe = probe; probe != nil {
		c.device.SetResetProbe(func() bool { return !isLocked(probe) })
	}
}

// isLocked is false for a closed file.
func isLocked(file *os.File) (isLocked bool) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only if file is closed.
			isLocked = errors.Is(unix.Flock(int(descriptor), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		})
	}
	return isLocked
}
