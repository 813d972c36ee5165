package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is read(2) on a non-blocking descriptor.
func Read(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, data)
}

// Write is write(2) on a non-blocking descriptor.
func Write(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

func transferBytes(number uintptr, descriptor int, data []byte) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		switch errno {
		case 0:
			return int(count), nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}

// PollEvents is epoll_wait(2) with a zero timeout. events must not be empty.
func PollEvents(descriptor int, events []unix.EpollEvent) (int, error) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// SignalEventfd adds one to a non-blocking eventfd. That fails only if the
// counter is full, and then the descriptor is readable already.
func SignalEventfd(descriptor int) {
	increment := uint64(1)
	_, _ = Write(descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)))
}
