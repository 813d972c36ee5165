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
	command, setRun := newOperatorCommand("backup FILE", "Save the controllers' records, for 'controller run --restore-from'")
	overwrite := command.Flags().Bool("overwrite", false, "save the records even if FILE or the store nodes show that they lack writes")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		path := arguments[0]
		if err := checkReplaceableFile(path); err != nil {
			return err
		}
		summary, err := backup.Save(command.Context(), client.GetBackupService(), path, *overwrite)
		if err != nil {
			return err
		}
		return PrintResult(command, summary, "Saved %d records of revision %d to %s.", summary.RecordCount, summary.Revision, path)
	})
}
