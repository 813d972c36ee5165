// Package rawsocket makes raw system calls on sockets and other descriptors
// that do not block.
//
// After a process has been idle, its first ordinary system call wakes the Go
// runtime's monitor thread, which then polls with 20 µs sleeps. For the few
// short messages of a pause, that costs more than the messages themselves; see
// journal/decisions/guest-pause-path.md. A call on a non-blocking socket needs no monitor.
package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Received describes the result of Receive.
type Received struct {
	DataBytes      int
	AncillaryBytes int
	// Flags are those of recvmsg(2), such as unix.MSG_CTRUNC.
	Flags int
}

// Receive is net.UnixConn.ReadMsgUnix for a connected socket: it waits in the
// runtime's poller, obeys the read deadline, and returns io.EOF at the end.
// Received descriptors are close-on-exec.
func Receive(socket *net.UnixConn, data, ancillary []byte) (Received, error) {
	c := newCall(unix.SYS_RECVMSG, unix.MSG_CMSG_CLOEXEC, data, ancillary)
	if err := c.run(socket, "recvmsg", syscall.RawConn.Read); err != nil {
		return Received{}, err
	}
	if c.resultBytes == 0 {
		return Received{}, io.EOF
	}
	return Received{DataBytes: c.resultBytes, AncillaryBytes: int(c.header.Controllen), Flags: int(c.header.Flags)}, nil
}

// Send is net.UnixConn.WriteMsgUnix for a connected socket. It waits for space,
// and on a stream socket it may send only a prefix of data.
func Send(socket *net.UnixConn, data, ancillary []byte) (sentBytes int, err error) {
	c := newCall(unix.SYS_SENDMSG, unix.MSG_NOSIGNAL, data, ancillary)
	if err := c.run(socket, "sendmsg", syscall.RawConn.Write); err != nil {
		return 0, err
	}
	return c.resultBytes, nil
}

// TrySend sends one packet, or fails with unix.EAGAIN if the socket is full.
func TrySend(socket *net.UnixConn, data []byte) error {
	c := newCall(unix.SYS_SENDMSG, unix.MSG_NOSIGNAL, data, nil)
	c.mustNotWait = true
	return c.run(socket, "sendmsg", syscall.RawConn.Write)
}

// call is one sendmsg or recvmsg.
type call struct {
	number, flags uintptr
	mustNotWait   bool
	vector        unix.Iovec
	header        unix.Msghdr
	resultBytes   int
	errno         unix.Errno
}

func newCall(number, flags uintptr, data, ancillary []byte) *call {
	c := &call{number: number, flags: flags}
	c.vector.Base, c.header.Iov, c.header.Control = unsafe.SliceData(data), &c.vector, unsafe.SliceData(ancillary)
	c.vector.SetLen(len(data))
	c.header.SetIovlen(1)
	c.header.SetControllen(len(ancillary))
	return c
}

func (c *call) run(socket *net.UnixConn, name string, poll func(syscall.RawConn, func(uintptr) bool) error) error {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = poll(raw, c.attempt)
	}
	if err == nil && c.errno != 0 {
		err = os.NewSyscallError(name, c.errno)
	}
	return err
}

// attempt reports whether the call has a result. It does not block, so no
// signal interrupts it.
func (c *call) attempt(descriptor uintptr) bool {
	result, _, errno := unix.RawSyscall(c.number, descriptor, uintptr(unsafe.Pointer(&c.header)), c.flags)
	c.resultBytes, c.errno = int(result), errno
	return errno != unix.EAGAIN || c.mustNotWait
}
