package process

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const listenBacklog = 8

// Listen creates the control socket that a new process inherits, so a connection
// succeeds exactly as long as that process exists. socketType is a unix.SOCK constant.
func Listen(directory, name string, socketType int) (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	listener := os.NewFile(uintptr(descriptor), name)
	err = UseSocketPath(directory, name, func(path string) error {
		// Linux gives the socket's file the mode of the unbound socket.
		if err := unix.Fchmod(descriptor, 0o600); err != nil {
			return err
		}
		if err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: path}); err != nil {
			return err
		}
		return unix.Listen(descriptor, listenBacklog)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s in %s: %w", name, directory, err), listener.Close())
	}
	return listener, nil
}

// UseSocketPath calls use with a path of name that fits a socket address, however
// long directory is.
func UseSocketPath(directory, name string, use func(path string) error) error {
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer parent.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), name))
}
