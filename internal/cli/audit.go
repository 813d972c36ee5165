package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newAuditCommand() *cobra.Command {
	return NewGroupCommand("audit", "Show who changed what", newAuditListCommand())
}

func newAuditListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List the latest calls that could change the cluster, oldest first")
	operator := command.Flags().String("operator", "", "only the calls of this operator")
	substring := command.Flags().String("contains", "", "only the calls whose method or request contains this text, such as a VM's name")
	limit := command.Flags().Uint32("limit", 100, "number of calls; 0 lists all")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		var entries []*apiv1.AuditEntry
		for page := (&apiv1.Page{}); ; page.Size = apiv1.MaxPageSize {
			response, err := client.ListAuditEntries(command.Context(), &apiv1.ListAuditEntriesRequest{Page: page})
			if err != nil {
				return err
			}
			entries = append(entries, slices.DeleteFunc(response.Entries, func(entry *apiv1.AuditEntry) bool {
				return *operator != "" && entry.Operator != *operator || !strings.Contains(entry.Method+" "+entry.Request, *substring)
			})...)
			if *limit > 0 && len(entries) > int(*limit) {
				entries = entries[:*limit]
				PrintProgress(command, "Listing the latest %d calls; --limit 0 lists all.", *limit)
				break
			}
			if page.Token = response.NextPageToken; page.Token == "" {
				break
			}
		}
		slices.Reverse(entries)
		return printList(command, entries, []string{"STARTED", "OPERATOR", "ADDRESS", "METHOD", "RESULT", "REQUEST"}, func(entry *apiv1.AuditEntry) []any {
			return []any{formatUnixTime(entry.StartUnixNs), entry.Operator, entry.Address, entry.Method, cmp.Or(entry.Code, "unfinished"), entry.Request}
		})
	})
}
