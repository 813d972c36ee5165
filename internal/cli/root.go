// Package cli implements the drainless command.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// usageError marks bad usage or input.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// NewUsageError makes err end the process with exitUsage.
func NewUsageError(err error) error { return usageError{err} }

// FormatUsageError is NewUsageError for a formatted message.
func FormatUsageError(format string, arguments ...any) error {
	return NewUsageError(fmt.Errorf(format, arguments...))
}

// ExecAnnotation marks a command that may call ExecProgram, which would lose a caught signal.
// Execute leaves CatchSignals to such a command.
const ExecAnnotation = "exec"

// CatchSignals returns a context that the first SIGINT or SIGTERM cancels.
func CatchSignals(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// Execute runs the one of commands that os.Args selects, and returns the exit code. The first SIGINT or
// SIGTERM cancels the command's context, and a second one ends the process.
// The caller exits afterwards,
// which closes the command's connections.
func Execute(commands ...*cobra.Command) int {
	ctx, root := context.Background(), newRootCommand(commands)
	if selected, _, err := root.Find(os.Args[1:]); err != nil || selected.Annotations[ExecAnnotation] == "" {
		var stop context.CancelFunc
		ctx, stop = CatchSignals(ctx)
		defer stop()
	}
	registerChoiceCompletions(root)
	hasRun := false
	addRunHook(root, func() { hasRun = true })
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := command.ErrOrStderr().(interface{ Flush() }); isQueued {
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintf(command.ErrOrStderr(), "drainless: %s\n", escapeLines(FormatError(err)))
	if !hasRun {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	if errors.As(err, &usageError{}) || status.Code(err) == codes.InvalidArgument {
		return exitUsage
	}
	return exitFailure
}

// addRunHook calls onRun when a command's own code starts. Every earlier error
// comes from cobra's parsing.
func addRunHook(command *cobra.Command, onRun func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onRun()
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		addRunHook(child, onRun)
	}
}

// FormatError replaces the text of a gRPC status inside err by its message.
func FormatError(err error) string {
	type statusError interface {
		error
		GRPCStatus() *status.Status
	}
	if rpcError, ok := errors.AsType[statusError](err); ok {
		return strings.Replace(err.Error(), rpcError.Error(), rpcError.GRPCStatus().Message(), 1)
	}
	return err.Error()
}

// NewCommands returns the commands of the drainless program.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newClusterCommand(),
		newDiskCommand(),
		newSnapshotCommand(),
		newVMCommand(),
		newHostCommand(),
		newWaveCommand(),
		newMigrationCommand(),
		newStoreCommand(),
		newControllerCommand(),
		newLibvirtCommand(),
		newDelegatedCommand(TestingProgram, "demo", "Evacuate a host with draining and without, and compare the two"),
		newDelegatedCommand(TestingProgram, "bench", "Run a scenario on a real cluster, check its history and report its figures"),
		newDelegatedCommand(TestingProgram, "check", "Check a recorded history against the promises"),
		newPKICommand(),
		newVersionCommand(),
	}
}

func newRootCommand(commands []*cobra.Command) *cobra.Command {
	root := NewGroupCommand("drainless", "Live migration of VMs without draining their disk requests", commands...)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(explainFlagError)
	root.PersistentFlags().VarP(newChoiceValue(textFormat, jsonFormat), outputFlag, "o", "output format: text or json")
	return root
}

// explainFlagError gives an invalid value the wording of every other usage error.
// After an unknown subcommand every flag is unknown, so it reports that subcommand.
func explainFlagError(command *cobra.Command, err error) error {
	if arguments := command.Flags().Args(); command.HasSubCommands() && len(arguments) > 0 {
		return cmp.Or(command.ValidateArgs(arguments), err)
	}
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return fmt.Errorf("--%s is %.100q: %w", invalid.GetFlag().Name, invalid.GetValue(), invalid.Unwrap())
	}
	return err
}

// NewGroupCommand returns a command that only has subcommands.
func NewGroupCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			hint := ""
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				hint = fmt.Sprintf("; did you mean %q?", suggestions[0])
			}
			return fmt.Errorf("unknown command %q for %q%s", arguments[0], command.CommandPath(), hint)
		},
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(children...)
	return group
}

// CheckArguments accepts the arguments that the command's Use line names: one
// per word after the first, and more if the last word ends in "...".
func CheckArguments(command *cobra.Command, arguments []string) error {
	names := strings.Fields(command.Use)[1:]
	if len(arguments) < len(names) {
		return fmt.Errorf("argument %s is missing", strings.TrimSuffix(names[len(arguments)], "..."))
	}
	if len(arguments) > len(names) && !strings.HasSuffix(command.Use, "...") {
		return fmt.Errorf("unexpected argument %q", arguments[len(names)])
	}
	return nil
}
