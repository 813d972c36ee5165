package cli

import (
	"context"

	"github.com/spf13/cobra"

	"drainless/internal/agent"
	"drainless/internal/controller"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/server"
	"drainless/internal/testing/fault"
)

func newControllerRunCommand() *cobra.Command {
	var config controller.Config
	return newDaemonCommand(pki.RoleController, "Run a controller", config.BindFlags, func(dependencies daemonDependencies) (runFunc, error) {
		config.Transport, config.Credentials = dependencies.transport, dependencies.credentials
		config.Logger, config.Telemetry = dependencies.logger, dependencies.telemetry
		return func(ctx context.Context) error { return controller.Run(ctx, config) }, config.Validate()
	})
}

func newHostRunCommand() *cobra.Command {
	var config agent.Config
	return newDaemonCommand(pki.RoleHost, "Run a host agent", config.BindFlags, func(dependencies daemonDependencies) (runFunc, error) {
		config.Transport, config.Credentials = dependencies.transport, dependencies.credentials
		config.OnPhase = func(event agent.PhaseEvent) {
			dependencies.injector.ReachPhase(fault.PhaseEvent{
				Phase: fault.Phase(event.Phase), VMName: event.VMName, AttemptID: event.AttemptID, Source: event.Source, Destination: event.Destination,
			})
		}
		config.Logger, config.Telemetry = dependencies.logger, dependencies.telemetry
		return func(ctx context.Context) error { return agent.Run(ctx, config) }, config.Validate()
	})
}

func newStoreRunCommand() *cobra.Command {
	var config server.Config
	return newDaemonCommand(pki.RoleStore, "Run a store node", config.BindFlags, func(dependencies daemonDependencies) (runFunc, error) {
		config.Transport, config.Credentials, config.Injector = dependencies.transport, dependencies.credentials, dependencies.injector
		config.Logger, config.Telemetry = dependencies.logger, dependencies.telemetry
		return func(ctx context.Context) error { return server.Run(ctx, config) }, config.Validate()
	})
}
