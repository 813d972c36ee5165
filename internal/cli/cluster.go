package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli/localcluster"
	"drainless/internal/rpc/apiclient"
)

const (
	// ClusterDirectoryFlag is the flag that selects a local cluster.
	ClusterDirectoryFlag     = "cluster-directory"
	clusterDirectoryVariable = "DRAINLESS_CLUSTER_DIRECTORY"
)

// BindClusterDirectoryFlag returns the function that resolves the flag to an absolute path.
func BindClusterDirectoryFlag(flags *pflag.FlagSet) func() (string, error) {
	value := flags.String(ClusterDirectoryFlag, "",
		"state of the local cluster (default: $"+clusterDirectoryVariable+", else ~/.local/state/drainless/cluster)")
	return func() (string, error) {
		if directory := cmp.Or(*value, os.Getenv(clusterDirectoryVariable)); directory != "" {
			return filepath.Abs(directory)
		}
		stateHome := os.Getenv("XDG_STATE_HOME")
		if stateHome == "" {
			home, err := os.UserHomeDir()
			if err != nil {
				return "", FormatUsageError("%w; pass --%s", err, ClusterDirectoryFlag)
			}
			stateHome = filepath.Join(home, ".local", "state")
		}
		return filepath.Abs(filepath.Join(stateHome, "drainless", "cluster"))
	}
}

func newClusterCommand() *cobra.Command {
	return NewGroupCommand("cluster", "Show a cluster, or run a whole one on this machine",
		newDelegatedCommand(TestingProgram, "up", "Start every node as its own process, with its earlier data"),
		newClusterStatusCommand(), newClusterReconcileCommand(),
		newDelegatedCommand(TestingProgram, "down", "Stop the VMs and nodes of the local cluster, and keep its data"))
}

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the leader, the nodes and the progress of an upgrade", Args: CheckArguments}
	connection := bindConnectionFlags(command.Flags())
	return connection.setRun(command, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		return printClusterStatus(command, client, connection.localDirectory)
	})
}

// PrintLocalClusterStatus is "cluster status" for the local cluster in directory.
func PrintLocalClusterStatus(command *cobra.Command, directory string) error {
	client, err := ConnectLocal(directory)
	if err != nil {
		return err
	}
	defer client.Close()
	return printClusterStatus(command, client, directory)
}

// printClusterStatus also lists the processes of the cluster in localDirectory, unless
// that is empty. It does so even if no controller answers.
func printClusterStatus(command *cobra.Command, client *apiclient.Client, localDirectory string) error {
	status, statusErr := client.GetClusterStatus(command.Context(), &apiv1.GetClusterStatusRequest{})
	object := map[string]any{"status": nil}
	var fields, nodes table
	switch {
	case localDirectory != "":
		state, err := localcluster.ReadState(localDirectory)
		if err != nil {
			return err
		}
		logDirectory := localcluster.GetLogDirectory(localDirectory)
		maps.Copy(object, map[string]any{
			"directory": localDirectory, "log_directory": logDirectory, "pki_directory": localcluster.GetOperatorDirectory(localDirectory),
			"supervisor_pid": state.SupervisorPID, "controller_addresses": state.ControllerAddresses, "nodes": state.Nodes,
		})
		fields.addField("Directory", localDirectory)
		fields.addField("Logs", logDirectory)
		nodes = newProcessTable(state.Nodes)
	case statusErr != nil:
		return statusErr
	default:
		nodes = newTable("CONTROLLER", "CONNECTED", "NODES", "ADDRESS")
		for _, controller := range status.Controllers {
			nodes.addRow(controller.Name, controller.IsConnected, controller.NodeCount, controller.Address)
		}
	}
	if statusErr == nil {
		object["status"] = convertMessage(status)
		addClusterFields(&fields, status)
	}
	if IsJSONOutput(command) {
		return errors.Join(PrintJSON(command, object), statusErr)
	}
	return errors.Join(PrintTables(command, fields, nodes), statusErr)
}

func newProcessTable(nodes []localcluster.NodeState) table {
	processes := newTable("NODE", "PID", "CRASHES", "ADDRESS")
	for _, node := range nodes {
		var pid any = node.PID
		if node.PID == 0 {
			pid = "down"
		}
		processes.addRow(node.Name, pid, node.CrashCount, node.Address)
	}
	return processes
}

func addClusterFields(fields *table, status *apiv1.ClusterStatus) {
	fields.addField("Leader", status.Leader)
	addRecordsFields(fields, status.Reconciliation)
	if state := status.Reconciliation.GetState(); state == apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES || state == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION {
		const format = "%d, in an unknown state while the records are closed"
		fields.addField("Hosts", fmt.Sprintf(format, status.HostCount))
		fields.addField("Store nodes", fmt.Sprintf(format, status.StoreCount))
		fields.addField("Disks", fmt.Sprintf(format, status.DiskCount))
		fields.addField("VMs", fmt.Sprintf(format, status.VmCount))
		return
	}
	fields.addField("Hosts", fmt.Sprintf("%d of %d connected, %d cordoned", status.ConnectedHostCount, status.HostCount, status.CordonedHostCount))
	fields.addField("Store nodes", fmt.Sprintf("%d of %d connected", status.ConnectedStoreCount, status.StoreCount))
	disks := fmt.Sprintf("%d, with %d of %d segments degraded", status.DiskCount, status.DegradedSegmentCount, status.SegmentCount)
	if status.UnreportedSegmentCount > 0 {
		// It must not match a script's search for "0 of N segments degraded".
		disks = fmt.Sprintf("%d, with %d segments: %d not yet reported to the new leader, %d known to be degraded",
			status.DiskCount, status.SegmentCount, status.UnreportedSegmentCount, status.DegradedSegmentCount-status.UnreportedSegmentCount)
	}
	fields.addField("Disks", disks)
	vms := fmt.Sprintf("%d of %d running, %d paused, %d lost", status.RunningVmCount, status.VmCount, status.PausedVmCount, status.LostVmCount)
	if status.UnreachableVmCount > 0 {
		vms += fmt.Sprintf(", %d unreachable", status.UnreachableVmCount)
	}
	fields.addField("VMs", vms)
	for _, feature := range status.Features {
		if !feature.IsEnabled {
			fields.addField("Upgrade", fmt.Sprintf("%s waits for %d nodes, such as %s", feature.Name, feature.BlockingNodeCount, strings.Join(feature.BlockingNodes, ", ")))
		}
	}
	for _, cause := range status.Refusals {
		fields.addField("Refused", cause)
	}
	if unlistedCount := int(status.RefusedNodeCount) - len(status.Refusals); unlistedCount > 0 {
		fields.addField("Refused", fmt.Sprintf("%d more nodes", unlistedCount))
	}
}
