package commands

import (
	"errors"

	"github.com/spf13/cobra"

	"drainless/internal/cli"
	"drainless/internal/testing/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Evacuate a host with draining and without, and compare the two",
		Long: `Starts a local cluster over slow storage, evacuates a host with draining and
then without, and prints the pauses and the checker's verdict side by side.
It takes under a minute and leaves nothing running.`,
		Args: cli.CheckArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := demo.Run(command.Context(), "", command.ErrOrStderr())
			if err != nil {
				return err
			}
			if cli.IsJSONOutput(command) {
				err = cli.PrintJSON(command, result)
			} else {
				err = result.WriteComparison(command.OutOrStdout())
			}
			if err == nil && !result.HasPassed() {
				err = errors.New("a run is invalid or has a violation")
			}
			return err
		},
	}
}
