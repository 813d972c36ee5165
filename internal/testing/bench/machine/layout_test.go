package machine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseEntry(f *testing.F) {
	for _, entry := range []string{"10.0.0.1", "Node-1=store+host+store", "::1=none", "0.0.0.0", "a=", "a:1=host"} {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry string) {
		address, roles, err := parseEntry(entry)
		if err != nil {
			return
		}
		require.NotEmpty(t, address)
		require.False(t, strings.ContainsAny(address, " \n=,/"), address)
		require.Subset(t, machineRoles, roles)
		require.LessOrEqual(t, len(roles), len(machineRoles))
	})
}
