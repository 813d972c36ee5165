package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"drainless/internal/agent"
	"drainless/internal/controller"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/server"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/history"
	"drainless/internal/testing/storehooks"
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
	var historyDirectory string
	var hasVolatileWrites bool
	bindFlags := func(flags *pflag.FlagSet) {
		config.BindFlags(flags)
		flags.StringVar(&historyDirectory, "history-directory", "", "record accepted and rejected epochs there, for drainless check")
		flags.BoolVar(&hasVolatileWrites, "volatile-writes", false, "keep unsynced writes in memory, so that SIGKILL acts as a power loss (needs --fault-listen)")
	}
	run := func(ctx context.Context) error {
		if historyDirectory == "" {
			return server.Run(ctx, config)
		}
		recorder, err := history.NewReplicaWriter(historyDirectory, config.Credentials.Identity().Name)
		if err != nil {
			return fmt.Errorf("--history-directory %q: %w", historyDirectory, err)
		}
		config.Hooks.Recorder = recorder
		return errors.Join(server.Run(ctx, config), recorder.Close())
	}
	return newDaemonCommand(pki.RoleStore, "Run a store node", bindFlags, func(dependencies daemonDependencies) (runFunc, error) {
		config.Transport, config.Credentials = dependencies.transport, dependencies.credentials
		config.Logger, config.Telemetry = dependencies.logger, dependencies.telemetry
		if dependencies.injector != nil {
			config.Hooks.Delayer = storehooks.NewDelayQueue(dependencies.injector)
		} else if hasVolatileWrites {
			return nil, errors.New("--volatile-writes needs --fault-listen")
		}
		if hasVolatileWrites {
			config.Hooks.WrapFileSystem = storehooks.NewVolatileFileSystem
		}
		return run, config.Validate()
	})
}
