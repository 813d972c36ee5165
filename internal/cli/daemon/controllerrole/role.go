// Package controllerrole connects the controller to its command line.
package controllerrole

import (
	"context"

	"drainless/internal/cli/daemon"
	"drainless/internal/controller"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/pki"
)

// New returns the role that completes config from the flags and runs it.
func New(config *controller.Config) daemon.Role {
	prepare := func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		config.Transport, config.Credentials = dependencies.Transport, dependencies.Credentials
		config.Logger, config.FlushLog, config.Telemetry = dependencies.Logger, dependencies.FlushLog, dependencies.Telemetry
		return func(ctx context.Context) error { return controller.Run(ctx, *config) }, config.Validate()
	}
	checkRestart := func(ctx context.Context) error { return etcd.CheckRestart(ctx, config.Credentials, config.EtcdCluster) }
	return daemon.Role{Name: pki.RoleController, BindFlags: config.BindFlags, Prepare: prepare, CheckRestart: checkRestart}
}
