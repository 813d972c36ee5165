//go:build qemu

package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainModeIsRefusedBeforeAnyPause(t *testing.T) {
	c := startCluster(t)
	v := c.createHaltedVM()
	output, err := c.tryCommand("host", "drain", v.getVM().Host, "--handoff=drain")
	require.Error(t, err)
	require.Contains(t, output, v.name)
	require.NotContains(t, c.runCommand("host", "list"), "cordoned")
	require.NotContains(t, c.runCommand("migration", "list"), v.name)
}
