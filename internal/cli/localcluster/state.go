// Package localcluster is the directory of the cluster that "drainless cluster up" runs.
// Its supervisor writes it, and operator commands find the controllers through it.
package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/platform/filelock"
)

const (
	// StateVersion is the version of the state file.
	StateVersion  = 1
	stateFileName = "cluster.json"
	// lockFileName marks a directory as a cluster's. The supervisor holds a POSIX
	// lock on it, which also tells others its process id.
	lockFileName = "supervisor.lock"
)

// ErrNoCluster reports that no supervisor has ever run in a directory.
var ErrNoCluster = errors.New("the directory contains no cluster")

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
	Version int `json:"version"`
	// Settings are the supervisor's own.
	Settings            json.RawMessage `json:"settings"`
	ControllerAddresses []string        `json:"controller_addresses"`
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
	if state.Version != StateVersion {
		return State{}, fmt.Errorf("%s has format version %d, expected %d", path, state.Version, StateVersion)
	}
	pid, err := GetSupervisorPID(directory)
	if pid != state.SupervisorPID {
		state.SupervisorPID, state.IsReady, state.Nodes = 0, false, nil
	}
	return state, err
}

// WriteState replaces the state file atomically and durably: without the base
// port in it, the nodes' data would be unusable.
func WriteState(directory string, state State) error {
	contents, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(filepath.Join(directory, stateFileName), atomicfile.WriteBytes(contents))
}

// GetSupervisorPID returns zero if no supervisor runs. The supervisor itself
// must not call it, because closing any descriptor of the file drops its lock.
func GetSupervisorPID(directory string) (int, error) {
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

// LockDirectory makes this process the only user of directory until the file is closed.
func LockDirectory(directory string) (*os.File, error) {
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

// ClaimDirectory creates directory and its lock file. It refuses a directory
// with other contents, since DeleteCluster would remove them.
func ClaimDirectory(directory string) error {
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
	lock, err := LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(directory)
}

// OperatorName is the name in the operator's certificate.
const OperatorName = "operator"

// GetLogDirectory returns the directory of the nodes' logs.
func GetLogDirectory(directory string) string { return filepath.Join(directory, "logs") }

// GetOperatorDirectory returns the directory of the operator's credentials.
func GetOperatorDirectory(directory string) string {
	return GetCredentialsDirectory(directory, OperatorName)
}

// GetCredentialsDirectory returns the directory of the credentials of the node with name.
func GetCredentialsDirectory(directory, name string) string {
	return filepath.Join(directory, "pki", name)
}
