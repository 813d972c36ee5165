package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

const confirmationStatement = `A confirmation gives up any writes that these records lack. It aborts waves and drains, and
drops pending starts, stops, deletions and confirm-downs. Guests keep running. A lost VM,
even with --auto-restart, waits for the absent witnesses or 'vm start-lost'. Confirm only if:
  - no patch is running,
  - no machine that was reported safe will reboot before a new drain, and
  - the store nodes of any 'disk recover' that is later than these records are up.`

func newClusterReconcileCommand() *cobra.Command {
	command, setRun := newOperatorCommand("reconcile", "Show whether the controllers' records are current, or confirm them")
	command.Long = command.Short + ".\n\n" + confirmationStatement
	code := command.Flags().String("confirm", "", "continue with the records as they are; the command shows the `CODE` without this flag")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		if command.Flags().Changed("confirm") && *code == "" {
			return FormatUsageError("--confirm is empty, expected the code that this command shows without it")
		}
		result, err := client.ReconcileCluster(command.Context(), &apiv1.ReconcileClusterRequest{ConfirmationCode: *code})
		switch {
		case err != nil:
			return err
		case IsJSONOutput(command):
			return PrintJSON(command, convertMessage(result))
		case *code != "":
			return PrintResult(command, nil, "Confirmed. The records continue as generation %016x.", result.Generation)
		}
		var fields table
		addRecordsFields(&fields, result)
		fields.addField("Generation", fmt.Sprintf("%016x, at write %d", result.Generation, result.WriteCount))
		if err := PrintTables(command, fields); err != nil || result.ConfirmationCode == "" {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "\n%s\nTo confirm: drainless cluster reconcile --confirm %s\n", confirmationStatement, EscapeText(result.ConfirmationCode))
		return err
	})
}

func addRecordsFields(fields *table, records *apiv1.Reconciliation) {
	var witnesses []string
	for _, witness := range records.GetWitnesses() {
		witnesses = append(witnesses, fmt.Sprintf("%s (%s)", witness.Name, strings.ToLower(strings.TrimPrefix(witness.State.String(), "WITNESS_STATE_"))))
	}
	fields.addField("Records", cmp.Or(records.Cause, "open"))
	fields.addField("Witnesses", cmp.Or(strings.Join(witnesses, ", "), "none"))
}
