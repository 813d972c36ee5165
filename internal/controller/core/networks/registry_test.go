package networks

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestPeersAreTheNextHealthyHostsInServiceOnTheSameNetwork(t *testing.T) {
	var registry Registry
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		registry.SetStatuses(name, name+":1", []*apiv1.NetworkStatus{{Name: "public"}})
	}
	registry.SetStatuses("g", "g:1", []*apiv1.NetworkStatus{{Name: "other"}})
	listAddresses := func(hostName, cordonedName string) (addresses []string) {
		for _, peer := range registry.SelectPeers(hostName, func(name string) bool { return name == cordonedName }).Peers {
			addresses = append(addresses, peer.Address)
		}
		return addresses
	}
	require.Equal(t, []string{"f:1", "a:1", "b:1"}, listAddresses("e", ""))
	require.Empty(t, listAddresses("g", ""))

	registry.SetStatuses("f", "f:1", []*apiv1.NetworkStatus{{Name: "public", State: apiv1.NetworkState_NETWORK_STATE_BROKEN}})
	require.Equal(t, []string{"b:1", "c:1", "d:1"}, listAddresses("e", "a"))
	registry.RemoveHost("b")
	registry.RemoveHost("c")
	require.Equal(t, []string{"d:1", "a:1", "f:1"}, listAddresses("e", "a"))
	require.Empty(t, registry.ListStatuses("b"))
}
