package etcd

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCluster(f *testing.F) {
	for _, list := range []string{"a=127.0.0.1:1,b=[::1]:2", "a=x:1,a=y:2", "b=x:1", "a", "=x:1"} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		entries := strings.Split(list, ",")
		addresses, err := parseCluster(entries, "a")
		if err != nil {
			require.ErrorContains(t, err, "--etcd-cluster")
			return
		}
		require.Len(t, addresses, len(entries))
		require.Contains(t, addresses, "a")
		for name, address := range addresses {
			require.Contains(t, entries, name+"="+address)
			_, _, err := net.SplitHostPort(address)
			require.NoError(t, err)
		}
	})
}
