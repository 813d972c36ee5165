// Package launcher starts processes from a helper process.
//
// A Go thread that forks keeps its processor, and cannot be preempted, until the
// child has called exec. A garbage collection in that time stops all of an agent's
// disks. The helper is this executable under another name, and exits with its parent.
// See journal/priority-inversion.md.
package launcher

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// Command describes a process.
type Command struct {
	// Arguments begins with the path of the executable.
	Arguments   []string
	Environment []string
	Directory   string
}

// request is followed by a reply of four bytes, an errno. Both sides are one
// executable, so the messages have no version.
type request struct {
	Command
	// Descriptors are the child's numbers for the attached files, in ascending order.
	Descriptors []int
}

var helper struct {
	mutex sync.Mutex
	// socket is nil until the first Start, and after the helper has failed.
	socket  *net.UnixConn
	process *os.Process
}

// Start runs command in its own session, and returns once it has called exec.
// files[n] becomes its descriptor n, in blocking mode, unless it is nil. The process
// is not a child of the caller.
func Start(command Command, files []*os.File) error {
	defer runtime.KeepAlive(files)
	r := request{Command: command}
	var attached []int
	for number, file := range files {
		if file != nil {
			r.Descriptors, attached = append(r.Descriptors, number), append(attached, int(file.Fd()))
		}
	}
	var message bytes.Buffer
	err := gob.NewEncoder(&message).Encode(r)
	if err == nil {
		err = callHelper(message.Bytes(), unix.UnixRights(attached...))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", command.Arguments[0], err)
	}
	return nil
}

func callHelper(message, rights []byte) error {
	helper.mutex.Lock()
	defer helper.mutex.Unlock()
	err := sendRequest(message, rights)
	if errors.Is(err, unix.EPIPE) { // The helper was killed, and has not seen the request.
		stopHelper()
		err = sendRequest(message, rights)
	}
	if err != nil {
		return err
	}
	var reply [4]byte
	if _, err := io.ReadFull(helper.socket, reply[:]); err != nil {
		stopHelper()
		return fmt.Errorf("%s has exited: %w", helperName, err)
	}
	if errno := binary.NativeEndian.Uint32(reply[:]); errno != 0 {
		return unix.Errno(errno)
	}
	return nil
}

func sendRequest(message, rights []byte) error {
	if helper.socket == nil {
		if err := startHelper(); err != nil {
			return fmt.Errorf("start %s: %w", helperName, err)
		}
	}
	_, _, err := helper.socket.WriteMsgUnix(message, rights, nil)
	return err
}

func startHelper() error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	local, remote := os.NewFile(uintptr(pair[0]), helperName), os.NewFile(uintptr(pair[1]), helperName)
	defer local.Close()
	defer remote.Close()
	socket, err := net.FileConn(local)
	if err != nil {
		return err
	}
	helper.process, err = os.StartProcess("/proc/self/exe", []string{helperName}, &os.ProcAttr{
		Env:   []string{"GOMAXPROCS=1"},
		Files: []*os.File{remote, os.Stderr, os.Stderr},
	})
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	helper.socket = socket.(*net.UnixConn)
	return nil
}

func stopHelper() {
	_ = helper.socket.Close()
	_, _ = helper.process.Wait() // It only reaps.
	helper.socket = nil
}
