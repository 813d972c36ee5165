package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

const (
	minRestartDelay = 50 * time.Millisecond
	maxRestartDelay = 5 * time.Second
	// A crash after a run of stableRunTime resets the restart backoff.
	stableRunTime = 5 * time.Second
	// launcherExitTimeout bounds the wait for a launcher that has other children than guests.
	launcherExitTimeout = 5 * time.Second
	pollInterval        = 5 * time.Millisecond
	logTailBytes        = 2048
)

// Node is a node that this process runs. It is safe for concurrent use.
type Node struct {
	NodePlan
	CredentialsDirectory string
	// DataDirectory is empty for a host, and RuntimeDirectory for the other roles.
	DataDirectory    string
	RuntimeDirectory string
	LogPath          string

	cluster *Cluster
	// faultClient is nil without Config.EnableFaults.
	faultClient *fault.Client
	// operationMutex serializes the operations that start or end the process or
	// change its directories. It is taken before mutex.
	operationMutex sync.Mutex
	// faultMutex orders the updates that are sent to the process.
	faultMutex sync.Mutex

	mutex sync.Mutex
	// process is nil while the node is down.
	process *process
	// successor is nil except during a Replace.
	successor       *process
	program         Program
	shouldRun       bool
	isSuspended     bool
	faults          fault.Settings
	crashCount      int
	rapidCrashCount int
	exitedCPUTime   processCPUTime
}

// GetPID returns the process id, or 0 while the node is down.
func (n *Node) GetPID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.command.Process.Pid
}

// GetCrashCount returns the number of exits that no call of this package asked for.
func (n *Node) GetCrashCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.crashCount
}

// Start starts the node if it is down. Its fault settings apply from its first
// instruction. With Config.EnableFaults, Start returns once the fault port is open.
func (n *Node) Start(ctx context.Context) error {
	current, err := n.launch()
	if err != nil || n.faultClient == nil {
		return err
	}
	var dialer net.Dialer
	for {
		if probe, err := dialer.DialContext(ctx, "tcp", n.FaultAddress); err == nil {
			return probe.Close()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s to start: %w", n.Name, ctx.Err())
		case <-current.ctx.Done():
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if !n.shouldRun {
				return nil // A concurrent call has killed it again.
			}
			return n.describeCrash()
		case <-time.After(pollInterval):
		}
	}
}

// Restart ends the daemon with SIGTERM and starts program, as a package upgrade does.
func (n *Node) Restart(ctx context.Context, program Program) error {
	n.operationMutex.Lock()
	n.terminate(stopGracePeriod)
	n.mutex.Lock()
	n.program = program
	n.mutex.Unlock()
	n.operationMutex.Unlock()
	return n.Start(ctx)
}

func (n *Node) launch() (*process, error) {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.shouldRun = true
	err := n.spawn()
	return n.process, err
}

// spawn starts the process unless it runs. The caller holds both mutexes.
func (n *Node) spawn() error {
	if n.cluster.isStopped.Load() {
		return fmt.Errorf("start %s: the cluster is stopped", n.Name)
	}
	if n.process != nil {
		return nil
	}
	if err := os.MkdirAll(cmp.Or(n.DataDirectory, n.RuntimeDirectory), 0o700); err != nil {
		return err
	}
	var err error
	if n.process, err = n.startDaemon(); err != nil {
		return err
	}
	n.isSuspended = false
	go n.supervise(n.process)
	return nil
}

func (n *Node) startDaemon(extraFlags ...string) (*process, error) {
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(n.program.Binary, append(n.buildArguments(n.faults), extraFlags...)...)
	command.Env = append(n.cluster.buildEnvironment(n.Role), n.program.Environment...)
	command.Stdout, command.Stderr = n.cluster.watchdog.livenessPipe, logFile
	started, err := startProcess(command, n.cluster.getCPUSet(n.Role))
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", n.Name, err)
	}
	return started, nil
}

// supervise records the exit of current and, after a crash, restarts the node.
func (n *Node) supervise(current *process) {
	startTime := time.Now()
	waitErr := current.waitForExit()
	n.mutex.Lock()
	n.exitedCPUTime = n.exitedCPUTime.add(readCPUTime(current.command.Process.Pid)).add(current.lastLauncherCPUTime)
	waitErr = errors.Join(waitErr, current.command.Wait())
	hasCrashed := n.removeProcess(current) && n.shouldRun
	if time.Since(startTime) > stableRunTime || !hasCrashed {
		n.rapidCrashCount = 0
	}
	delay := min(minRestartDelay<<min(n.rapidCrashCount, 16), maxRestartDelay)
	if hasCrashed {
		n.crashCount++
		n.rapidCrashCount++
	}
	n.mutex.Unlock()
	current.cancel()
	if !hasCrashed {
		return
	}
	err := fmt.Errorf("%s exited (%s); see %s", n.Name, current.command.ProcessState, n.LogPath)
	if current.command.ProcessState == nil {
		err = fmt.Errorf("wait for %s: %w", n.Name, waitErr)
	}
	for ; err != nil; delay = maxRestartDelay {
		if onCrash := n.cluster.config.OnCrash; onCrash != nil {
			onCrash(n, err)
		}
		time.Sleep(delay)
		err = n.restart()
	}
}

func (n *Node) restart() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.shouldRun || n.cluster.isStopped.Load() {
		return nil
	}
	return n.spawn()
}

// describeCrash returns an error with the end of the node's log.
func (n *Node) describeCrash() error {
	return fmt.Errorf("%s exited while starting; %s ends with:\n%s", n.Name, n.LogPath, ReadLogTail(n.LogPath))
}

// ReadLogTail returns the last lines of the file at path, or the error of reading it.
func ReadLogTail(path string) string {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	tail := string(contents[max(0, len(contents)-logTailBytes):])
	if _, wholeLines, _ := strings.Cut(tail, "\n"); len(tail) < len(contents) && wholeLines != "" {
		tail = wholeLines
	}
	return strings.TrimSpace(tail)
}

// Signal sends a signal to the daemon, and for SIGSTOP returns once it has
// stopped. It does nothing while the node is down. If the daemon exits, that
// counts as a crash.
func (n *Node) Signal(signal syscall.Signal) error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return nil
	}
	switch signal {
	case syscall.SIGSTOP:
		n.isSuspended = true
		return n.process.suspend()
	case syscall.SIGCONT:
		n.isSuspended = false
	}
	return n.process.command.Process.Signal(signal)
}

// Kill sends SIGKILL to the daemon and returns once it has exited. Guests keep
// running. The node stays down until Start.
func (n *Node) Kill() {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.terminate(0)
}

// terminate ends the daemon, with SIGTERM first if gracePeriod is not zero.
// The caller holds operationMutex.
func (n *Node) terminate(gracePeriod time.Duration) {
	n.mutex.Lock()
	n.shouldRun = false
	current := n.process
	if current == nil {
		n.mutex.Unlock()
		return
	}
	current.lastLauncherCPUTime = readLauncherCPUTime(current.command.Process.Pid)
	if successor := n.successor; successor != nil {
		_ = successor.command.Process.Kill() // It fails only if the process has exited.
		defer func() { <-successor.ctx.Done() }()
	}
	n.mutex.Unlock()
	// Signalling a child fails only if it has already exited.
	if gracePeriod > 0 {
		_ = current.command.Process.Signal(syscall.SIGTERM)
		_ = current.command.Process.Signal(syscall.SIGCONT)
		select {
		case <-current.ctx.Done():
		case <-time.After(gracePeriod):
		}
	}
	_ = current.command.Process.Kill()
	<-current.ctx.Done()
}

// PowerOff is Kill, and for a host also destroys its guests and its runtime
// directory. A store node loses its unsynced writes only with --volatile-writes.
func (n *Node) PowerOff() error {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.terminate(0)
	if n.Role != pki.RoleHost {
		return nil
	}
	err := destroyHostState(n.RuntimeDirectory)
	waitForLaunchers(n.Address)
	return err
}

// waitForLaunchers returns once no launcher answers package presence at address, or after launcherExitTimeout.
// One does until it has been scheduled after the end of its guests, which a real power loss would not let it.
func waitForLaunchers(address string) {
	for deadline := time.Now().Add(launcherExitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if socket, err := net.ListenPacket("udp", address); err == nil {
			socket.Close()
			return
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return
		}
	}
}

// UpdateFaults passes a copy of the node's fault settings to update, and makes
// the result apply now and after restarts. It blocks while the daemon is suspended.
func (n *Node) UpdateFaults(ctx context.Context, update func(*fault.Settings)) error {
	if n.faultClient == nil {
		return errFaultsDisabled
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	settings := n.faults // Only this function writes the field.
	settings.Links = slices.Clone(settings.Links)
	update(&settings)
	if err := settings.Validate(); err != nil {
		return err
	}
	n.mutex.Lock()
	n.faults = settings
	current := n.process
	n.mutex.Unlock()
	if current == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	for {
		err := n.faultClient.Apply(ctx, settings)
		if err == nil || current.ctx.Err() != nil {
			return nil // The next process gets the settings as a flag.
		}
		if ctx.Err() != nil {
			return err
		}
		time.Sleep(pollInterval) // The call used a connection to an earlier process.
	}
}

// SubscribePhases is fault.Client.SubscribePhases for this node.
func (n *Node) SubscribePhases(ctx context.Context, phases []fault.Phase, handle func(fault.PhaseEvent)) error {
	if n.faultClient == nil {
		return errFaultsDisabled
	}
	return n.faultClient.SubscribePhases(ctx, phases, handle)
}

var errFaultsDisabled = errors.New("the cluster was started without cluster.Config.EnableFaults")
