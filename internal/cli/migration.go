package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newMigrationCommand() *cobra.Command {
	return NewGroupCommand("migration", "Inspect, cancel and resolve handoff attempts",
		newMigrationListCommand(), newMigrationShowCommand(), newMigrationCancelCommand(), newMigrationResolveCommand())
}

func newMigrationListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List the latest handoff attempts, oldest first")
	request := &apiv1.ListMigrationsRequest{NewestFirst: true}
	command.Flags().StringVar(&request.VmName, "vm", "", "only the attempts of this VM")
	command.Flags().StringVar(&request.Host, "host", "", "only the attempts from or to this host")
	command.Flags().BoolVar(&request.OnlyOpen, "open", false, "only the attempts that have not ended")
	states := command.Flags().StringSlice("state", nil, "only attempts in these states, such as in_doubt,unresolvable")
	limit := command.Flags().Uint32("limit", 100, "number of attempts; 0 lists all")
	waveID := command.Flags().String("wave", "", "only the attempts of the wave or drain with this id, and what each has cost its guest")
	var labels labelsValue
	command.Flags().Var(&labels, "label", "only the attempts of the VMs with this label; repeatable")
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		if command.Flags().Changed("wave") {
			if request.DrainId, err = parseID(*waveID, "wave"); err != nil {
				return err
			}
		}
		request.States, err = parseEnums[apiv1.MigrationState]("state", *states...)
		return err
	}
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		filterByLabels, err := newLabelFilter(command.Context(), client, labels)
		if err != nil {
			return err
		}
		var migrations []*apiv1.Migration
		for request.Page = (&apiv1.Page{}); ; {
			if *limit > 0 {
				request.Page.Size = min(*limit-uint32(len(migrations)), apiv1.MaxPageSize)
			}
			response, err := client.ListMigrations(command.Context(), request)
			if err != nil {
				return err
			}
			migrations = append(migrations, filterByLabels(response.Migrations)...)
			if request.Page.Token = response.NextPageToken; request.Page.Token == "" {
				break
			}
			if *limit > 0 && len(migrations) >= int(*limit) {
				PrintProgress(command, "Listing the latest %d attempts; --limit 0 lists all.", *limit)
				break
			}
		}
		slices.Reverse(migrations)
		header := []string{"ID", "VM", "SOURCE", "DESTINATION", "STATE", "PAUSE", "CARRIED", "STARTED"}
		if request.DrainId != 0 {
			header = append(header, impactHeader...)
		}
		return printList(command, migrations, header, func(migration *apiv1.Migration) []any {
			var pause, carried any = "", ""
			if metrics := migration.GetResult().GetMetrics(); metrics.GetPauseNs() > 0 {
				pause, carried = formatNanoseconds(metrics.PauseNs), metrics.CarriedRequestCount
			}
			var impact vmImpact
			impact.addAttempt(migration)
			return append([]any{formatID(migration.Id), migration.VmName, migration.Source, migration.Destination,
				formatEnum(migration.State), pause, carried, formatUnixTime(migration.StartUnixNs)}, impact.formatCells()...)[:len(header)]
		})
	})
}

// newMigrationIDCommand is newOperatorCommand for a command whose argument is a migration id.
func newMigrationIDCommand(name, summary string, id *uint64) (*cobra.Command, func(operatorFunc) *cobra.Command) {
	command, setRun := newOperatorCommand(name+" ID", summary)
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		*id, err = parseID(arguments[0], "migration")
		return err
	}
	return command, setRun
}

func newMigrationShowCommand() *cobra.Command {
	request := &apiv1.GetMigrationRequest{}
	_, setRun := newMigrationIDCommand("show", "Show an attempt's timeline, why its VM is paused and what would release it", &request.Id)
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		migration, err := client.GetMigration(command.Context(), request)
		if err != nil {
			return err
		}
		if IsJSONOutput(command) {
			return PrintJSON(command, migration)
		}
		return PrintTables(command, buildMigrationFields(migration), buildTimeline(migration))
	})
}

func buildMigrationFields(migration *apiv1.Migration) table {
	var fields table
	fields.addField("ID", formatID(migration.Id))
	fields.addField("VM", migration.VmName)
	fields.addField("Source", migration.Source)
	fields.addField("Destination", migration.Destination)
	fields.addField("State", formatEnum(migration.State))
	if !apiclient.IsFinal(migration.State) {
		fields.addField("Phase", formatEnum(migration.Phase))
	}
	fields.addField("Reason", migration.Reason)
	fields.addField("Remedy", migration.Remedy)
	fields.addField("Handoff", formatEnum(migration.GetOptions().GetMode()))
	fields.addField("Attempt", migration.AttemptNumber)
	fields.addField("Grant", migration.GrantNumber)
	fields.addField("Started", formatUnixTime(migration.StartUnixNs))
	metrics := migration.GetResult().GetMetrics()
	fields.addField("Sent", formatBytes(max(migration.SentBytes, metrics.GetSentBytes())))
	fields.addField("Progress", describeProgress(migration.Progress))
	if metrics.GetPauseNs() > 0 {
		fields.addField("Pause", formatNanoseconds(metrics.PauseNs))
		fields.addField("Carried requests", metrics.CarriedRequestCount)
		fields.addField("Forwarded completions", migration.ForwardedCompletionCount)
	}
	addMigrationImpactFields(&fields, migration)
	if metrics.GetMaxThrottle() > 0 {
		fields.addField("Throttled", fmt.Sprintf("up to %.0f%% of the time", 100*metrics.MaxThrottle))
	}
	return fields
}

// buildTimeline lists the steps that the source has reported, on its clock, and
// then the state that the controller has recorded.
func buildTimeline(migration *apiv1.Migration) table {
	timeline := newTable("START", "DURATION", "STEP")
	var offset int64
	addStep := func(duration int64, format string, arguments ...any) {
		if duration > 0 {
			timeline.addRow("+"+formatNanoseconds(offset), formatNanoseconds(duration), fmt.Sprintf(format, arguments...))
			offset += duration
		}
	}
	if metrics := migration.GetResult().GetMetrics(); metrics.GetPauseStartUnixNs() != 0 {
		addStep(metrics.PauseStartUnixNs-metrics.StartUnixNs, "prepare and pre-copy %s (rounds: %d)",
			formatBytes(metrics.SentBytes-metrics.PauseSentBytes), metrics.PrecopyRoundCount)
		pauseEnd := offset + metrics.PauseNs
		addStep(metrics.StopNs, "pause: stop the vCPUs and queues")
		addStep(metrics.TransferNs, "pause: send the last %s", formatBytes(metrics.PauseSentBytes))
		addStep(metrics.LoadNs, "pause: wait for %s to load the state", migration.Destination)
		addStep(metrics.CommitNs, "pause: commit")
		if migration.Result.Outcome == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK {
			addStep(pauseEnd-offset, "pause: roll back and resume on %s", migration.Source)
		}
		offset = max(offset, pauseEnd)
		addStep(migration.HoldNs, "run on %s, and fence the disks", migration.Destination)
	}
	end, state := migration.EndUnixNs, formatEnum(migration.State)
	if end == 0 {
		end, state = time.Now().UnixNano(), "now "+state
	}
	timeline.addRow("+"+formatNanoseconds(max(offset, end-migration.StartUnixNs)), "", state)
	return timeline
}

func newMigrationCancelCommand() *cobra.Command {
	request := &apiv1.CancelMigrationRequest{Wait: true}
	_, setRun := newMigrationIDCommand("cancel", "Cancel an attempt whose source has not released the VM", &request.Id)
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		migration, err := callWithProgress(command, newMigrationProgress(client, request.Id), client.CancelMigration, request)
		if err != nil {
			return err
		}
		getVM := func() (*apiv1.Vm, error) {
			return client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: migration.VmName})
		}
		if err := checkCancellation(migration, getVM); err != nil {
			return err
		}
		return PrintResult(command, migration, "%s", describeMigration(migration))
	})
}

// checkCancellation returns an error unless the attempt has left its VM on the source.
func checkCancellation(migration *apiv1.Migration, getVM func() (*apiv1.Vm, error)) error {
	switch migration.State {
	case apiv1.MigrationState_MIGRATION_STATE_COMPLETED, apiv1.MigrationState_MIGRATION_STATE_FINISHING,
		apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT, apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE:
		return fmt.Errorf("the attempt can no longer be cancelled. %s", describeMigration(migration))
	case apiv1.MigrationState_MIGRATION_STATE_ABANDONED:
		vm, err := getVM()
		if err != nil {
			return err
		}
		// An abandoned attempt has a result only if the source's copy has ended.
		if migration.Result != nil || vm.Host != migration.Source || vm.State == apiv1.VmState_VM_STATE_LOST || vm.State == apiv1.VmState_VM_STATE_STOPPED {
			return fmt.Errorf("the attempt ended before it was cancelled. %s", describeMigration(migration))
		}
	}
	return nil
}

func newMigrationResolveCommand() *cobra.Command {
	request := &apiv1.ResolveMigrationRequest{}
	command, setRun := newMigrationIDCommand("resolve", "End an attempt that is in doubt with a cold start of its VM", &request.Id)
	command.Flags().BoolVar(&request.Restart, "restart", false, "discard the paused guest's memory and pending requests (required)")
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		if !request.Restart {
			return FormatUsageError("--restart is required: the paused guest's memory and pending requests are lost, and its saved writes are kept")
		}
		migration, err := client.GetMigration(command.Context(), &apiv1.GetMigrationRequest{Id: request.Id})
		if err != nil {
			return err
		}
		request.Wait = !*noWait
		vm, err := callWithProgress(command, newVMProgress(client, migration.VmName), client.ResolveMigration, request)
		return printVMResult(command, vm, err)
	})
}

// newMigrationProgress returns a function that describes what an attempt is doing now.
func newMigrationProgress(client *apiclient.Client, id uint64) func(context.Context) string {
	return func(ctx context.Context) string {
		migration, err := client.GetMigration(ctx, &apiv1.GetMigrationRequest{Id: id})
		if err != nil {
			return ""
		}
		return describeMigration(migration)
	}
}

func describeMigration(migration *apiv1.Migration) string {
	state := formatEnum(migration.State)
	if migration.State == apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS && migration.Phase != 0 {
		state = fmt.Sprintf("%s, %s sent", formatEnum(migration.Phase), formatBytes(migration.SentBytes))
	}
	if migration.Progress != nil {
		state += "; " + describeProgress(migration.Progress)
	}
	if metrics := migration.GetResult().GetMetrics(); metrics.GetPauseNs() > 0 {
		state += fmt.Sprintf(", paused %s, %d requests carried", formatNanoseconds(metrics.PauseNs), metrics.CarriedRequestCount)
	}
	return appendExplanation(fmt.Sprintf("Migration %s of %s from %s to %s: %s",
		formatID(migration.Id), migration.VmName, migration.Source, migration.Destination, state), migration.Reason, migration.Remedy)
}
