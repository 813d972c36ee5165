package qemu

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// useDescriptor avoids File.Fd, which clears O_NONBLOCK.
func useDescriptor(source syscall.Conn, use func(descriptor int) error) error {
	raw, err := source.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return cmp.Or(controlErr, err)
}

// listDescriptors returns the descriptors of process pid whose link in /proc starts with prefix.
func listDescriptors(pid int, prefix string) (descriptors []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
	for _, path := range paths {
		if target, err := os.Readlink(path); err == nil && strings.HasPrefix(target, prefix) {
			descriptor, _ := strconv.Atoi(filepath.Base(path)) // Every name is a number.
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// copyDescriptor duplicates a descriptor of process pid. It needs the permission to trace that process.
func copyDescriptor(pid, descriptor int) (int, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, descriptor, 0)
}

// canTrace is false for a process that does not exist, and if a security module such as Yama forbids it.
func canTrace(pid int) bool {
	copied, err := copyDescriptor(pid, unix.Stdin)
	return err == nil && unix.Close(copied) == nil
}

// visitSockets calls visit with a temporary copy of each socket of process pid for which getAddress returns path.
func visitSockets(pid int, getAddress func(descriptor int) (unix.Sockaddr, error), path string, visit func(*os.File) error) error {
	for _, descriptor := range listDescriptors(pid, "socket:") {
		copied, err := copyDescriptor(pid, descriptor)
		if errors.Is(err, unix.EBADF) || errors.Is(err, unix.ESRCH) {
			continue // It has just been closed.
		} else if err != nil {
			return fmt.Errorf("copy descriptor %d of process %d: %w", descriptor, pid, err)
		}
		address, _ := getAddress(copied) // A socket need not have one.
		socket := os.NewFile(uintptr(copied), path)
		if unixAddress, isUnix := address.(*unix.SockaddrUnix); isUnix && unixAddress.Name == path {
			err = visit(socket)
		}
		if err := errors.Join(err, socket.Close()); err != nil {
			return err
		}
	}
	return nil
}
