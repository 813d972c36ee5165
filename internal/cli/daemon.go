package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"drainless/internal/fault"
	"drainless/internal/pki"
	"drainless/internal/processors"
	"drainless/internal/transport"
)

// daemonDependencies is what every daemon gets from the common flags.
type daemonDependencies struct {
	transport   *transport.Transport
	credentials *pki.Credentials
	injector    *fault.Injector
	logger      *slog.Logger
}

// newDaemonCommand returns the run command of role.
func newDaemonCommand(role pki.Role, summary string, bindFlags func(*pflag.FlagSet), run func(context.Context, daemonDependencies) error) *cobra.Command {
	command := &cobra.Command{Use: "run", Short: summary, Args: checkArguments}
	flags := command.Flags()
	bindFlags(flags)
	pkiDirectory := bindRequiredFlag(command, "pki-directory", "directory of the node's certificate and keys; the certificate names the node")
	faultAddress := flags.String("fault-listen", "", "address at which operators may inject faults, for tests (default: none)")
	faultSettings := flags.String("fault-settings", "", "faults in force from the start, as JSON; needs --fault-listen")
	var level slog.Level
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")

	command.RunE = func(command *cobra.Command, _ []string) error {
		credentials, err := loadCredentials(*pkiDirectory, role)
		if err != nil {
			return err
		}
		name := credentials.Identity().Name
		injector, err := newInjector(name, *faultAddress, *faultSettings)
		if err != nil {
			return err
		}
		logger := newLogger(command, level).With("node", name)
		slog.SetDefault(logger)

		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		group, ctx := errgroup.WithContext(ctx)
		nodeTransport := transport.New(credentials, nil)
		if injector != nil {
			listener, err := net.Listen("tcp", *faultAddress)
			if err != nil {
				return fmt.Errorf("--fault-listen: %w", err)
			}
			logger.Warn("fault injection is enabled", "address", listener.Addr().String())
			group.Go(func() error { return injector.Serve(ctx, listener, credentials) })
			nodeTransport = transport.New(credentials, injector)
		}
		if role != pki.RoleController {
			group.Go(func() error { processors.Govern(ctx); return nil })
		}
		group.Go(func() error {
			defer cancel()
			return run(ctx, daemonDependencies{nodeTransport, credentials, injector, logger})
		})
		if err := group.Wait(); command.Context().Err() == nil || !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	return command
}

// newInjector returns nil unless the daemon was started for fault injection.
func newInjector(nodeName, faultAddress, settingsJSON string) (*fault.Injector, error) {
	if faultAddress == "" {
		if settingsJSON != "" {
			return nil, formatUsageError("--fault-settings needs --fault-listen")
		}
		return nil, nil
	}
	settings, err := fault.ParseSettings(cmp.Or(settingsJSON, "{}"))
	if err != nil {
		return nil, formatUsageError("--fault-settings: %w", err)
	}
	injector := fault.NewInjector(nodeName)
	return injector, injector.Apply(settings)
}

// newLogger logs to standard error, in the format of --output.
func newLogger(command *cobra.Command, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if isJSONOutput(command) {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}
