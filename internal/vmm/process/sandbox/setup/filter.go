package setup

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// deniedCalls reach what the namespaces do not separate: the user's keyrings, and the
// permissions of inherited files. io_uring would perform operations without the filter,
// and clone3 has its flags in memory. They fail with ENOSYS, so that libraries use older calls.
var deniedCalls = []uint32{
	unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY,
	unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2,
	unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT,
	unix.SYS_IO_URING_SETUP, unix.SYS_CLONE3, unix.SYS_UNSHARE, unix.SYS_SETNS,
	unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_SYSLOG,
}

// schedulerCalls select a scheduling policy. The VMM's RLIMIT_RTPRIO must stay, because the agent needs it to raise the VMM.
var schedulerCalls = []uint32{unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_SETATTR}

const chmodCallOnAMD64 = 90

var architectures = map[string]struct {
	auditID     uint32
	deniedCalls []uint32
}{
	"amd64": {unix.AUDIT_ARCH_X86_64, []uint32{chmodCallOnAMD64}},
	"arm64": {unix.AUDIT_ARCH_AARCH64, nil},
}

// buildFilter also denies other ABIs, nested user namespaces, and all but Unix
// sockets, since a network namespace does not separate vsock.
func buildFilter(deniesSchedulerCalls bool) ([]bpf.RawInstruction, error) {
	architecture, exists := architectures[runtime.GOARCH]
	if !exists {
		return nil, fmt.Errorf("architecture %s is not supported", runtime.GOARCH)
	}
	const x32CallBit = 1 << 30
	var (
		// The offsets are those of struct seccomp_data.
		loadCall          = bpf.LoadAbsolute{Off: 0, Size: 4}
		loadArchitecture  = bpf.LoadAbsolute{Off: 4, Size: 4}
		loadFirstArgument = bpf.LoadAbsolute{Off: 16, Size: 4}
		allow             = bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}
		deny              = bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	)
	program := []bpf.Instruction{
		loadArchitecture, bpf.JumpIf{Cond: bpf.JumpEqual, Val: architecture.auditID, SkipTrue: 1}, deny,
		loadCall, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: x32CallBit, SkipFalse: 1}, deny,
	}
	calls := slices.Concat(deniedCalls, architecture.deniedCalls)
	if deniesSchedulerCalls {
		calls = append(calls, schedulerCalls...)
	}
	for _, call := range calls {
		program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: call, SkipFalse: 1}, deny)
	}
	return bpf.Assemble(append(program,
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_CLONE, SkipFalse: 4},
		loadFirstArgument, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.CLONE_NEWUSER, SkipFalse: 1}, deny, allow,
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_SOCKET, SkipFalse: 3},
		loadFirstArgument, bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.AF_UNIX, SkipTrue: 1}, deny, allow,
	))
}

func installFilter(deniesSchedulerCalls bool) error {
	instructions, err := buildFilter(deniesSchedulerCalls)
	if err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}
