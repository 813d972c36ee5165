package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const (
	// safetyConfirmationTimeout is how long a drained host may be unsafe for a passing cause, such as a failover.
	safetyConfirmationTimeout = 15 * time.Second
	safetyPollInterval        = 200 * time.Millisecond
)

func newHostCommand() *cobra.Command {
	return NewGroupCommand("host", "Evacuate and run hosts",
		newHostListCommand(), newHostCordonCommand(), newHostUncordonCommand(), newHostDrainCommand(), newHostConfirmDownCommand(),
		newHostShowCommand(), newHostApproveCommand(), newHostRemoveCommand(), newHostRunCommand())
}

func newHostListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List hosts")
	request := &apiv1.ListHostsRequest{}
	command.Flags().StringVar(&request.NamePrefix, "prefix", "", "only hosts whose name starts with this")
	command.Flags().StringToStringVar(&request.Labels, "label", nil, "only hosts with this KEY=VALUE; repeatable")
	command.Flags().BoolVar(&request.OnlyCordoned, "cordoned", false, "only cordoned hosts")
	command.Flags().BoolVar(&request.OnlyDisconnected, "disconnected", false, "only disconnected hosts")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		hosts, err := client.ListAllHosts(command.Context(), request)
		if err != nil {
			return err
		}
		return printList(command, hosts, []string{"NAME", "STATE", "VMS", "MEMORY", "ADDRESS", "KERNEL", "AGENT", "SAFE TO REBOOT"}, func(host *apiv1.Host) []any {
			safety := "no"
			if host.IsSafeToReboot {
				safety = "yes"
			} else if host.IsCordoned {
				safety = "no: " + host.UnsafeReason
			}
			memory := formatBytes(host.UsedMemoryBytes) + "/" + formatBytes(host.MemoryBytes)
			return []any{host.Name, formatHostState(host), host.VmCount, memory, host.HandoffAddress, host.KernelVersion, host.AgentVersion, safety}
		})
	})
}

func formatHostState(host *apiv1.Host) string {
	state := "disconnected"
	if host.IsConnected {
		state = "connected"
	} else if host.IsConfirmedDown {
		state = "confirmed_down"
	}
	if host.DrainId != 0 && host.IsCordoned {
		return state + ",draining"
	}
	if host.IsCordoned {
		return state + ",cordoned"
	}
	return state
}

func newHostCordonCommand() *cobra.Command {
	_, setRun := newOperatorCommand("cordon HOST...", "Place no more VMs on hosts")
	return setRun(func(command *cobra.Command, client *apiclient.Client, names []string) error {
		if _, err := client.CordonHosts(command.Context(), &apiv1.CordonHostsRequest{Names: names}); err != nil {
			return err
		}
		return PrintResult(command, map[string][]string{"cordoned": names}, "Cordoned %s.", strings.Join(names, ", "))
	})
}

func newHostUncordonCommand() *cobra.Command {
	command, setRun := newOperatorCommand("uncordon HOST...", "Return hosts to service, and end their drain and its migrations")
	force := command.Flags().Bool("force", false, "state that no hook or ordered reboot will reboot the hosts")
	return setRun(func(command *cobra.Command, client *apiclient.Client, names []string) error {
		if _, err := client.UncordonHosts(command.Context(), &apiv1.UncordonHostsRequest{Names: names, Force: *force}); err != nil {
			return err
		}
		return PrintResult(command, map[string][]string{"uncordoned": names}, "Uncordoned %s.", strings.Join(names, ", "))
	})
}

func newHostDrainCommand() *cobra.Command {
	command, setRun := newOperatorCommand("drain HOST...", "Cordon hosts and migrate their VMs until they are safe to reboot")
	request := &apiv1.DrainHostsRequest{}
	command.Flags().Uint32Var(&request.Concurrency, "concurrency", 16, "attempts open at once, over all the hosts")
	command.Flags().BoolVar(&request.Synchronized, "synchronized", false, "pause all prepared VMs at the same time")
	getOptions := bindHandoffFlags(command.Flags())
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, names []string) error {
		request.Names, request.Options = names, getOptions()
		drain, err := client.DrainHosts(command.Context(), request)
		if err != nil {
			return err
		}
		hostList := strings.Join(names, ", ")
		if *noWait {
			return PrintResult(command, drain, "Draining %s.", hostList)
		}
		if drain, err = waitForDrain(command, client, drain); err != nil {
			return err
		}
		if description := describeNetworkChecks(drain); description != "" {
			PrintProgress(command, "Guest networks: %s.", description)
		}
		if err := joinProblems(drain.ListProblems()); err != nil {
			return fmt.Errorf("%w; %d of %d hosts were emptied", err, drain.EmptiedHostCount, drain.HostCount)
		}
		impact, err := describeDrainImpact(command.Context(), client, drain)
		if err != nil {
			return err
		}
		if err := confirmHostsSafe(command, client, names); err != nil {
			return err
		}
		return PrintResult(command, drain, "Safe to reboot: %s. Migrations: %d completed, %d retried.%s", hostList, drain.CompletedCount, drain.FailedCount, impact)
	})
}

// confirmHostsSafe fails unless one answer has all of names as safe to reboot, since a drain counts a host that was safe once.
func confirmHostsSafe(command *cobra.Command, client *apiclient.Client, names []string) error {
	ctx := command.Context()
	for deadline := time.Now().Add(safetyConfirmationTimeout); ; {
		response, err := client.WaitForSafeHosts(ctx, &apiv1.WaitForSafeHostsRequest{Names: names, TimeoutNs: int64(safetyPollInterval)})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(response.SafeNames, name) })
		if index < 0 {
			return nil
		}
		host, err := client.GetHost(ctx, &apiv1.GetHostRequest{Name: names[index]})
		if err != nil {
			return err
		}
		if !host.IsSafeToReboot && (!host.IsCordoned || time.Now().After(deadline)) {
			return fmt.Errorf("%s was emptied, but is no longer safe to reboot: %s; 'drainless host list' shows the other hosts", host.Name, host.UnsafeReason)
		}
		if err := clock.Sleep(ctx, safetyPollInterval); err != nil {
			return err
		}
	}
}

// waitForDrain prints the drain's progress and blockers until it has ended.
func waitForDrain(command *cobra.Command, client *apiclient.Client, drain *apiv1.Drain) (*apiv1.Drain, error) {
	var printer progressPrinter
	for drain.EndUnixNs == 0 {
		printer.printNewLines(command, fmt.Sprintf("%d of %d hosts empty, %d VMs remaining, %d migrations open, %d completed, %d retried",
			drain.EmptiedHostCount, drain.HostCount, drain.RemainingVmCount, drain.OpenCount, drain.CompletedCount, drain.FailedCount), drain.Blockers)
		printDrainMigrations(command, client, drain)
		if drain.NeedsOperator {
			for _, problem := range drain.ListProblems() {
				PrintProgress(command, "%s.", problem)
			}
			blocker := drain.Blockers[0]
			return nil, fmt.Errorf("%s is not safe to reboot, and waiting will not change that: %s; it stays cordoned, and 'drainless host list' shows the other hosts", blocker.Host, blocker.Reason)
		}
		var err error
		if drain, err = client.GetDrain(command.Context(), &apiv1.GetDrainRequest{Id: drain.Id, TimeoutNs: int64(ProgressInterval)}); err != nil {
			return nil, err
		}
	}
	return drain, nil
}

func newHostConfirmDownCommand() *cobra.Command {
	command, setRun := newOperatorCommand("confirm-down HOST", "State that a disconnected host is powered off, so that its VMs can start elsewhere")
	command.Long = command.Short + ".\n\nCheck the power first. If the host still runs, so do its VMs, until the store rejects their next request."
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		confirmed, err := client.ConfirmHostDown(command.Context(), &apiv1.ConfirmHostDownRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return PrintResult(command, confirmed,
			"Confirmed that %s is down. 'drainless vm start-lost --host %[1]s' starts its VMs.", confirmed.Name)
	})
}
