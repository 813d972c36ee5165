package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

// NewOperatorCommand returns a drainless command that reaches c with the operator's credentials.
func NewOperatorCommand(ctx context.Context, t testing.TB, c *cluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, Build(t), arguments...)
	command.Env = append(os.Environ(),
		"DRAINLESS_CONTROLLERS="+strings.Join(c.Plan.GetControllerAddresses(), ","),
		"DRAINLESS_PKI_DIRECTORY="+filepath.Join(filepath.Dir(c.Nodes[0].CredentialsDirectory), c.Transport.Identity().Name))
	return command
}

// NewCommand returns a command of c.OperatorBinary.
func (c *Fixture) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := NewOperatorCommand(ctx, c.T, c.Cluster, arguments...)
	command.Path = c.OperatorBinary
	return command
}

// TryCommand returns a command's combined output. It also works in a cleanup function.
func (c *Fixture) TryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.Context), c.Timeout)
	defer cancel()
	output, err := c.NewCommand(ctx, arguments...).CombinedOutput()
	return string(output), err
}

// RunCommand returns the combined output of a command that must succeed.
func (c *Fixture) RunCommand(arguments ...string) string {
	c.T.Helper()
	output, err := c.TryCommand(arguments...)
	require.NoError(c.T, err, "%s:\n%s", arguments, output)
	return output
}
