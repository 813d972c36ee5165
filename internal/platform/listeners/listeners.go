// Package listeners opens the TCP listeners of a process, and passes them to a process that
// replaces it, so that no connection is refused meanwhile. Its state is global, as ports are.
package listeners

import (
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

var registry struct {
	// open maps each *listener to nothing.
	open  sync.Map
	mutex sync.Mutex
	// inherited has the sockets that Listen has not taken, by address.
	inherited map[string]*os.File
	// activated is nil without Inherit.
	activated chan struct{}
}

type listener struct {
	*net.TCPListener
	address           string
	activated, closed chan struct{}
	closeOnce         sync.Once
}

// Listen is net.Listen for TCP, except that it takes an inherited socket of the same address.
func Listen(address string) (net.Listener, error) {
	registry.mutex.Lock()
	file, activated := registry.inherited[address], registry.activated
	delete(registry.inherited, address)
	registry.mutex.Unlock()
	var socket net.Listener
	var err error
	if file == nil {
		socket, err = net.Listen("tcp", address)
	} else {
		defer file.Close()
		socket, err = net.FileListener(file)
	}
	if err != nil {
		return nil, err
	}
	l := &listener{TCPListener: socket.(*net.TCPListener), address: address, activated: activated, closed: make(chan struct{})}
	registry.open.Store(l, nil)
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if l.activated != nil {
		select {
		case <-l.activated:
		case <-l.closed:
		}
	}
	return l.TCPListener.Accept()
}

func (l *listener) Close() error {
	registry.open.Delete(l)
	defer l.closeOnce.Do(func() { close(l.closed) })
	return l.TCPListener.Close()
}

// Export returns the address of each open listener, as Listen got it, and a duplicate
// of its descriptor. The caller closes those, also after an error.
func Export() (addresses []string, fds []int, err error) {
	for key := range registry.open.Range {
		l := key.(*listener)
		raw, err := l.SyscallConn()
		if err != nil {
			return addresses, fds, err
		}
		var duplicate int
		controlErr := raw.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
		if err = errors.Join(controlErr, err); err != nil {
			return addresses, fds, err
		}
		addresses, fds = append(addresses, l.address), append(fds, duplicate)
	}
	return addresses, fds, nil
}

// Inherit takes the result of another process's Export. Later listeners accept
// nothing until activate is called, which also closes the sockets that none has taken.
func Inherit(addresses []string, fds []int) (activate func()) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	registry.inherited, registry.activated = map[string]*os.File{}, make(chan struct{})
	for index, address := range addresses {
		registry.inherited[address] = os.NewFile(uintptr(fds[index]), address)
	}
	return func() {
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		for _, file := range registry.inherited {
			_ = file.Close() // Nothing was written to it.
		}
		close(registry.activated)
		registry.inherited, registry.activated = nil, nil
	}
}
