package cli

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
)

// hookFlags describe the program that patches a host. It runs on this machine, under
// the operator's account; the controllers never learn of it.
type hookFlags struct {
	program string
	// noticeProgram runs before each VM moves.
	noticeProgram string
	concurrency   uint32
	// awaitsReboot is false unless the hook is known to leave no reboot ordered.
	awaitsReboot bool
}

func bindHookFlags(flags *pflag.FlagSet) *hookFlags {
	f := &hookFlags{}
	flags.StringVar(&f.program, "hook", "", "program to run on this machine for each safe host, with the host's name as its argument")
	flags.StringVar(&f.noticeProgram, "notice-hook", "", "program to run on this machine before each VM moves, with the VM's name as its argument")
	flags.Uint32Var(&f.concurrency, "hook-concurrency", 0, "hooks that run at once (default: the wave's --concurrency, at least 64)")
	flags.BoolVar(&f.awaitsReboot, "hook-awaits-reboot", false, "the hook waits for any reboot that it orders, so a reboot during the hook counts")
	flags.Bool("hook-reboots-late", false, "no effect, since this is the default")
	_ = flags.MarkHidden("hook-reboots-late") // It fails only for an unknown flag.
	return f
}

func (f *hookFlags) validate() error {
	for _, flag := range [][2]string{{"hook", f.program}, {"notice-hook", f.noticeProgram}} {
		if _, err := exec.LookPath(flag[1]); flag[1] != "" && err != nil {
			return FormatUsageError("--%s must be one executable, without arguments: %w", flag[0], err)
		}
	}
	return nil
}

// startRunner starts the process that claims hosts and runs their hooks. It has its own session, so no
// terminal's signal reaches it, and it claims no more once its standard input ends: by stop, or by the
// death of this process. stop returns once the running hooks have ended. onExit is called when the runner exits.
func (f *hookFlags) startRunner(command *cobra.Command, wave *apiv1.Wave, onExit func(error)) (stop func() error, err error) {
	if f.program == "" {
		return func() error { return nil }, nil
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	arguments := []string{"wave", hookRunnerName, formatID(wave.Id)}
	for _, name := range []string{"hook", "hook-concurrency", "hook-awaits-reboot", "controllers", "pki-directory", ClusterDirectoryFlag} {
		if flag := command.Flags().Lookup(name); flag.Changed {
			arguments = append(arguments, "--"+name+"="+flag.Value.String())
		}
	}
	runner := exec.Command(executable, arguments...)
	runner.Stderr, runner.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	input, err := runner.StdinPipe()
	if err == nil {
		err = runner.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the hook runner: %w", err)
	}
	result := make(chan error, 1)
	go func() {
		err := runner.Wait()
		if err != nil {
			err = fmt.Errorf("the hook runner has failed: %w; 'wave resume --hook' starts another", err)
		}
		result <- err
		onExit(err)
	}()
	return func() error {
		_ = input.Close() // Wait has closed it if the runner has exited.
		defer time.AfterFunc(ProgressInterval, func() {
			PrintProgress(command, "Waiting for the running hooks. If this command is ended, process %d still completes them.", runner.Process.Pid)
		}).Stop()
		return <-result
	}, nil
}
