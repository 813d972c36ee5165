package cli

import (
	"github.com/spf13/cobra"

	"drainless/internal/controller/backup"
	"drainless/internal/rpc/apiclient"
)

func newControllerCommand() *cobra.Command {
	return NewGroupCommand("controller", "Back up and run controllers", newControllerBackupCommand(), newControllerRunCommand())
}

func newControllerBackupCommand() *cobra.Command {
	_, setRun := newOperatorCommand("backup FILE", "Save the controllers' records, for 'controller run --restore-from'")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		path := arguments[0]
		if err := checkReplaceableFile(path); err != nil {
			return err
		}
		summary, err := backup.Save(command.Context(), client.GetBackupService(), path)
		if err != nil {
			return err
		}
		return PrintResult(command, summary, "Saved %d records of revision %d to %s.", summary.RecordCount, summary.Revision, path)
	})
}
