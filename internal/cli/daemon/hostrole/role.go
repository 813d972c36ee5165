// Package hostrole connects the host agent to its command line.
package hostrole

import (
	"context"

	"drainless/internal/agent"
	"drainless/internal/cli/daemon"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/pki"
)

// New returns the role that completes config from the flags and runs it.
func New(config *agent.Config) daemon.Role {
	prepare := func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		config.Transport, config.Credentials = dependencies.Transport, dependencies.Credentials
		config.Logger, config.Telemetry = dependencies.Logger, dependencies.Telemetry
		return func(ctx context.Context) error {
			go processors.AdjustMaxProcs(ctx)
			return agent.Run(ctx, *config)
		}, config.Validate()
	}
	wrapRun := func(run daemon.RunFunc) daemon.RunFunc {
		return func(ctx context.Context) error { return config.RunWithPredecessor(ctx, run) }
	}
	return daemon.Role{Name: pki.RoleHost, BindFlags: config.BindFlags, Prepare: prepare, WrapRun: wrapRun}
}
