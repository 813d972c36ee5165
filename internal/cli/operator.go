package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
)

// The environment variables that supply the defaults of the connection flags.
const (
	controllersVariable  = "DRAINLESS_CONTROLLERS"
	pkiDirectoryVariable = "DRAINLESS_PKI_DIRECTORY"
)

// leaderTimeout is how long a command waits while no controller leads.
const leaderTimeout = 15 * time.Second

// operatorAnnotation marks the commands of newOperatorCommand.
const operatorAnnotation = "operator"

// operatorFunc is the body of a command that calls the controllers.
type operatorFunc func(command *cobra.Command, client *apiclient.Client, arguments []string) error

// newOperatorCommand returns a command with the connection flags. The caller
// adds its own flags, and passes the body to setRun.
func newOperatorCommand(use, summary string) (command *cobra.Command, setRun func(operatorFunc) *cobra.Command) {
	command = &cobra.Command{Use: use, Short: summary, Args: checkArguments, Annotations: map[string]string{operatorAnnotation: "true"}}
	flags := command.Flags()
	getClusterDirectory := bindClusterDirectoryFlag(flags)
	controllers := flags.String("controllers", "", "HOST:PORT,... of the controllers (default: $"+controllersVariable+", else the local cluster)")
	pkiDirectory := flags.String("pki-directory", "", "operator credentials for --controllers (default: $"+pkiDirectoryVariable+")")
	var timeout time.Duration
	flags.Var((*durationValue)(&timeout), "timeout", "fail if the command has not finished after this long (default: none)")

	connect := func() (*apiclient.Client, error) {
		addresses := *controllers
		if !flags.Changed(clusterDirectoryFlag) {
			addresses = cmp.Or(addresses, os.Getenv(controllersVariable))
		}
		if addresses != "" {
			return connectRemote(strings.Split(addresses, ","), cmp.Or(*pkiDirectory, os.Getenv(pkiDirectoryVariable)))
		}
		if *pkiDirectory != "" {
			return nil, formatUsageError("--pki-directory needs --controllers")
		}
		directory, err := getClusterDirectory()
		if err != nil {
			return nil, err
		}
		return connectLocal(directory)
	}
	return command, func(run operatorFunc) *cobra.Command {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			client, err := connect()
			if err != nil {
				return err
			}
			// The exit of the process closes the connections sooner than client.Close would.
			ctx := command.Context()
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
				command.SetContext(ctx)
			}
			return explainCancellation(ctx, timeout, run(command, client, arguments))
		}
		return command
	}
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
			return nil, formatUsageError("--controllers has %q, expected HOST:PORT", address)
		}
	}
	if pkiDirectory == "" {
		return nil, formatUsageError("--controllers needs --pki-directory or $%s, with the operator's credentials", pkiDirectoryVariable)
	}
	credentials, err := loadCredentials(pkiDirectory, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	client, err := apiclient.New(transport.New(credentials, nil), addresses)
	if err == nil {
		client.LeaderTimeout = leaderTimeout
	}
	return client, err
}

func connectLocal(directory string) (*apiclient.Client, error) {
	state, err := cluster.ReadState(directory)
	if err != nil && !errors.Is(err, cluster.ErrNoCluster) {
		return nil, err
	}
	if !state.IsRunning() {
		return nil, fmt.Errorf("no local cluster is running in %s; start one with 'drainless cluster up', or pass --controllers", directory)
	}
	return connectRemote(state.ControllerAddresses, cluster.GetOperatorDirectory(directory))
}

// loadCredentials loads the value of --pki-directory and checks its role.
func loadCredentials(directory string, role pki.Role) (*pki.Credentials, error) {
	credentials, err := pki.Load(directory)
	if err != nil {
		return nil, formatUsageError("--pki-directory: %w", err)
	}
	if identity := credentials.Identity(); identity.Role != role {
		return nil, formatUsageError("--pki-directory %s has the certificate of %s, expected the role %s", directory, identity, role)
	}
	return credentials, nil
}
