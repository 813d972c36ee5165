package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

// claimInterval is how often a command with a free hook slot asks for safe hosts.
const claimInterval = 200 * time.Millisecond

// hookFlags describe the program that patches a host. It runs in this process's
// session, under the operator's account; the controllers never learn of it.
type hookFlags struct {
	program     string
	concurrency uint32
}

func bindHookFlags(flags *pflag.FlagSet) *hookFlags {
	f := &hookFlags{}
	flags.StringVar(&f.program, "hook", "", "program to run on this machine for each safe host, with the host's name as its argument")
	flags.Uint32Var(&f.concurrency, "hook-concurrency", 64, "hooks that run at once")
	return f
}

func (f *hookFlags) validate() error {
	if f.program == "" {
		return nil
	}
	if f.concurrency == 0 {
		return formatUsageError("--hook-concurrency is 0, expected at least 1")
	}
	if _, err := exec.LookPath(f.program); err != nil {
		return formatUsageError("--hook must be one executable, without arguments: %w", err)
	}
	return nil
}

// runHooks patches the wave's safe hosts until stop is closed or a call fails, and
// then waits for the hooks that it has started.
func (f *hookFlags) runHooks(command *cobra.Command, client *apiclient.Client, wave *apiv1.Wave, stop <-chan struct{}) (err error) {
	results := make(chan error)
	var runningCount uint32
	ticker := time.NewTicker(claimInterval)
	defer ticker.Stop()
	for isStopped := false; !isStopped || runningCount > 0; {
		var stepErr error
		select {
		case <-stop:
			isStopped, stop = true, nil
		case stepErr = <-results:
			runningCount--
		case <-ticker.C:
			if isStopped || runningCount == f.concurrency {
				continue
			}
			var claimed *apiv1.ClaimWaveHostsResponse
			claimed, stepErr = callThroughOutage(command, client.ClaimWaveHosts,
				&apiv1.ClaimWaveHostsRequest{RequestId: apiclient.NewRequestID(), Id: wave.Id, MaxCount: f.concurrency - runningCount})
			for _, name := range claimed.GetNames() {
				runningCount++
				go func() { results <- f.patchHost(command, client, wave, name) }()
			}
		}
		if stepErr != nil && err == nil {
			isStopped, err = true, stepErr
		}
	}
	return err
}

// patchHost runs the hook, with no shell, and reports its outcome to the controller.
func (f *hookFlags) patchHost(command *cobra.Command, client *apiclient.Client, wave *apiv1.Wave, name string) error {
	ctx, cancel := context.WithTimeout(command.Context(), time.Duration(wave.Policy.PatchTimeoutNs))
	defer cancel()
	hook := exec.CommandContext(ctx, f.program, name)
	hook.Env = append(os.Environ(), "DRAINLESS_HOST="+name, "DRAINLESS_WAVE="+formatID(wave.Id))
	hook.Stdout, hook.Stderr = os.Stderr, os.Stderr
	// A child of a cancelled hook must not reboot the host later.
	hook.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	hook.Cancel = func() error { return syscall.Kill(-hook.Process.Pid, syscall.SIGKILL) }
	request := &apiv1.AcknowledgePatchRequest{RequestId: apiclient.NewRequestID(), Id: wave.Id, Names: []string{name}}
	if err := hook.Run(); err != nil {
		request.Failure = fmt.Sprintf("the hook ended with %q", err)
		printProgress(command, "%s: %s", name, request.Failure)
	}
	_, err := callThroughOutage(command, client.AcknowledgePatch, request)
	if status.Code(err) == codes.FailedPrecondition {
		printProgress(command, "%s", formatError(err))
		return nil
	}
	return err
}
