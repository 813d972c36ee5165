// Package bench runs a scenario on a real cluster, checks its history and
// reports its figures. docs/development/benchmark.md defines the figures and the report.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/scenario"
)

const (
	// DefaultControlDuration is the length of a control run.
	DefaultControlDuration = 30 * time.Second

	baseStallTimeout = time.Minute
	// minMemoryBytesPerSecond is the slowest memory transfer that is not taken for a hang.
	minMemoryBytesPerSecond = 16 << 20
	// maxSequentialRequests bounds the storage round trips between two signs of progress.
	maxSequentialRequests = 8
)

// Options describes one run. Config.PrintLine is set by Run and Serve.
type Options struct {
	machine.Config
	// Name identifies the scenario in the report.
	Name    string
	Handoff apiv1.HandoffMode
	// ControlDuration, if not zero, replaces the wave by that much load.
	ControlDuration time.Duration
	// HasExternalFaults declares faults that the injector does not know of.
	HasExternalFaults bool
	// StallTimeout ends a stage that makes no progress. Zero derives it from the scenario.
	StallTimeout time.Duration
	// Progress receives one line for each step.
	Progress io.Writer
	// RunBesideWave may be nil. It starts with the wave, and its context ends once the faults are healed. The run then waits for it.
	RunBesideWave func(context.Context, *apiclient.Client)
}

// Validate creates the directories that options names, and returns an error
// that names the first flag whose value is unusable.
func (options *Options) Validate() error {
	if options.StallTimeout < 0 {
		return fmt.Errorf("--stall-timeout is %s, expected a positive duration", options.StallTimeout)
	}
	if err := options.Config.Validate(); err != nil || options.HistoryDirectory == "" || options.Index > 0 {
		return err
	}
	if saved, err := options.loadCheckpoint(); err != nil || saved != nil {
		return err
	}
	switch _, _, err := catalog.ListFiles(options.HistoryDirectory); {
	case errors.Is(err, catalog.ErrNoFiles):
		return nil
	case err != nil:
		return fmt.Errorf("--history %s: %w", options.HistoryDirectory, err)
	}
	return fmt.Errorf("--history %s has the records of another run; name a new or empty directory", options.HistoryDirectory)
}

func (options *Options) isControl() bool { return options.ControlDuration > 0 }

func (options *Options) getHandoffOptions() *apiv1.HandoffOptions {
	if options.Handoff == apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
		return &apiv1.HandoffOptions{Mode: options.Handoff}
	}
	return &apiv1.HandoffOptions{Mode: options.Handoff, MaxPauseNs: int64(options.Scenario.Wave.MaxPause)}
}

// selectFaults returns the faults that the run injects. A control run has only
// those that involve a store node and fall within its duration.
func (options *Options) selectFaults() []scenario.Fault {
	return slices.DeleteFunc(slices.Clone(options.Scenario.Faults), func(planned scenario.Fault) bool {
		isOnStore := planned.Target.Role == pki.RoleStore || planned.Peer.Role == pki.RoleStore
		return options.isControl() && (!isOnStore || planned.Phase != "" || planned.At >= options.ControlDuration)
	})
}

// getStallTimeout allows for the longest wait that the scenario itself can cause.
func (options *Options) getStallTimeout() time.Duration {
	if options.StallTimeout > 0 {
		return options.StallTimeout
	}
	storage := options.Scenario.Storage
	timeout := baseStallTimeout + maxSequentialRequests*(storage.Latency+storage.TailMax)
	var faultTime, memoryTime time.Duration
	for _, planned := range options.selectFaults() {
		faultTime = max(faultTime, planned.Duration+maxSequentialRequests*planned.Latency)
	}
	for _, group := range options.Scenario.Groups {
		openCount := uint64(min(group.Count, options.Scenario.Wave.Concurrency))
		memoryTime += time.Duration(min(openCount*group.MemoryBytes/minMemoryBytesPerSecond, 3600)) * time.Second
	}
	if options.HasExternalFaults {
		faultTime += machine.SilenceTimeout
	}
	return timeout + faultTime + memoryTime
}
