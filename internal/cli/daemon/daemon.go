// Package daemon is what the run commands of all roles share: settings, credentials, logs and metrics.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"drainless/internal/cli"
	"drainless/internal/platform/listeners"
	"drainless/internal/platform/logqueue"
	"drainless/internal/platform/realtime"
	"drainless/internal/platform/settings"
	"drainless/internal/platform/telemetry"
	"drainless/internal/platform/version"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// niceValues give an agent the CPU weight of 9 guest threads, and what serves many agents that of 28.
var niceValues = map[pki.Role]int{pki.RoleHost: -10, pki.RoleStore: -15, pki.RoleController: -15}

// Dependencies is what every daemon gets from the common flags.
type Dependencies struct {
	Transport   *transport.Transport
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// FlushLog returns once Logger has written its lines.
	FlushLog func()
	// Telemetry is nil without --metrics-listen.
	Telemetry *telemetry.Endpoint
	// TestFlags is zero without Role.HasTestHooks.
	TestFlags TestFlags
}

// RunFunc serves until ctx ends.
type RunFunc func(ctx context.Context) error

// WithListener returns a RunFunc that also serves address, the value of the flag with flagName, while run runs.
func (run RunFunc) WithListener(flagName, address string, serve func(context.Context, net.Listener) error) RunFunc {
	return func(ctx context.Context) error {
		listener, err := listeners.Listen(address)
		if err != nil {
			return fmt.Errorf("--%s: %w", flagName, err)
		}
		ctx, cancel := context.WithCancel(ctx)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return serve(ctx, listener) })
		group.Go(func() error {
			defer cancel()
			return run(ctx)
		})
		return group.Wait()
	}
}

// Role is one kind of daemon.
type Role struct {
	Name      pki.Role
	BindFlags func(*pflag.FlagSet)
	// Prepare starts nothing. Its error is an invalid setting.
	Prepare func(Dependencies) (RunFunc, error)
	// CheckRestart, if not nil, follows Prepare. It fails if a restart of the running daemon would interrupt the cluster.
	CheckRestart func(context.Context) error
	// WrapRun, if not nil, returns what runs in place of the daemon with all its listeners.
	WrapRun func(RunFunc) RunFunc
	// HasTestHooks states that Prepare implements TestFlags. Otherwise any of them executes the test build.
	HasTestHooks bool
}

// NewCommand returns the role's command group, with its run command.
func (role Role) NewCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a " + string(role.Name) + " daemon", Args: cli.CheckArguments}
	flags := command.Flags()
	role.BindFlags(flags)
	configPath := flags.String("config", "", "YAML file whose '"+string(role.Name)+"' section sets these flags (default: $"+settings.FileVariable+")")
	isDryRun := flags.Bool("dry-run", false, "check and print the settings, and exit")
	var isRestartCheck bool
	if role.CheckRestart != nil {
		flags.BoolVar(&isRestartCheck, "check-restart", false, "exit with 1 if a restart of the running daemon would leave no leader, and otherwise with 0")
	}
	pkiDirectory := flags.String("pki-directory", "", "directory of the node's certificate and keys; the certificate names the node (required)")
	metricsAddress := flags.String("metrics-listen", "", "address of /metrics, /healthz and /readyz, over HTTP with no authentication (default: none)")
	var testFlags TestFlags
	testFlags.bind(flags, role.Name)
	var level slog.Level
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")

	command.Annotations = map[string]string{cli.ExecAnnotation: cli.TestingProgram}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := cmp.Or(applySettings(flags, role.Name, *configPath), testFlags.validate()); err != nil {
			return cli.NewUsageError(err)
		}
		if testFlags != (TestFlags{}) && !role.HasTestHooks {
			return cli.ExecProgram(cli.TestingProgram)
		}
		cli.UnlockMainThread()
		slog.SetDefault(NewLogger(command, level))
		signalContext, stopSignals := catchAndLogSignals(command.Context())
		defer stopSignals()
		command.SetContext(signalContext)
		if *pkiDirectory == "" {
			return cli.FormatUsageError(`required flag "pki-directory" not set, on the command line, in the environment or in --config`)
		}
		// A reload and a check must end at once. At a boot, the clock may not be set yet, nor a file system mounted.
		replace := flags.Lookup("replace")
		mayWait := !*isDryRun && !isRestartCheck && (replace == nil || replace.Value.String() != "true")
		// The units have a settings file, and are not restarted after a usage error. A mistyped command line fails at once.
		waitsForFiles := mayWait && getSettingsPath(*configPath) != ""
		if waitsForFiles && waitForFiles(command.Context(), func() error { _, err := pki.Load(*pkiDirectory); return err }) != nil ||
			mayWait && waitForValidity(command.Context(), *pkiDirectory, slog.Default()) != nil {
			return nil //nolint:nilerr // A signal has ended the daemon.
		}
		credentials, err := cli.LoadCredentials(*pkiDirectory, role.Name)
		if err != nil {
			return err
		}
		directLogger := NewLogger(command, level).With("node", credentials.Identity().Name)
		logQueue := logqueue.New(command.ErrOrStderr(), func(lineCount uint64) { directLogger.Warn("log lines were dropped", "line_count", lineCount) })
		command.SetErr(logQueue)
		logger := NewLogger(command, level).With("node", credentials.Identity().Name)
		slog.SetDefault(logger)
		dependencies := Dependencies{Transport: transport.New(credentials, nil), Credentials: credentials, Logger: logger, FlushLog: logQueue.Flush, TestFlags: testFlags}
		if *metricsAddress != "" {
			dependencies.Telemetry = newTelemetryEndpoint(credentials)
			dependencies.Telemetry.Register(telemetry.NewCounter("dropped_log_lines_total", "Lines that standard error did not accept in time.", logQueue.GetDroppedCount))
		}
		run, err := role.Prepare(dependencies)
		if err != nil && waitsForFiles && waitForFiles(command.Context(), func() error { run, err = role.Prepare(dependencies); return err }) != nil {
			return nil //nolint:nilerr // A signal has ended the daemon.
		}
		if err != nil {
			return cli.NewUsageError(err)
		}
		if isRestartCheck {
			return role.CheckRestart(command.Context())
		}
		if *isDryRun {
			return printSettings(command, credentials.Identity())
		}
		openRevocationFile(flags, credentials, logger)
		if dependencies.Telemetry != nil {
			run = run.WithListener("metrics-listen", *metricsAddress, func(ctx context.Context, listener net.Listener) error {
				logger.Info("serving metrics", "address", listener.Addr().String())
				return dependencies.Telemetry.Serve(ctx, listener)
			})
		}

		if role.WrapRun != nil {
			run = role.WrapRun(run)
		}
		if err := realtime.RaiseWeight(niceValues[role.Name]); err != nil {
			logger.Info("the daemon has a normal CPU weight, so it is slower on a busy machine", "error", err)
		}
		// Sockets, and the files of a VMM, take their mode from the umask alone.
		syscall.Umask(0o077)
		if err := run(command.Context()); command.Context().Err() == nil || !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	return cli.NewGroupCommand(string(role.Name), command.Short, command)
}

// openRevocationFile keeps the revoked certificates in the daemon's directory, if it has one.
func openRevocationFile(flags *pflag.FlagSet, credentials *pki.Credentials, logger *slog.Logger) {
	directory := cmp.Or(flags.Lookup("data-directory"), flags.Lookup("runtime-directory"))
	if directory == nil || directory.Value.String() == "" {
		return
	}
	if err := credentials.GetRevocations().OpenFile(filepath.Join(directory.Value.String(), "revocations")); err != nil {
		logger.Warn("cannot read all revoked certificates; a controller will send them again", "error", err)
	}
}

func newTelemetryEndpoint(credentials *pki.Credentials) *telemetry.Endpoint {
	endpoint, identity := telemetry.NewEndpoint(), credentials.Identity()
	endpoint.Register(telemetry.CollectorFunc(func(gauges telemetry.GaugeWriter) {
		gauges.Write("node_info", "Always 1.", 1, "node", identity.Name, "role", string(identity.Role), "version", version.GetProgram())
		gauges.Write("certificate_expiry_timestamp_seconds", "When the node's certificate or one of its issuers expires.",
			float64(credentials.GetExpiryTime().Unix()))
	}))
	return endpoint
}

// NewLogger logs to standard error, in the format of --output.
func NewLogger(command *cobra.Command, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if cli.IsJSONOutput(command) {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}
