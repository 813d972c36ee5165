package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"drainless/internal/cli/localcluster"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// The environment variables that supply the defaults of the connection flags.
const (
	controllersVariable  = "DRAINLESS_CONTROLLERS"
	pkiDirectoryVariable = "DRAINLESS_PKI_DIRECTORY"
)

// leaderTimeout is how long a command waits while no controller leads.
const leaderTimeout = 15 * time.Second

// operatorFunc is the body of a command that calls the controllers.
type operatorFunc func(command *cobra.Command, client *apiclient.Client, arguments []string) error

// newOperatorCommand returns a command with the connection flags. The caller
// adds its own flags, and passes the body to setRun.
func newOperatorCommand(use, summary string) (command *cobra.Command, setRun func(operatorFunc) *cobra.Command) {
	command = &cobra.Command{Use: use, Short: summary, Args: CheckArguments}
	connection := bindConnectionFlags(command.Flags())
	return command, func(run operatorFunc) *cobra.Command { return connection.setRun(command, run) }
}

// connectionFlags select the cluster of an operator command.
type connectionFlags struct {
	getClusterDirectory       func() (string, error)
	controllers, pkiDirectory string
	timeout                   time.Duration
	// localDirectory is set by connect if it has selected the local cluster.
	localDirectory string
}

func bindConnectionFlags(flags *pflag.FlagSet) *connectionFlags {
	values := &connectionFlags{getClusterDirectory: BindClusterDirectoryFlag(flags)}
	flags.StringVar(&values.controllers, "controllers", "", "HOST:PORT,... of the controllers (default: $"+controllersVariable+", else the local cluster)")
	flags.StringVar(&values.pkiDirectory, "pki-directory", "", "operator credentials for --controllers (default: $"+pkiDirectoryVariable+")")
	flags.Var((*DurationValue)(&values.timeout), "timeout", "fail if the command has not finished after this long (default: none)")
	return values
}

func (values *connectionFlags) connect(flags *pflag.FlagSet) (client *apiclient.Client, err error) {
	addresses := values.controllers
	if !flags.Changed(ClusterDirectoryFlag) {
		addresses = cmp.Or(addresses, os.Getenv(controllersVariable))
	}
	if addresses != "" {
		return connectRemote(strings.Split(addresses, ","), cmp.Or(values.pkiDirectory, os.Getenv(pkiDirectoryVariable)))
	}
	if values.pkiDirectory != "" {
		return nil, FormatUsageError("--pki-directory needs --controllers")
	}
	if values.localDirectory, err = values.getClusterDirectory(); err != nil {
		return nil, err
	}
	return ConnectLocal(values.localDirectory)
}

// setRun makes run the body of command, which it returns.
func (values *connectionFlags) setRun(command *cobra.Command, run operatorFunc) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		UnlockMainThread()
		client, err := values.connect(command.Flags())
		if err != nil {
			return err
		}
		// The exit of the process closes the connections sooner than client.Close would.
		ctx := command.Context()
		if values.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, values.timeout)
			defer cancel()
			command.SetContext(ctx)
		}
		return explainCancellation(ctx, values.timeout, run(command, client, arguments))
	}
	return command
}

// explainCancellation replaces the error of a call that ctx has ended.
func explainCancellation(ctx context.Context, timeout time.Duration, err error) error {
	const consequence = "work that the controller has accepted continues"
	// The controller may report the deadline before the local timer fires.
	deadline, hasDeadline := ctx.Deadline()
	switch {
	case err == nil:
		return nil
	case hasDeadline && !time.Now().Before(deadline):
		return fmt.Errorf("--timeout %s has passed; %s", timeout, consequence)
	case ctx.Err() != nil:
		return errors.New("interrupted; " + consequence)
	}
	return err
}

func connectRemote(addresses []string, pkiDirectory string) (*apiclient.Client, error) {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, FormatUsageError("--controllers has %q, expected HOST:PORT", address)
		}
	}
	if pkiDirectory == "" {
		return nil, FormatUsageError("--controllers needs --pki-directory or $%s, with the operator's credentials", pkiDirectoryVariable)
	}
	credentials, err := LoadCredentials(pkiDirectory, pki.RoleOperator, pki.RoleViewer)
	if err != nil {
		return nil, err
	}
	client, err := apiclient.New(transport.New(credentials, nil), addresses)
	if err == nil {
		client.LeaderTimeout = leaderTimeout
	}
	return client, err
}

// ConnectLocal returns a client of the local cluster in directory.
func ConnectLocal(directory string) (*apiclient.Client, error) {
	state, err := localcluster.ReadState(directory)
	if err != nil && !errors.Is(err, localcluster.ErrNoCluster) {
		return nil, err
	}
	if !state.IsRunning() {
		return nil, fmt.Errorf("no local cluster is running in %s; start one with 'drainless cluster up', or pass --controllers", directory)
	}
	return connectRemote(state.ControllerAddresses, localcluster.GetOperatorDirectory(directory))
}

// LoadCredentials loads the value of --pki-directory and checks its role.
func LoadCredentials(directory string, role pki.Role, otherRoles ...pki.Role) (*pki.Credentials, error) {
	credentials, err := pki.Load(directory)
	if err != nil {
		return nil, FormatUsageError("--pki-directory: %w", err)
	}
	if identity := credentials.Identity(); identity.Role != role && !slices.Contains(otherRoles, identity.Role) {
		return nil, FormatUsageError("--pki-directory %s has the certificate of %s, expected the role %s", directory, identity, role)
	}
	return credentials, nil
}
