package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"drainless/internal/agent"
	"drainless/internal/agent/replacement"
	"drainless/internal/cli/daemon"
	"drainless/internal/cli/daemon/controllerrole"
	"drainless/internal/cli/daemon/hostrole"
	"drainless/internal/cli/daemon/storerole"
	"drainless/internal/controller"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/server"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/history"
	"drainless/internal/testing/storehooks"
)

// addFaultInjector returns the command of role with a fault injector on its links, if
// --fault-listen is set. installHooks then connects the injector to the role's own hooks.
func addFaultInjector(role daemon.Role, installHooks func(*fault.Injector, daemon.TestFlags)) *cobra.Command {
	prepare := role.Prepare
	role.HasTestHooks = true
	role.Prepare = func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		flags, credentials := dependencies.TestFlags, dependencies.Credentials
		if flags.FaultAddress == "" {
			return prepare(dependencies)
		}
		settings, err := fault.ParseSettings(cmp.Or(flags.FaultSettings, "{}"))
		if err != nil {
			return nil, fmt.Errorf("--fault-settings: %w", err)
		}
		injector := fault.NewInjector(credentials.Identity().Name)
		if err := injector.Apply(settings); err != nil {
			return nil, err
		}
		dependencies.Transport = transport.New(credentials, injector)
		installHooks(injector, flags)
		run, err := prepare(dependencies)
		return run.WithListener("fault-listen", flags.FaultAddress, func(ctx context.Context, listener net.Listener) error {
			dependencies.Logger.Warn("fault injection is enabled", "address", listener.Addr().String())
			return injector.Serve(ctx, listener, credentials)
		}), err
	}
	return role.NewCommand()
}

func newControllerCommand() *cobra.Command {
	return addFaultInjector(controllerrole.New(&controller.Config{}), func(*fault.Injector, daemon.TestFlags) {})
}

func newHostCommand() *cobra.Command {
	var config agent.Config
	return addFaultInjector(hostrole.New(&config), func(injector *fault.Injector, _ daemon.TestFlags) {
		if config.LibvirtURI != "" {
			reportLibvirtSteps()
		}
		config.OnReplacementStep = func(step replacement.Step) { fault.ReachReplacementStep(config.RuntimeDirectory, string(step)) }
		config.OnPhase = func(event agent.PhaseEvent) {
			injector.ReachPhase(fault.PhaseEvent{
				Phase: fault.Phase(event.Phase), VMName: event.VMName, AttemptID: event.AttemptID, Source: event.Source, Destination: event.Destination,
			})
		}
	})
}

func newStoreCommand() *cobra.Command {
	var config server.Config
	role := storerole.New(&config)
	prepare := role.Prepare
	role.Prepare = func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		run, err := prepare(dependencies)
		historyDirectory := dependencies.TestFlags.HistoryDirectory
		if historyDirectory == "" {
			return run, err
		}
		return func(ctx context.Context) error {
			recorder, err := history.NewReplicaWriter(historyDirectory, dependencies.Credentials.Identity().Name)
			if err != nil {
				return fmt.Errorf("--history-directory %q: %w", historyDirectory, err)
			}
			config.Hooks.Recorder = storehooks.Recorder{Writer: recorder}
			return errors.Join(run(ctx), recorder.Close())
		}, err
	}
	return addFaultInjector(role, func(injector *fault.Injector, flags daemon.TestFlags) {
		config.Hooks.Delayer = storehooks.NewDelayQueue(injector)
		if flags.HasVolatileWrites {
			config.Hooks.WrapFileSystem = storehooks.NewVolatileFileSystem
		}
	})
}
