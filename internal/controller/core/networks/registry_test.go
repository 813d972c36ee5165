package networks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestPeersAreHealthyHostsInServiceOnTheSameNetwork(t *testing.T) {
	var registry Registry
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		registry.SetStatuses(name, name+":1", []*apiv1.NetworkStatus{{Name: "public"}})
	}
	registry.SetStatuses("h", "h:1", []*apiv1.NetworkStatus{{Name: "other"}})
	listAddresses := func(hostName, cordonedName string) (addresses []string) {
		for _, peer := range registry.SelectPeers(hostName, func(name string) HostInfo { return HostInfo{IsCordoned: name == cordonedName} }).Peers {
			require.Equal(t, peer.Host == cordonedName, peer.IsCordoned)
			addresses = append(addresses, peer.Address)
		}
		return addresses
	}
	require.Equal(t, []string{"f:1", "g:1", "b:1", "d:1"}, listAddresses("e", ""))
	require.Empty(t, listAddresses("h", ""))

	registry.SetStatuses("f", "f:1", []*apiv1.NetworkStatus{{Name: "public", State: apiv1.NetworkState_NETWORK_STATE_BROKEN}})
	require.Equal(t, []string{"g:1", "b:1", "c:1", "d:1"}, listAddresses("e", "a"))
	for _, name := range []string{"b", "c", "g"} {
		registry.RemoveHost(name)
	}
	require.Equal(t, []string{"d:1", "a:1", "f:1"}, listAddresses("e", "a"))
	require.Empty(t, registry.ListStatuses("b"))
}

func TestEveryHostKeepsAPeerOnEachSideOfACutOffRack(t *testing.T) {
	const hostCount = 60
	getName := func(index int) string { return fmt.Sprintf("host-%02d", index) }
	var registry Registry
	for index := range hostCount {
		registry.SetStatuses(getName(index), "", []*apiv1.NetworkStatus{{Name: "public"}})
	}
	for firstIndex := range hostCount / 2 {
		for rackSize := 2; rackSize <= hostCount/2; rackSize++ {
			isInRack := func(name string) bool { return getName(firstIndex) <= name && name < getName(firstIndex+rackSize) }
			for index := range hostCount {
				var sides []bool
				for _, peer := range registry.SelectPeers(getName(index), func(string) HostInfo { return HostInfo{} }).Peers {
					sides = append(sides, isInRack(peer.Host))
				}
				require.True(t, slices.Contains(sides, false) && slices.Contains(sides, isInRack(getName(index))), "host %d, %d hosts from %d", index, rackSize, firstIndex)
			}
		}
	}
}
