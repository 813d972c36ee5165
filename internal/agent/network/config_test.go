package network

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseNetworks(t *testing.T) {
	networks, err := ParseNetworks(map[string]string{"public": "Bridge:br0", "tenant": "program:/usr/bin/connect:tap"})
	require.NoError(t, err)
	require.Equal(t, map[string]Network{"public": {Bridge: "br0"}, "tenant": {Program: "/usr/bin/connect:tap"}}, networks)
	for _, invalid := range []map[string]string{
		{"a b": "bridge:br0"}, {"a": "br0"}, {"a": "bridge:"}, {"a": "bridge:sixteen-letters-"}, {"a": "program:relative"},
	} {
		_, err := ParseNetworks(invalid)
		require.ErrorContains(t, err, "--network", invalid)
	}
}
