package cli

import (
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestOnlyCommandsThatStayInTheProcessCatchSignals(t *testing.T) {
	originalArguments := os.Args
	t.Cleanup(func() { os.Args = originalArguments })
	os.Args = []string{"drainless", "run"}
	for expected, command := range map[bool]*cobra.Command{false: newHostRunCommand(), true: {Use: "run"}} {
		catchesSignals := !expected
		command.RunE = func(command *cobra.Command, _ []string) error {
			catchesSignals = command.Context().Done() != nil
			return nil
		}
		require.Zero(t, Execute(command))
		require.Equal(t, expected, catchesSignals)
	}
}
