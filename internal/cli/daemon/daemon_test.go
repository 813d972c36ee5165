package daemon

import (
	"os"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"drainless/internal/cli"
	"drainless/internal/rpc/pki"
)

// Both runs end with a usage error: no test program is beside this executable, and --pki-directory is not set.
func TestDaemonCatchesSignalsOnlyIfItStaysInItsProcess(t *testing.T) {
	originalArguments := os.Args
	t.Cleanup(func() { os.Args = originalArguments })
	os.Args = []string{"drainless", "store", "run", "--fault-listen", "127.0.0.1:0"}
	for _, hasTestHooks := range []bool{false, true} {
		group := Role{Name: pki.RoleStore, BindFlags: func(*pflag.FlagSet) {}, HasTestHooks: hasTestHooks}.NewCommand()
		command, _, err := group.Find([]string{"run"})
		require.NoError(t, err)
		require.Equal(t, 2, cli.Execute(group))
		require.Equal(t, hasTestHooks, command.Context().Done() != nil)
	}
}
