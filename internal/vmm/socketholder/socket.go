// Package socketholder has the processes that share QEMU's disk connections with the agent, because
// QEMU crashes at some disconnects. Each is the agent's executable under another name, and never reaches main.
package socketholder

import (
	"errors"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/launcher"
)

// firstDescriptor is the first one that a holder inherits.
const firstDescriptor = 3

func init() {
	switch os.Args[0] {
	case domainHolderName:
		runDomainHolder(os.Args[1])
		os.Exit(0)
	case removalHolderName:
		socketCount, _ := strconv.Atoi(os.Args[1]) // HoldUntilRemoval has formatted it.
		runRemovalHolder(socketCount)
		os.Exit(0)
	}
}

func newCommand(arguments ...string) launcher.Command {
	return launcher.Command{Executable: "/proc/self/exe", Arguments: arguments, Environment: []string{"GOMAXPROCS=1"}}
}

func listInheritedFiles(files ...*os.File) []*os.File {
	return append(make([]*os.File, firstDescriptor), files...)
}

// openSocket takes descriptor.
func openSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	conn, err := net.FileConn(file)
	if socket, isUnix := conn.(*net.UnixConn); isUnix {
		return socket, nil
	}
	return nil, errors.Join(errors.New("the descriptor is no Unix socket"), err)
}

func useDescriptor(socket *net.UnixConn, use func(descriptor int)) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
}

// peekMessage returns unix.EAGAIN for an idle connection, and net.ErrClosed for one that has ended.
func peekMessage(descriptor int) error {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
	_, err := unix.Poll(events, 0)
	switch {
	case errors.Is(err, unix.EINTR):
		return peekMessage(descriptor)
	case err != nil:
		return err
	case events[0].Revents == 0:
		return unix.EAGAIN
	case events[0].Revents != unix.POLLIN:
		return net.ErrClosed
	}
	return nil
}

// peekSocket is peekMessage for socket.
func peekSocket(socket *net.UnixConn) error {
	err := net.ErrClosed
	_ = useDescriptor(socket, func(descriptor int) { err = peekMessage(descriptor) }) // It fails only if socket is closed.
	return err
}

func hasUnreadMessage(socket *net.UnixConn) bool { return peekSocket(socket) == nil }

func isConnected(socket *net.UnixConn) bool { return !errors.Is(peekSocket(socket), net.ErrClosed) }

// WaitForMessage reads nothing. It fails once the connection has ended.
func WaitForMessage(socket *net.UnixConn) (err error) {
	raw, rawErr := socket.SyscallConn()
	if rawErr == nil {
		rawErr = raw.Read(func(descriptor uintptr) bool {
			err = peekMessage(int(descriptor))
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	if rawErr != nil {
		return rawErr
	}
	return err
}

// IsPeer reports whether the process with pid has made the connection.
func IsPeer(socket *net.UnixConn, pid int) (isPeer bool) {
	_ = useDescriptor(socket, func(descriptor int) { // A closed socket has no peer.
		peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
		isPeer = err == nil && pid != 0 && int(peer.Pid) == pid
	})
	return isPeer
}

// endConnection also ends it for every duplicate of socket.
func endConnection(socket *net.UnixConn) {
	_, _, _ = socket.CloseRead(), socket.CloseWrite(), socket.Close() // They fail only if it has ended.
}

// ReplaceLink points the symbolic link at target atomically.
func ReplaceLink(link, target string) error {
	temporaryPath := link + ".new"
	return errors.Join(os.RemoveAll(temporaryPath), os.Symlink(target, temporaryPath), os.Rename(temporaryPath, link))
}
