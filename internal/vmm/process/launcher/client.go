// Package launcher starts processes from a helper process.
//
// A Go thread that forks keeps its processor, and cannot be preempted, until the
// child has called exec. A garbage collection in that time stops all of an agent's
// disks. The helper is this executable under another name. It exits with its parent, or after
// SetPresence with the last of its parent and its children.
// See journal/decisions/priority-inversion.md.
package launcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Command describes a process.
type Command struct {
	// Executable is a path, and defaults to the first of Arguments.
	Executable  string
	Arguments   []string
	Environment []string
	Directory   string
	// HasNamespaces starts it as process 1 of new user and pid namespaces, in which it
	// is not root but has CAP_SYS_ADMIN.
	HasNamespaces bool
}

// startError is the helper's reply for a process that has not started.
type startError struct{ unix.Errno }

func (e startError) Unwrap() error { return e.Errno }

// IsNamespaceError reports whether err is one with which the kernel refuses Command.HasNamespaces.
func IsNamespaceError(err error) bool {
	reply, isReply := errors.AsType[startError](err)
	return isReply && slices.Contains([]unix.Errno{unix.EPERM, unix.EACCES, unix.ENOSPC, unix.EINVAL}, reply.Errno)
}

// request is followed by a reply of four bytes, an errno. Both sides are one
// executable, so the messages have no version.
type request struct {
	Command
	// Descriptors are the child's numbers for the attached files, in ascending order.
	Descriptors []int
}

// replyTimeout is the silence after which the helper is replaced.
const replyTimeout = 5 * time.Second

// cancellationDelay is how long a canceled start still waits for the reply. It keeps a working
// helper alive, since its replacement cannot answer package presence for the earlier processes.
const cancellationDelay = time.Second

// ErrNoReply means that the process may have started.
var ErrNoReply = errors.New("no reply from " + helperName)

// helperSlot is the lock of helper.
var helperSlot = make(chan struct{}, 1)

var helper struct {
	// socket is nil until the first Start, and after the helper has failed.
	socket  *net.UnixConn
	process *os.Process
	// presenceVariables are added to its environment.
	presenceVariables []string
}

// SetPresence makes the helper answer package presence at address, from the caller's exit until that of every process
// which it has started. It must precede the first Start.
func SetPresence(address, hostName string) {
	helperSlot <- struct{}{}
	defer func() { <-helperSlot }()
	helper.presenceVariables = []string{presenceAddressVariable + "=" + address, presenceHostVariable + "=" + hostName}
}

// Start runs command in its own session, and returns once it has called exec.
// files[n] becomes its descriptor n unless it is nil, as in os.ProcAttr. The process
// is not a child of the caller.
func Start(ctx context.Context, command Command, files []*os.File) error {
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
		err = callHelper(ctx, message.Bytes(), unix.UnixRights(attached...))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", command.Arguments[0], err)
	}
	return nil
}

func callHelper(ctx context.Context, message, rights []byte) error {
	select {
	case helperSlot <- struct{}{}:
		defer func() { <-helperSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := exchangeMessages(ctx, message, rights)
	if ctx.Err() == nil && (errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET)) { // The helper died without reading the request.
		err = exchangeMessages(ctx, message, rights)
	}
	return err
}

// exchangeMessages ends the helper unless it replies within replyTimeout, and within cancellationDelay of the end of ctx.
func exchangeMessages(ctx context.Context, message, rights []byte) error {
	replyCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replyTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cancellationDelay, cancel) })()
	if helper.socket == nil {
		if err := startHelper(); err != nil {
			return fmt.Errorf("start %s: %w", helperName, err)
		}
	}
	process := helper.process
	cancelKill := context.AfterFunc(replyCtx, func() { _ = process.Kill() }) // It fails only if the helper has exited.
	var reply [4]byte
	_, _, err := helper.socket.WriteMsgUnix(message, rights, nil)
	if err == nil {
		_, err = io.ReadFull(helper.socket, reply[:])
	}
	if !cancelKill() || err != nil {
		stopHelper()
		return newNoReplyError(cmp.Or(ctx.Err(), replyCtx.Err()), err)
	}
	if errno := binary.NativeEndian.Uint32(reply[:]); errno != 0 {
		return startError{unix.Errno(errno)}
	}
	return nil
}

func newNoReplyError(contextErr, socketErr error) error {
	if contextErr != nil && socketErr != nil {
		return fmt.Errorf("%w: %w: %w", ErrNoReply, contextErr, socketErr)
	}
	return fmt.Errorf("%w: %w", ErrNoReply, cmp.Or(contextErr, socketErr))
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
		Env:   append([]string{"GOMAXPROCS=1"}, helper.presenceVariables...),
		Files: []*os.File{remote, os.Stderr, os.Stderr},
		Sys:   &syscall.SysProcAttr{Setpgid: true}, // A signal to the caller's process group must not end it before its children.
	})
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	helper.socket = socket.(*net.UnixConn)
	return nil
}

func stopHelper() {
	_, _ = helper.socket.Close(), helper.process.Kill()
	_, _ = helper.process.Wait() // It only reaps.
	helper.socket = nil
}
