package launcher

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
)

const (
	helperName      = "drainless-launcher"
	maxRequestBytes = 128 << 10
	maxFileCount    = 64
	// closedDescriptor is the entry of syscall.ProcAttr.Files for no file.
	closedDescriptor = ^uintptr(0)
)

// The helper never reaches main, so any executable that imports this package can be one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == helperName {
		_ = realtime.SetProcessRaised(false) // The parent may have been raised, and lowering needs no permission.
		serveRequests(unix.Stdin)
		os.Exit(0)
	}
}

// serveRequests returns when the parent has closed socket.
func serveRequests(socket int) {
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, unix.SIGCHLD)
	go func() {
		for range exits {
			for pid := 1; pid > 0; {
				pid, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
			}
		}
	}()
	message, rights := make([]byte, maxRequestBytes), make([]byte, unix.CmsgSpace(4*maxFileCount))
	for {
		messageBytes, rightsBytes, _, _, err := unix.Recvmsg(socket, message, rights, unix.MSG_CMSG_CLOEXEC)
		if err != nil || messageBytes == 0 {
			return
		}
		var errno unix.Errno
		if err := startChild(message[:messageBytes], rights[:rightsBytes]); err != nil && !errors.As(err, &errno) {
			errno = unix.E2BIG // Only a truncated message fails to decode.
		}
		_, _ = unix.Write(socket, binary.NativeEndian.AppendUint32(nil, uint32(errno))) // The next receive fails too.
	}
}

func startChild(message, rights []byte) error {
	var attached []int
	if controls, _ := unix.ParseSocketControlMessage(rights); len(controls) > 0 {
		attached, _ = unix.ParseUnixRights(&controls[0]) // The count is checked below.
	}
	for _, descriptor := range attached {
		defer unix.Close(descriptor)
	}
	var r request
	if err := gob.NewDecoder(bytes.NewReader(message)).Decode(&r); err != nil {
		return err
	}
	if len(attached) != len(r.Descriptors) {
		return unix.EMFILE
	}
	var files []uintptr
	for index, number := range r.Descriptors {
		files = append(files, slices.Repeat([]uintptr{closedDescriptor}, number-len(files))...)
		files = append(files, uintptr(attached[index]))
	}
	_, err := syscall.ForkExec(r.Arguments[0], r.Arguments, &syscall.ProcAttr{
		Dir:   r.Directory,
		Env:   r.Environment,
		Files: files,
		Sys:   &syscall.SysProcAttr{Setsid: true},
	})
	return err
}
