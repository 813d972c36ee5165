package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli"
	"drainless/internal/cli/daemon"
	"drainless/internal/cli/localcluster"
	"drainless/internal/testing/cluster"
)

const (
	// vmStopTimeout bounds the clean shutdown of the guests in cluster down.
	vmStopTimeout        = 10 * time.Second
	maxConcurrentVMStops = 256
)

func newClusterCommand() *cobra.Command {
	return cli.NewGroupCommand("cluster", "Run a whole cluster on this machine",
		newClusterUpCommand(), newClusterDownCommand(), newSuperviseCommand(), newWatchdogCommand())
}

// newLocalClusterCommand returns a command whose body gets the cluster's directory.
func newLocalClusterCommand(use, summary string, run func(command *cobra.Command, directory string) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cli.CheckArguments}
	getDirectory := cli.BindClusterDirectoryFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := getDirectory()
		if err != nil {
			return err
		}
		return run(command, directory)
	}
	return command
}

func newClusterUpCommand() *cobra.Command {
	var settings cluster.Settings
	timeout := 2 * time.Minute
	command := newLocalClusterCommand("up", "Start every node as its own process, with its earlier data", func(command *cobra.Command, directory string) error {
		state, err := localcluster.ReadState(directory)
		if err == nil {
			err = inheritSettings(command.Flags(), &settings, state)
		}
		if err != nil && !errors.Is(err, localcluster.ErrNoCluster) {
			return err
		}
		if err := settings.Validate(); err != nil {
			return cli.NewUsageError(err)
		}
		if !state.IsRunning() {
			size := settings.Size
			cli.PrintProgress(command, "Starting the cluster in %s (hosts: %d, store nodes: %d, controllers: %d).",
				directory, size.HostCount, size.StoreCount, size.ControllerCount)
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := cluster.StartSupervisor(ctx, directory, settings); err != nil {
				return err
			}
		}
		return cli.PrintLocalClusterStatus(command, directory)
	})
	flags := command.Flags()
	flags.IntVar(&settings.Size.HostCount, "hosts", 3, "number of hosts")
	flags.IntVar(&settings.Size.StoreCount, "stores", 3, "number of store nodes")
	flags.IntVar(&settings.Size.ControllerCount, "controllers", 1, "number of controllers")
	flags.IntVar(&settings.BasePort, "base-port", 0, "first of the nodes' consecutive loopback ports (default: free ones)")
	flags.StringVar(&settings.HistoryDirectory, "history", "", "directory in which to record requests for 'drainless check' (default: none)")
	flags.StringVar(&settings.ImageDirectory, "image-directory", "", "directory of the kernels and initrds that QEMU VMs may name (default: none)")
	flags.StringVar(&settings.Network, "network", "", "network of every host, as NAME=bridge:INTERFACE or NAME=program:PATH; needs CAP_NET_ADMIN (default: none)")
	flags.Var((*cli.DurationValue)(&settings.StorageLatency), "storage-latency", "latency to add to every storage request (default: none)")
	flags.Var((*cli.DurationValue)(&timeout), "timeout", "fail if the cluster is not ready after this long")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if settings.HistoryDirectory != "" {
			settings.HistoryDirectory, err = filepath.Abs(settings.HistoryDirectory)
		}
		if err == nil && settings.ImageDirectory != "" {
			settings.ImageDirectory, err = filepath.Abs(settings.ImageDirectory)
		}
		return err
	}
	return command
}

// inheritSettings gives the flags that are not set the values of the existing
// cluster, and refuses changes that it cannot take.
func inheritSettings(flags *pflag.FlagSet, settings *cluster.Settings, state localcluster.State) error {
	var saved cluster.Settings
	if err := json.Unmarshal(state.Settings, &saved); err != nil {
		return fmt.Errorf("decode the settings of the existing cluster: %w", err)
	}
	const needsNewCluster = "run 'drainless cluster down --delete' first, or pass another --" + cli.ClusterDirectoryFlag
	needsRestart := ""
	if state.IsRunning() {
		needsRestart = "run 'drainless cluster down' first"
	}
	return cmp.Or(
		inheritSetting(flags, "hosts", &settings.Size.HostCount, saved.Size.HostCount, needsNewCluster),
		inheritSetting(flags, "stores", &settings.Size.StoreCount, saved.Size.StoreCount, needsNewCluster),
		inheritSetting(flags, "controllers", &settings.Size.ControllerCount, saved.Size.ControllerCount, needsNewCluster),
		inheritSetting(flags, "base-port", &settings.BasePort, saved.BasePort, needsNewCluster),
		inheritSetting(flags, "history", &settings.HistoryDirectory, saved.HistoryDirectory, needsNewCluster),
		inheritSetting(flags, "image-directory", &settings.ImageDirectory, saved.ImageDirectory, needsRestart),
		inheritSetting(flags, "network", &settings.Network, saved.Network, needsRestart),
		inheritSetting(flags, "storage-latency", &settings.StorageLatency, saved.StorageLatency, needsRestart),
	)
}

// inheritSetting allows a change only if remedy is empty.
func inheritSetting[T comparable](flags *pflag.FlagSet, name string, value *T, saved T, remedy string) error {
	if !flags.Changed(name) {
		*value = saved
	}
	if *value != saved && remedy != "" {
		return cli.FormatUsageError("--%s is %v, but the existing cluster has %q; %s", name, *value, fmt.Sprint(saved), remedy)
	}
	return nil
}

func newClusterDownCommand() *cobra.Command {
	var shouldDelete bool
	command := newLocalClusterCommand("down", "Stop the VMs and nodes of the local cluster, and keep its data", func(command *cobra.Command, directory string) error {
		result := map[string]any{"directory": directory, "is_deleted": false}
		state, err := localcluster.ReadState(directory)
		if errors.Is(err, localcluster.ErrNoCluster) {
			return cli.PrintResult(command, result, "There is no cluster in %s.", directory)
		}
		if err != nil {
			return err
		}
		if state.IsRunning() && !shouldDelete {
			if err := stopVMs(command.Context(), directory); err != nil {
				cli.PrintProgress(command, "Powering off the remaining VMs, which will be listed as lost: %s", cli.FormatError(err))
			}
		}
		if err := cluster.StopSupervisor(command.Context(), directory); err != nil {
			return err
		}
		if !shouldDelete {
			return cli.PrintResult(command, result, "The cluster is stopped. Its data is kept in %s.", directory)
		}
		if err := localcluster.DeleteCluster(directory); err != nil {
			return err
		}
		result["is_deleted"] = true
		return cli.PrintResult(command, result, "Deleted the cluster in %s.", directory)
	})
	command.Flags().BoolVar(&shouldDelete, "delete", false, "also delete its disks, records, certificates and logs")
	return command
}

// stopVMs shuts down the running guests, so that they finish their pending requests.
func stopVMs(ctx context.Context, directory string) error {
	client, err := cli.ConnectLocal(directory)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, vmStopTimeout)
	defer cancel()
	vms, err := client.ListAllVms(ctx, &apiv1.ListVmsRequest{States: []apiv1.VmState{
		apiv1.VmState_VM_STATE_STARTING, apiv1.VmState_VM_STATE_RUNNING,
		apiv1.VmState_VM_STATE_SUSPENDED, apiv1.VmState_VM_STATE_CRASHED, apiv1.VmState_VM_STATE_STALLED, apiv1.VmState_VM_STATE_DISCONNECTED,
		apiv1.VmState_VM_STATE_UNREACHABLE,
	}})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentVMStops)
	for _, vm := range vms {
		group.Go(func() error {
			_, err := client.StopVm(ctx, &apiv1.StopVmRequest{Name: vm.Spec.Name, Wait: true})
			return err
		})
	}
	return group.Wait()
}

func newSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use: "supervise DIRECTORY SETTINGS", Short: "The process that 'cluster up' leaves running", Hidden: true, Args: cli.CheckArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			return cluster.RunSupervisor(command.Context(), arguments[0], arguments[1], daemon.NewLogger(command, slog.LevelInfo))
		},
	}
}

func newWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use: "watchdog DIRECTORY...", Short: "The process that cleans up after a local cluster", Hidden: true, Args: cli.CheckArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			return cluster.RunWatchdog(command.InOrStdin(), arguments[0], arguments[1:])
		},
	}
}
