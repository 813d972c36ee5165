package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

const pollInterval = 100 * time.Millisecond

func newStoreCommand() *cobra.Command {
	return NewGroupCommand("store", "Manage and run store nodes", newStoreListCommand(), newStoreAddCommand(), newStoreRemoveCommand(),
		newStoreMaintenanceCommand(), newStoreConfirmEmptyCommand(), newStoreConfirmDownCommand(), newStoreAbandonCommand(), newStoreRunCommand())
}

func newStoreListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List store nodes")
	request := &apiv1.ListStoresRequest{}
	command.Flags().StringVar(&request.NamePrefix, "prefix", "", "only store nodes whose name starts with this")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		stores, err := client.ListAllStores(command.Context(), request)
		if err != nil {
			return err
		}
		header := []string{"NAME", "STATE", "DOMAIN", "USED", "SEGMENTS", "REBUILDING", "DEGRADED", "ADDRESS", "NOTE"}
		return printList(command, stores, header, func(store *apiv1.Store) []any {
			return []any{store.Name, formatEnum(store.State), store.FailureDomain, formatBytes(store.UsedBytes) + "/" + formatBytes(store.CapacityBytes),
				store.SegmentCount, store.RebuildingSegmentCount, store.DegradedSegmentCount, store.Address, describeStoreCondition(store)}
		})
	})
}

func newStoreAddCommand() *cobra.Command {
	command, setRun := newOperatorCommand("add NAME", "Return a removed store node to service")
	command.Long = command.Short + ".\n\nA new node needs no command: it joins when 'drainless store run' connects to a controller."
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		store, err := client.AddStore(command.Context(), &apiv1.AddStoreRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return PrintResult(command, store, "%s", describeStore(store))
	})
}

func newStoreRemoveCommand() *cobra.Command {
	command, setRun := newOperatorCommand("remove NAME", "Move every replica off a store node")
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		store, err := client.RemoveStore(command.Context(), &apiv1.RemoveStoreRequest{Name: arguments[0]})
		if err == nil && !*noWait {
			store, err = waitForRemoval(command, client, store)
		}
		if err != nil {
			return err
		}
		return PrintResult(command, store, "%s", describeStore(store))
	})
}

func waitForRemoval(command *cobra.Command, client *apiclient.Client, store *apiv1.Store) (*apiv1.Store, error) {
	name := store.Name
	getStore := func(ctx context.Context) (*apiv1.Store, error) {
		stores, err := client.ListAllStores(ctx, &apiv1.ListStoresRequest{NamePrefix: name})
		if index := slices.IndexFunc(stores, func(store *apiv1.Store) bool { return store.Name == name }); index >= 0 {
			return stores[index], nil
		}
		return nil, cmp.Or(err, fmt.Errorf("store node %q no longer exists", name))
	}
	defer StartProgress(command, func(ctx context.Context) string {
		if current, err := getStore(ctx); err == nil {
			return describeStore(current)
		}
		return ""
	})()
	for store.State == apiv1.StoreState_STORE_STATE_REMOVING {
		time.Sleep(pollInterval)
		var err error
		if store, err = getStore(command.Context()); err != nil {
			return nil, err
		}
	}
	if store.State != apiv1.StoreState_STORE_STATE_REMOVED {
		return nil, fmt.Errorf("store node %q was added again before it was empty", name)
	}
	return store, nil
}

func newStoreMaintenanceCommand() *cobra.Command {
	command, setRun := newOperatorCommand("maintenance NAME", "Suspend the replacement of a store node for a planned outage")
	command.Long = command.Short + ".\n\nIt fails if some segment would have no quorum without the node and those that are already in maintenance. " +
		"It first waits, usually up to 6 s, until the other replicas have heard from the hosts of their VMs."
	request := &apiv1.SetStoreMaintenanceRequest{}
	duration := time.Hour
	command.Flags().Var((*DurationValue)(&duration), "duration", "end the maintenance after this long")
	command.Flags().BoolVar(&request.Force, "force", false, "start it even if a segment needs the node")
	isEnding := command.Flags().Bool("end", false, "end the maintenance now")
	command.MarkFlagsMutuallyExclusive("end", "duration")
	command.MarkFlagsMutuallyExclusive("end", "force")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		if duration <= 0 {
			return FormatUsageError("--duration is %s, expected a positive duration", duration)
		}
		if request.Name = arguments[0]; !*isEnding {
			request.DurationNs = int64(duration)
		}
		store, err := client.SetStoreMaintenance(command.Context(), request)
		if err != nil {
			return err
		}
		return PrintResult(command, store, "%s", describeStore(store))
	})
}

func newStoreConfirmEmptyCommand() *cobra.Command {
	_, setRun := newOperatorCommand("confirm-empty NAME", "Let a store node rebuild although its data directory's mount is gone")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		store, err := client.ConfirmStoreEmpty(command.Context(), &apiv1.ConfirmStoreEmptyRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return PrintResult(command, store, "%s", describeStore(store))
	})
}

func newStoreAbandonCommand() *cobra.Command {
	command, setRun := newOperatorCommand("abandon NAME", "Give up the data that only an absent or emptied store node may have")
	command.Long = command.Short + ".\n\nReads of damaged blocks then fail instead of waiting for the node, and the next start of their disk may store them as lost for good.\n" +
		"Restarted replicas stop waiting for it too. If one of them has lost its last writes, those then read as older data."
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		store, err := client.AbandonStore(command.Context(), &apiv1.AbandonStoreRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return PrintResult(command, store, "Gave up the data of store node %s. A disk that has no quorum without it needs 'drainless disk recover'.", store.Name)
	})
}

func describeStore(store *apiv1.Store) string {
	description := fmt.Sprintf("Store node %s is %s, with %d segments.", store.Name, formatEnum(store.State), store.SegmentCount)
	if condition := describeStoreCondition(store); condition != "" {
		description += " It " + condition + "."
	}
	return description
}

// describeStoreCondition returns a predicate for the store's name, or "".
func describeStoreCondition(store *apiv1.Store) string {
	if store.MaintenanceEndUnixNs == 0 && store.Problem == "" && store.RebalanceRemainingBytes > 0 {
		return "is rebalancing, and lacks " + formatBytes(store.RebalanceRemainingBytes)
	}
	if store.MaintenanceEndUnixNs == 0 {
		return store.Problem
	}
	return strings.TrimSuffix("is in maintenance until "+formatUnixTime(store.MaintenanceEndUnixNs)+" and "+store.Problem, " and ")
}
