package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"syscall"
	"time"

	"drainless/internal/cli/localcluster"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
)

// publishInterval bounds the age of the process ids in a State.
const publishInterval = 250 * time.Millisecond

// StartSupervisor starts a detached process that runs a cluster in directory,
// and returns once the cluster is ready. If ctx ends first, it stops that process.
func StartSupervisor(ctx context.Context, directory string, settings Settings) error {
	if err := localcluster.ClaimDirectory(directory); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	settingsJSON, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	logDirectory := localcluster.GetLogDirectory(directory)
	if err := os.MkdirAll(logDirectory, 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(logDirectory, "supervisor.log"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, "cluster", "supervise", "--", directory, string(settingsJSON))
	command.Dir, command.Stderr, command.SysProcAttr = "/", logFile, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // The log has the cause.
	}()
	for {
		select {
		case <-exited:
			return fmt.Errorf("the cluster did not start; %s ends with:\n%s", logFile.Name(), ReadLogTail(logFile.Name()))
		case <-ctx.Done():
			_ = command.Process.Signal(syscall.SIGTERM) // It fails only if the process has exited.
			<-exited
			return fmt.Errorf("the cluster was stopped before it was ready; the logs are in %s: %w", logDirectory, context.Cause(ctx))
		case <-time.After(statusInterval):
		}
		if state, err := localcluster.ReadState(directory); err == nil && state.IsReady && state.SupervisorPID == command.Process.Pid {
			return nil
		}
	}
}

// StopSupervisor returns once no supervisor, and so no node or guest, runs in directory.
func StopSupervisor(ctx context.Context, directory string) error {
	pid, err := localcluster.GetSupervisorPID(directory)
	if err != nil || pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil && err != syscall.ESRCH {
		return fmt.Errorf("signal the supervisor, process %d: %w", pid, err)
	}
	for {
		if currentPID, err := localcluster.GetSupervisorPID(directory); err != nil || currentPID != pid {
			return err
		}
		if clock.Sleep(ctx, statusInterval) != nil {
			return fmt.Errorf("wait for the supervisor, process %d: %w", pid, context.Cause(ctx))
		}
	}
}

// RunSupervisor is the body of `drainless cluster supervise`. It runs the
// cluster and publishes its State until ctx ends.
func RunSupervisor(ctx context.Context, directory, settingsJSON string, logger *slog.Logger) (err error) {
	var settings Settings
	if err := json.Unmarshal([]byte(settingsJSON), &settings); err != nil {
		return fmt.Errorf("decode the cluster's settings: %w", err)
	}
	lock, err := localcluster.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster, err := Start(Config{
		Size: settings.Size, BasePort: settings.BasePort, Directory: directory, HistoryDirectory: settings.HistoryDirectory,
		Flags:        map[pki.Role][]string{pki.RoleHost: settings.listHostFlags()},
		EnableFaults: settings.StorageLatency > 0, Faults: settings.getFaults(),
		OnCrash: func(node *Node, err error) { logger.Warn("restarting a node", "node", node.Name, "error", err) },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	settings.BasePort = cluster.Plan.BasePort
	published := cluster.buildState(settings, false)
	if err := localcluster.WriteState(directory, published); err != nil {
		return err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	for {
		if state := cluster.buildState(settings, true); !reflect.DeepEqual(state, published) {
			// A full disk must not stop a running cluster.
			if err := localcluster.WriteState(directory, state); err != nil {
				logger.Error("cannot publish the cluster's state", "error", err)
			}
			published = state
		}
		if clock.Sleep(ctx, publishInterval) != nil {
			return nil
		}
	}
}

func (c *Cluster) buildState(settings Settings, isReady bool) localcluster.State {
	settingsJSON, _ := json.Marshal(settings) // Settings has only strings and integers.
	state := localcluster.State{
		Version: localcluster.StateVersion, Settings: settingsJSON, ControllerAddresses: c.Plan.GetControllerAddresses(),
		SupervisorPID: os.Getpid(), IsReady: isReady,
	}
	for _, node := range c.Nodes {
		state.Nodes = append(state.Nodes, localcluster.NodeState{Name: node.Name, Address: node.Address, PID: node.GetPID(), CrashCount: node.GetCrashCount()})
	}
	return state
}
