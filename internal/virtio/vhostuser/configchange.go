package vhostuser

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// configChangeRequest is VHOST_USER_BACKEND_CONFIG_CHANGE_MSG.
	configChangeRequest = 2
	// configChangeDelay keeps the front end's answer to the message out of the pause in which a device starts.
	configChangeDelay = 100 * time.Millisecond
)

// requestChannel is the socket on which the back end sends its own requests.
type requestChannel struct {
	mutex sync.Mutex
	fd    int
}

// setFD takes ownership of fd, which may be noFD.
func (r *requestChannel) setFD(fd int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	closeFDs(r.fd)
	r.fd = fd
}

// sendConfigChange makes the front end read the configuration space again, and interrupt the driver.
func (r *requestChannel) sendConfigChange() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.fd != noFD {
		header := byteOrder.AppendUint32(encodeWords(packUint32s(configChangeRequest, protocolVersion)), 0)
		// A full socket has such a message already, and a closed one is followed by another start.
		_ = unix.Send(r.fd, header, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	}
}

// repeatConfigChange follows each start. QEMU drops the message while the device
// is stopped, and neither a reconnect nor a migration tells the driver a new size.
func (b *Backend) repeatConfigChange() {
	if b.device.HasGrown() {
		time.AfterFunc(configChangeDelay, b.requests.sendConfigChange)
	}
}
