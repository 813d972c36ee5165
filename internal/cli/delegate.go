package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"drainless/internal/platform/fdtable"
)

// TestingProgram is the program, and the package, of the test tools.
const TestingProgram = "drainless-testing"

// An exec keeps the attributes of the calling thread, and only the main thread has the
// parent-death signal that a supervisor may have set.
func init() { runtime.LockOSThread() }

// UnlockMainThread lets a command that will not call ExecProgram run on any thread.
func UnlockMainThread() { runtime.UnlockOSThread() }

// ExecProgram replaces this process by program, from the directory of this executable, with the same arguments.
func ExecProgram(program string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(executable), program)
	if _, err = os.Stat(path); err == nil {
		fdtable.GrowBeforeExec() // The guests of a crashed agent wait for the start of the next one.
		err = syscall.Exec(path, os.Args, os.Environ())
	}
	if errors.Is(err, fs.ErrNotExist) && program == TestingProgram {
		return FormatUsageError("%s does not exist; install the package %s", path, TestingProgram)
	}
	return fmt.Errorf("execute %s: %w", path, err)
}

// newDelegatedCommand returns a command that program implements, with its help and its completions.
func newDelegatedCommand(program, use, summary string) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: summary, DisableFlagParsing: true, Annotations: map[string]string{ExecAnnotation: program},
		RunE: func(*cobra.Command, []string) error { return ExecProgram(program) },
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
			cobra.CompErrorln(ExecProgram(program).Error())
			return nil, cobra.ShellCompDirectiveError
		},
	}
	command.SetHelpFunc(func(*cobra.Command, []string) { cobra.CheckErr(ExecProgram(program)) })
	return command
}

func newControllerRunCommand() *cobra.Command {
	return newDelegatedCommand("drainless-controller", "run", "Run a controller")
}

func newHostRunCommand() *cobra.Command {
	return newDelegatedCommand("drainless-host", "run", "Run a host agent")
}

func newStoreRunCommand() *cobra.Command {
	return newDelegatedCommand("drainless-store", "run", "Run a store node")
}
