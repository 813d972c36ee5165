package commands

import (
	"context"
	"errors"
	"os"
	"os/exec"

	"drainless/internal/testing/bench"
)

// runIsolated runs this command again in a new network namespace, and exits with its code if it fails.
func runIsolated(ctx context.Context) error {
	err := bench.RunIsolated(ctx, os.Args[1:], os.Stdout, os.Stderr)
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.Exited() {
		os.Exit(exit.ExitCode()) // It has printed its error.
	}
	return err
}
