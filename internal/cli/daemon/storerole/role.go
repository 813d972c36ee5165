// Package storerole connects the store node to its command line.
package storerole

import (
	"context"

	"drainless/internal/cli/daemon"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/server"
)

// New returns the role that completes config from the flags and runs it.
func New(config *server.Config) daemon.Role {
	prepare := func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		config.Transport, config.Credentials = dependencies.Transport, dependencies.Credentials
		config.Logger, config.Telemetry = dependencies.Logger, dependencies.Telemetry
		config.OwnsProcess = true
		return func(ctx context.Context) error { return server.Run(ctx, *config) }, config.Validate()
	}
	return daemon.Role{Name: pki.RoleStore, BindFlags: config.BindFlags, Prepare: prepare}
}
