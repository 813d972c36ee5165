package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newHostShowCommand() *cobra.Command {
	_, setRun := newOperatorCommand("show HOST", "Show a host, its VMs and whether it is safe to reboot")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		host, err := client.GetHost(command.Context(), &apiv1.GetHostRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		if IsJSONOutput(command) {
			return PrintJSON(command, host)
		}
		vms, err := client.ListAllVms(command.Context(), &apiv1.ListVmsRequest{Host: host.Name})
		if err != nil {
			return err
		}
		rows := newTable("VM", "STATE", "MEMORY", "REASON")
		for _, vm := range vms {
			rows.addRow(vm.Spec.Name, formatEnum(vm.State), formatBytes(vm.Spec.MemoryBytes), vm.Reason)
		}
		return PrintTables(command, buildHostFields(host), rows)
	})
}

func buildHostFields(host *apiv1.Host) (fields table) {
	var labels []string
	for _, key := range slices.Sorted(maps.Keys(host.Labels)) {
		labels = append(labels, key+"="+host.Labels[key])
	}
	fields.addField("Name", host.Name)
	fields.addField("State", formatHostState(host))
	fields.addField("Refused process", host.Refusal)
	fields.addField("Safe to reboot", strings.TrimSuffix(formatYesOrNo(host.IsSafeToReboot)+": "+host.UnsafeReason, ": "))
	fields.addField("Maintenance", host.MaintenanceReason)
	fields.addField("Drain or wave", formatID(host.DrainId))
	fields.addField("Address", host.HandoffAddress)
	fields.addField("Machine", host.MachineId)
	fields.addField("Kernel", host.KernelVersion)
	fields.addField("Agent", host.AgentVersion)
	fields.addField("Boot", formatID(host.BootId))
	fields.addField("Controller", host.Controller)
	fields.addField("Failure domain", host.FailureDomain)
	fields.addField("Labels", strings.Join(labels, ","))
	fields.addField("Networks", strings.Join(host.Networks, ","))
	for _, status := range host.NetworkStatuses {
		fields.addField("Network "+status.Name, describeNetworkStatus(status))
	}
	fields.addField("Memory", formatBytes(host.UsedMemoryBytes)+" of "+formatBytes(host.MemoryBytes))
	fields.addField("vCPUs", fmt.Sprintf("%d on %d CPUs", host.UsedVcpuCount, host.CpuCount))
	fields.addField("Migrations", fmt.Sprintf("%d incoming, %d outgoing", host.IncomingCount, host.OutgoingCount))
	return fields
}

func newHostApproveCommand() *cobra.Command {
	_, setRun := newOperatorCommand("approve HOST...", "Accept the pool, failure domain and capacity that hosts declare")
	return setRun(func(command *cobra.Command, client *apiclient.Client, names []string) error {
		if _, err := client.ApproveHosts(command.Context(), &apiv1.ApproveHostsRequest{Names: names}); err != nil {
			return err
		}
		return PrintResult(command, map[string][]string{"approved": names}, "Approved %s.", strings.Join(names, ", "))
	})
}

func newHostRemoveCommand() *cobra.Command {
	_, setRun := newOperatorCommand("remove HOST", "Take a host that is confirmed down out of the inventory, and revoke its certificate")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		if _, err := client.RemoveHost(command.Context(), &apiv1.RemoveHostRequest{Name: arguments[0]}); err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"removed": arguments[0]}, "Removed host %s. Its certificate is revoked; it joins again with a new one from `pki issue`.", arguments[0])
	})
}

func newStoreConfirmDownCommand() *cobra.Command {
	_, setRun := newOperatorCommand("confirm-down NAME", "State that a store node's process has ended, so that it may run elsewhere")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		store, err := client.ConfirmStoreDown(command.Context(), &apiv1.ConfirmStoreDownRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return PrintResult(command, store, "Store node %s may now connect from another machine or directory.", store.Name)
	})
}
