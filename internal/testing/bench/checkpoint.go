package bench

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
)

const (
	checkpointName    = "checkpoint.json"
	checkpointVersion = 1
)

// runState is how far a run has come. With external faults, machine 0 keeps it
// in the history directory, and continues from it when it is started again.
type runState struct {
	Version  int    `json:"version"`
	RunID    uint64 `json:"run_id"`
	PlanHash uint64 `json:"plan_hash"`
	// Start and End bound the measurement: the wave, or the load of a control run.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// RoundCount counts the finished rounds.
	RoundCount       int `json:"round_count"`
	EmptiedHostCount int `json:"emptied_host_count"`
	PeakOpenCount    int `json:"peak_open_count"`
	// WaveDuration is from Start until the last host was emptied.
	WaveDuration time.Duration `json:"wave_duration_ns"`
}

// getCheckpointPath returns an empty path if the run keeps no checkpoint.
func (options *Options) getCheckpointPath() string {
	if !options.HasExternalFaults || options.Layout == nil || options.HistoryDirectory == "" {
		return ""
	}
	return filepath.Join(options.HistoryDirectory, checkpointName)
}

// loadCheckpoint returns nil if there is no interrupted run to continue.
func (options *Options) loadCheckpoint() (*runState, error) {
	path := options.getCheckpointPath()
	if path == "" {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var state runState
	if err = cmp.Or(err, json.Unmarshal(data, &state)); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if state.Version != checkpointVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, state.Version, checkpointVersion)
	}
	if state.PlanHash != options.Layout.GetHash() {
		return nil, fmt.Errorf("%s belongs to a run with another scenario or machine list; name a new --history directory", path)
	}
	return &state, nil
}

// saveCheckpoint durably replaces the checkpoint, if the run keeps one.
func (options *Options) saveCheckpoint(state runState) error {
	path := options.getCheckpointPath()
	if path == "" {
		return nil
	}
	state.Version, state.PlanHash = checkpointVersion, options.Layout.GetHash()
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(path, atomicfile.WriteBytes(data))
}

func (options *Options) removeCheckpoint() error {
	return os.RemoveAll(options.getCheckpointPath())
}
