package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/processors"
	"drainless/internal/platform/settings"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/fault"
)

// daemonDependencies is what every daemon gets from the common flags.
type daemonDependencies struct {
	transport   *transport.Transport
	credentials *pki.Credentials
	injector    *fault.Injector
	logger      *slog.Logger
	// telemetry is nil without --metrics-listen.
	telemetry *telemetry.Endpoint
}

// runFunc serves until ctx ends.
type runFunc func(ctx context.Context) error

// newDaemonCommand returns the run command of role. An error of prepare is an invalid setting.
func newDaemonCommand(role pki.Role, summary string, bindFlags func(*pflag.FlagSet), prepare func(daemonDependencies) (runFunc, error)) *cobra.Command {
	command := &cobra.Command{Use: "run", Short: summary, Args: checkArguments}
	flags := command.Flags()
	bindFlags(flags)
	configPath := flags.String("config", "", "YAML file whose '"+string(role)+"' section sets these flags (default: $"+settings.FileVariable+")")
	isDryRun := flags.Bool("dry-run", false, "check and print the settings, and exit")
	pkiDirectory := flags.String("pki-directory", "", "directory of the node's certificate and keys; the certificate names the node (required)")
	metricsAddress := flags.String("metrics-listen", "", "address of /metrics, /healthz and /readyz, over HTTP with no authentication (default: none)")
	faultAddress := flags.String("fault-listen", "", "address at which operators may inject faults, for tests (default: none)")
	faultSettings := flags.String("fault-settings", "", "faults in force from the start, as JSON; needs --fault-listen")
	var level slog.Level
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := applySettings(flags, role, *configPath); err != nil {
			return newUsageError(err)
		}
		if *pkiDirectory == "" {
			return formatUsageError(`required flag "pki-directory" not set, on the command line, in the environment or in --config`)
		}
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
		dependencies := daemonDependencies{transport: transport.New(credentials, nil), credentials: credentials, injector: injector, logger: logger}
		if injector != nil {
			dependencies.transport = transport.New(credentials, injector)
		}
		if *metricsAddress != "" {
			dependencies.telemetry = newTelemetryEndpoint(credentials)
		}
		run, err := prepare(dependencies)
		if err != nil {
			return newUsageError(err)
		}
		if *isDryRun {
			return printSettings(command, credentials.Identity())
		}

		// Sockets, and the files of a VMM, take their mode from the umask alone.
		syscall.Umask(0o077)
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		group, ctx := errgroup.WithContext(ctx)
		if dependencies.telemetry != nil {
			listener, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics-listen: %w", err)
			}
			logger.Info("serving metrics", "address", listener.Addr().String())
			group.Go(func() error { return dependencies.telemetry.Serve(ctx, listener) })
		}
		if injector != nil {
			listener, err := net.Listen("tcp", *faultAddress)
			if err != nil {
				return fmt.Errorf("--fault-listen: %w", err)
			}
			logger.Warn("fault injection is enabled", "address", listener.Addr().String())
			group.Go(func() error { return injector.Serve(ctx, listener, credentials) })
		}
		if role != pki.RoleController {
			group.Go(func() error { processors.AdjustMaxProcs(ctx); return nil })
		}
		group.Go(func() error {
			defer cancel()
			return run(ctx)
		})
		if err := group.Wait(); command.Context().Err() == nil || !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	return command
}

func newTelemetryEndpoint(credentials *pki.Credentials) *telemetry.Endpoint {
	endpoint, identity := telemetry.NewEndpoint(), credentials.Identity()
	endpoint.Register(telemetry.CollectorFunc(func(gauges telemetry.GaugeWriter) {
		gauges.Write("node_info", "Always 1.", 1, "node", identity.Name, "role", string(identity.Role), "version", getVersion())
		gauges.Write("certificate_expiry_timestamp_seconds", "When the node's certificate or one of its issuers expires.",
			float64(credentials.GetExpiryTime().Unix()))
	}))
	return endpoint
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
