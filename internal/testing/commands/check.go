package commands

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"drainless/internal/cli"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/export"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check DIRECTORY", Short: "Check a recorded history against the promises", Args: cli.CheckArguments}
	shouldExport := command.Flags().Bool("export", false, "print the records as JSON Lines instead")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// Reading a history takes no context and needs no cleanup, so a signal may end the process.
		signal.Reset(os.Interrupt, syscall.SIGTERM)
		directory := arguments[0]
		if _, _, err := catalog.ListFiles(directory); err != nil {
			return cli.NewUsageError(err)
		}
		if *shouldExport {
			return export.WriteJSONLines(command.OutOrStdout(), directory)
		}
		return checkHistory(command, directory)
	}
	return command
}

func checkHistory(command *cobra.Command, directory string) error {
	startTime := time.Now()
	stopProgress := cli.StartProgress(command, func(context.Context) string {
		return fmt.Sprintf("Checking %s, for %s so far.", directory, max(cli.ProgressInterval, time.Since(startTime).Truncate(10*time.Second)))
	})
	report, err := check.Run(directory)
	stopProgress()
	if err != nil {
		return err
	}
	if cli.IsJSONOutput(command) {
		err = cli.PrintJSON(command, report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if err == nil && !report.IsClean() {
		return fmt.Errorf("the history has %d violations and %d damaged files", report.Violations.GetTotal(), len(report.Damage))
	}
	return err
}
