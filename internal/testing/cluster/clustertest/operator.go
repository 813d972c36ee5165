package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
