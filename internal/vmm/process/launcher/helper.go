package launcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/presence"
	"drainless/internal/platform/realtime"
)

const (
	helperName      = "drainless-launcher"
	maxRequestBytes = 128 << 10
	maxFileCount    = 64
	// These have the arguments of SetPresence.
	presenceAddressVariable, presenceHostVariable = "PRESENCE_ADDRESS", "PRESENCE_HOST"
	// closedDescriptor is the entry of syscall.ProcAttr.Files for no file.
	closedDescriptor = ^uintptr(0)
)

// The helper never reaches main, so any executable that imports this package can be one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == helperName {
		_ = realtime.SetProcessRaised(false) // The parent may have been raised, and lowering needs no permission.
		realtime.ResetWeight()
		// What the agent has inherited must not reach a VMM.
		if err := errors.Join(unix.CloseRange(uint(unix.Stderr+1), math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC), raiseOOMScore(), raiseDescriptorLimit()); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", helperName, err)
		}
		serveRequests(unix.Stdin)
		if address := os.Getenv(presenceAddressVariable); address != "" {
			answerForChildren(address, os.Getenv(presenceHostVariable))
		}
		os.Exit(0)
	}
}

// answerForChildren returns once the helper has no child, or at once if it cannot listen.
func answerForChildren(address, hostName string) {
	if _, err := unix.Wait4(-1, nil, unix.WNOHANG, nil); errors.Is(err, unix.ECHILD) {
		return
	}
	socket, err := presence.Listen(context.Background(), address)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: `host confirm-down` will not notice this host's guests: %v\n", helperName, err)
		return
	}
	// Whoever reads the agent's log waits for the end of it.
	_, _ = os.Stdout.Close(), os.Stderr.Close()
	go presence.AnswerQueries(socket, hostName)
	for !errors.Is(err, unix.ECHILD) {
		_, err = unix.Wait4(-1, nil, 0, nil)
	}
}

// raiseDescriptorLimit gives the helper's children the hard limit. Go raises its own soft limit,
// but restores the original one for a child unless the program has set it.
func raiseDescriptorLimit() error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	limit.Cur = limit.Max
	return syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
}

// raiseOOMScore puts the helper's children ahead of its parent for the OOM killer.
// An agent maps the memory of all its guests, so it would otherwise be the victim,
// and its death would free none of that memory.
func raiseOOMScore() error {
	const path, maxAdjustment = "/proc/self/oom_score_adj", 1000
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	inherited, err := strconv.Atoi(string(bytes.TrimSpace(contents)))
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strconv.Itoa(min(inherited+maxAdjustment, maxAdjustment))), 0)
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
	attributes := &syscall.SysProcAttr{Setsid: true}
	if r.HasNamespaces {
		const nobodyID = 65534 // Any but 0, for which exec would restore the capabilities.
		attributes.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWPID
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: nobodyID, HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: nobodyID, HostID: os.Getegid(), Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}
	_, err := syscall.ForkExec(cmp.Or(r.Executable, r.Arguments[0]), r.Arguments, &syscall.ProcAttr{
		Dir:   r.Directory,
		Env:   r.Environment,
		Files: files,
		Sys:   attributes,
	})
	return err
}
