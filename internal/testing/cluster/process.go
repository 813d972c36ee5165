package cluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// getSpawner returns the queue of the one thread that starts all nodes. The
// parent-death signal and the CPU set of a child both follow its parent thread,
// so that thread is locked and never exits.
var getSpawner = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// process is one run of a node.
type process struct {
	command *exec.Cmd
	pidfd   *os.File
	// ctx ends once the process has exited and the node has recorded that.
	ctx    context.Context
	cancel context.CancelFunc
	// lastLauncherCPUTime is read before the node is ended, since its launcher ends with it.
	lastLauncherCPUTime processCPUTime
}

// startProcess starts command on cpus, in a session of its own so that terminal
// signals do not reach it. The kernel kills it when this process dies.
func startProcess(command *exec.Cmd, cpus *unix.CPUSet) (*process, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	getSpawner() <- func() {
		err := unix.SchedSetaffinity(0, cpus)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}
	if err := <-result; err != nil {
		return nil, err
	}
	descriptor, err := unix.PidfdOpen(command.Process.Pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("pidfd_open", err), command.Process.Kill(), command.Wait())
	}
	p := &process{command: command, pidfd: os.NewFile(uintptr(descriptor), "pidfd")}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p, nil
}

// waitForExit waits in the runtime's poller, not in a thread, and leaves the
// process unreaped so that its CPU time can still be read.
func (p *process) waitForExit() error {
	defer p.pidfd.Close()
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(descriptor uintptr) bool {
		return unix.Waitid(unix.P_PIDFD, int(descriptor), &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil) != unix.EAGAIN
	})
}

// suspend sends SIGSTOP and returns once every thread has stopped or exited.
func (p *process) suspend() error {
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	for {
		err := unix.Waitid(unix.P_PID, p.command.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if err != unix.EINTR {
			return os.NewSyscallError("waitid", err)
		}
	}
}
