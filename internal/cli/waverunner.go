package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const (
	hookRunnerName = "run-hooks"
	// claimInterval is how often a runner asks for safe hosts and reports its hooks.
	claimInterval = 200 * time.Millisecond
	// stoppedRunnerTimeout is how long a stopped runner repeats a call while no controller leads.
	stoppedRunnerTimeout = 2 * time.Minute
	minHookConcurrency   = 64
	// outputInterval is how often a hook's output is read, and outputTailBytes how much of it explains a failure.
	outputInterval  = 100 * time.Millisecond
	outputTailBytes = 300
)

var errHookKilled = errors.New("the hook was killed")

// hookRunner claims the safe hosts of one wave, runs the hook for each, and reports its outcome.
type hookRunner struct {
	*hookFlags
	command *cobra.Command
	client  *apiclient.Client
	wave    *apiv1.Wave
	// claiming ends when the runner must claim no more hosts.
	claiming context.Context
	// isPaused is from the last reply to a claim.
	isPaused atomic.Bool
	printers sync.WaitGroup
}

func newHookRunnerCommand() *cobra.Command {
	request := &apiv1.GetWaveRequest{}
	command, setRun := newWaveIDCommand(hookRunnerName, "Run a wave's hooks until standard input ends", &request.Id)
	command.Hidden = true
	hook := bindHookFlags(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) (err error) {
		// Unlike an ignored signal, a handled one is not inherited by the hooks.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
		claiming, stopClaiming := context.WithCancel(command.Context())
		defer stopClaiming()
		go func() {
			_, _ = io.Copy(io.Discard, command.InOrStdin())
			stopClaiming()
		}()
		r := &hookRunner{hookFlags: hook, command: command, client: client, claiming: claiming}
		if r.wave, err = callThroughOutage(claiming, command, client.GetWave, request); claiming.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		defer r.printers.Wait()
		return r.runHooks()
	})
}

// newCallContext returns a context that ends stoppedRunnerTimeout after both its creation and the end of r.claiming.
func (r *hookRunner) newCallContext() (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	unregister := context.AfterFunc(r.claiming, func() { time.AfterFunc(stoppedRunnerTimeout, cancel) })
	return ctx, func() {
		unregister()
		cancel()
	}
}

// runHooks patches safe hosts until r.claiming ends or a call fails, and then waits for its hooks.
func (r *hookRunner) runHooks() (err error) {
	type result struct {
		name string
		err  error
	}
	results := make(chan result)
	hostName, _ := os.Hostname()
	runner := fmt.Sprintf("process %d on %s", os.Getpid(), hostName)
	concurrency := cmp.Or(r.concurrency, max(r.wave.Policy.Concurrency, minHookConcurrency))
	var runningNames []string
	isClaiming := func() bool { return err == nil && r.claiming.Err() == nil }
	ticker := time.NewTicker(claimInterval)
	defer ticker.Stop()
	for isClaiming() || len(runningNames) > 0 {
		select {
		case ended := <-results:
			index := slices.Index(runningNames, ended.name)
			runningNames, err = slices.Delete(runningNames, index, index+1), cmp.Or(err, ended.err)
		case <-ticker.C:
			request := &apiv1.ClaimWaveHostsRequest{RequestId: apiclient.NewRequestID(), Id: r.wave.Id, Runner: runner, RunningNames: runningNames}
			if isClaiming() {
				request.MaxCount = concurrency - uint32(len(runningNames))
			}
			claimed, claimErr := r.claimHosts(request)
			if claimErr == nil {
				r.isPaused.Store(claimed.IsPaused)
			}
			runningNames, err = append(runningNames, claimed.GetNames()...), cmp.Or(err, claimErr)
			for _, name := range claimed.GetNames() {
				go func() { results <- result{name, r.patchHost(name, request.RequestId)} }()
			}
		}
	}
	return err
}

// claimHosts repeats request through an outage. Once r.claiming has ended, it only collects the hosts that an earlier try has claimed.
func (r *hookRunner) claimHosts(request *apiv1.ClaimWaveHostsRequest) (*apiv1.ClaimWaveHostsResponse, error) {
	if request.MaxCount > 0 {
		if claimed, err := callThroughOutage(r.claiming, r.command, r.client.ClaimWaveHosts, request); err == nil || r.claiming.Err() == nil {
			return claimed, err
		}
		request = proto.CloneOf(request)
		request.MaxCount = 0
	}
	ctx, cancel := r.newCallContext()
	defer cancel()
	return callThroughOutage(ctx, r.command, r.client.ClaimWaveHosts, request)
}

// newHookContext returns a context that ends once the wave has not been paused for a whole patch timeout.
func (r *hookRunner) newHookContext() (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for start := time.Now(); clock.Sleep(ctx, claimInterval) == nil; {
			if r.isPaused.Load() {
				start = time.Now()
			} else if time.Since(start) >= time.Duration(r.wave.Policy.PatchTimeoutNs) {
				return
			}
		}
	}()
	return ctx, cancel
}

// patchHost runs the hook and reports its outcome to the controller.
func (r *hookRunner) patchHost(name string, claimID uint64) error {
	request := &apiv1.AcknowledgePatchRequest{RequestId: apiclient.NewRequestID(), Id: r.wave.Id, Names: []string{name}, ClaimId: claimID, MayHaveOrderedReboot: !r.awaitsReboot}
	if err := r.runHook(name); err != nil {
		// A hook that was killed has not waited for its reboot.
		request.MayHaveOrderedReboot = request.MayHaveOrderedReboot || errors.Is(err, errHookKilled)
		request.Failure = strings.ToValidUTF8(err.Error(), "")
		r.printers.Go(func() { PrintProgress(r.command, "%s: %s", name, request.Failure) })
	}
	ctx, cancel := r.newCallContext()
	defer cancel()
	_, err := callThroughOutage(ctx, r.command, r.client.AcknowledgePatch, request)
	if status.Code(err) == codes.FailedPrecondition {
		PrintProgress(r.command, "%s", FormatError(err))
		return nil
	}
	return err
}

// runHook runs the hook with no shell. Its output goes to a file, since a pipe
// would kill it, or a process that it leaves behind, once the reader has gone.
func (r *hookRunner) runHook(name string) error {
	output, err := os.CreateTemp("", "drainless-hook-")
	if err != nil {
		return fmt.Errorf("create the hook's output file: %w", err)
	}
	_ = os.Remove(output.Name())
	ctx, cancel := r.newHookContext()
	defer cancel()
	exited := make(chan struct{})
	defer close(exited)
	r.printers.Go(func() {
		defer output.Close()
		lines := bufio.NewReader(&fileFollower{file: output, closed: exited})
		for line, _, err := lines.ReadLine(); err == nil; line, _, err = lines.ReadLine() {
			PrintProgress(r.command, "%s: %s", name, line)
		}
	})

	hook := exec.CommandContext(ctx, r.program, name)
	hook.Env = append(os.Environ(), "DRAINLESS_HOST="+name, "DRAINLESS_WAVE="+formatID(r.wave.Id))
	hook.Stdout, hook.Stderr, hook.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	if err = hook.Run(); err == nil {
		return nil
	}
	if hook.Process != nil {
		// A child of a failed hook must not reboot the host after a retry has returned it to service.
		_ = syscall.Kill(-hook.Process.Pid, syscall.SIGKILL)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w after the patch timeout of %s%s", errHookKilled, time.Duration(r.wave.Policy.PatchTimeoutNs), describeOutputTail(output))
	}
	return fmt.Errorf("the hook ended with %q%s", err.Error(), describeOutputTail(output))
}

// describeOutputTail returns the end of a hook's output as the suffix of a message, or "" if there is none.
func describeOutputTail(output *os.File) string {
	info, err := output.Stat()
	if err != nil || info.Size() == 0 {
		return ""
	}
	tail := make([]byte, min(info.Size(), outputTailBytes))
	byteCount, _ := output.ReadAt(tail, info.Size()-int64(len(tail)))
	return "; its last output: " + strings.Join(strings.Fields(string(tail[:byteCount])), " ")
}

// fileFollower reads a file that another process is writing. It ends at the end of the file once closed is closed.
type fileFollower struct {
	file   *os.File
	offset int64
	closed <-chan struct{}
}

func (f *fileFollower) Read(buffer []byte) (int, error) {
	for isClosed := false; ; {
		byteCount, err := f.file.ReadAt(buffer, f.offset)
		if f.offset += int64(byteCount); byteCount > 0 {
			return byteCount, nil
		}
		if isClosed {
			return 0, err
		}
		select {
		case <-f.closed:
			isClosed = true
		case <-time.After(outputInterval):
		}
	}
}
