package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/platform/filelock"
	"drainless/internal/testing/fault"
)

const (
	stateVersion  = 1
	stateFileName = "cluster.json"
	// lockFileName marks a directory as a cluster's. The supervisor holds a POSIX
	// lock on it, which also tells others its process id.
	lockFileName = "supervisor.lock"
)

// ErrNoCluster reports that no supervisor has ever run in a directory.
var ErrNoCluster = errors.New("the directory contains no cluster")

// Settings define a supervised cluster.
type Settings struct {
	Size Size `json:"size"`
	// BasePort is zero until the first start has selected it.
	BasePort         int           `json:"base_port"`
	HistoryDirectory string        `json:"history_directory"`
	ImageDirectory   string        `json:"image_directory"`
	StorageLatency   time.Duration `json:"storage_latency_ns"`
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	_, err := NewPlan(s.Size, cmp.Or(s.BasePort, firstAutomaticPort), nil)
	return cmp.Or(err, s.getFaults().Validate())
}

func (s Settings) getFaults() fault.Settings {
	return fault.Settings{Storage: fault.StorageLatency{Latency: s.StorageLatency}}
}

// NodeState is the supervisor's view of one node.
type NodeState struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// PID is zero while the node is down.
	PID        int `json:"pid"`
	CrashCount int `json:"crash_count"`
}

// State is what a supervisor publishes in its directory.
type State struct {
	Version             int      `json:"version"`
	Settings            Settings `json:"settings"`
	ControllerAddresses []string `json:"controller_addresses"`
	// The remaining fields are zero unless the supervisor that wrote them still runs.
	SupervisorPID int         `json:"supervisor_pid"`
	IsReady       bool        `json:"is_ready"`
	Nodes         []NodeState `json:"nodes"`
}

// IsRunning reports whether the cluster has a supervisor.
func (s State) IsRunning() bool { return s.SupervisorPID != 0 }

// ReadState returns the state of the supervised cluster in directory, or ErrNoCluster.
func ReadState(directory string) (State, error) {
	path := filepath.Join(directory, stateFileName)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, ErrNoCluster
	}
	if err != nil {
		return State{}, err
	}
	var state State
	if err := json.Unmarshal(contents, &state); err != nil {
		return State{}, fmt.Errorf("decode %s: %w", path, err)
	}
	if state.Version != stateVersion {
		return State{}, fmt.Errorf("%s has format version %d, expected %d", path, state.Version, stateVersion)
	}
	pid, err := getSupervisorPID(directory)
	if pid != state.SupervisorPID {
		state.SupervisorPID, state.IsReady, state.Nodes = 0, false, nil
	}
	return state, err
}

// writeState replaces the state file atomically and durably: without the base
// port in it, the nodes' data would be unusable.
func writeState(directory string, state State) error {
	contents, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(filepath.Join(directory, stateFileName), atomicfile.WriteBytes(contents))
}

// getSupervisorPID returns zero if no supervisor runs. The supervisor itself
// must not call it, because closing any descriptor of the file drops its lock.
func getSupervisorPID(directory string) (int, error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return filelock.GetHolder(int(file.Fd()))
}

// lockDirectory makes this process the only user of directory until the file is closed.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := filelock.Acquire(int(file.Fd())); err != nil {
		file.Close()
		return nil, fmt.Errorf("another supervisor runs in %s: %w", directory, err)
	}
	return file, nil
}

// claimDirectory creates directory and its lock file. It refuses a directory
// with other contents, since DeleteCluster would remove them.
func claimDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, lockFileName)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty and contains no cluster; choose a new or empty directory", directory)
	}
	return os.WriteFile(path, nil, 0o600)
}

// DeleteCluster removes the directory of a supervised cluster that is stopped.
func DeleteCluster(directory string) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(directory)
}
