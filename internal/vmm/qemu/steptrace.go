package qemu

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
)

// A destination's QEMU traces each change of its run state and each start of a disk, before it has
// any effect. That trace is the proof of a guest without a step that outlives both QEMU and its agent.

const (
	stepTraceFileName = "qemu.trace"
	// diskStartEventPattern allows for the suffixes that QEMU 11.1 has.
	diskStartEventPattern = "vhost_dev_start*"
	// maxStepProofBytes leaves room for a second line in the file's first page, so that a full
	// runtime directory cannot make QEMU drop that line.
	maxStepProofBytes = 1024
)

// stepProofPattern matches a trace whose only line is the end of the incoming migration.
var stepProofPattern = regexp.MustCompile(`^.*runstate_set current_run_state \d+ \(inmigrate\) new_state \d+ \(paused\)\n$`)

// createStepTraceFile returns nil for a cold start.
func createStepTraceFile(plan launchPlan) (*os.File, error) {
	if !plan.IsIncoming {
		return nil, nil
	}
	return os.OpenFile(filepath.Join(plan.Directory, stepTraceFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

// startStepTrace succeeds, and leaves no proof, if QEMU was built without these events or the trace backend "log".
func (i *instance) startStepTrace(ctx context.Context) error {
	var startEvents []struct{}
	err := i.qmp.execute(ctx, "trace-event-get-state", object{"name": diskStartEventPattern}, &startEvents)
	if err == nil && len(startEvents) == 0 {
		return nil
	} else if err == nil {
		_, err = i.runHumanCommand(ctx, "logfile /proc/self/fd/%d", stepTraceDescriptor)
	}
	// The event that gives the proof is enabled last.
	for _, name := range []string{diskStartEventPattern, "runstate_set"} {
		if err == nil {
			err = i.qmp.execute(ctx, "trace-event-set-state", object{"name": name, "enable": true}, nil)
		}
	}
	if isRefusal(err) {
		return nil
	}
	return err
}

// stopStepTrace follows a RESUME event. It keeps the guest from filling the runtime directory.
func (i *instance) stopStepTrace() {
	path := filepath.Join(i.directory, stepTraceFileName)
	if _, err := os.Lstat(path); err != nil {
		return
	}
	if _, err := i.runHumanCommand(context.Background(), "logfile %s", os.DevNull); err == nil {
		_ = os.Remove(path) // The file no longer grows.
	}
}

func hasStepProof(directory string) bool {
	file, err := os.Open(filepath.Join(directory, stepTraceFileName))
	if err != nil {
		return false
	}
	defer file.Close()
	trace := make([]byte, maxStepProofBytes)
	count, err := io.ReadFull(file, trace)
	return errors.Is(err, io.ErrUnexpectedEOF) && stepProofPattern.Match(trace[:count])
}

// proveNeverRan is for a QEMU whose monitor has closed. The trace counts only after the process's exit.
func proveNeverRan(directory string) bool {
	return hasStepProof(directory) && killProcess(directory) == nil && hasStepProof(directory)
}
