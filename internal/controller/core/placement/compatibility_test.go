package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm/compatibility"
)

func TestBrokenNetworkTakesNoGuestAndKeepsItsMTU(t *testing.T) {
	listNetworks := func(state apiv1.NetworkState, mtu uint32) []compatibility.Network {
		return NewNetworkSet([]string{"public"}, &apiv1.NetworkStatus{Name: "public", State: state, Mtu: mtu}).listNetworks()
	}
	const verified, broken = apiv1.NetworkState_NETWORK_STATE_VERIFIED, apiv1.NetworkState_NETWORK_STATE_BROKEN
	vm := compatibility.VM{Spec: &apiv1.VmSpec{Nics: []*apiv1.NicSpec{{Network: "public"}}}, SourceNetworks: listNetworks(broken, 9000)}
	require.NoError(t, compatibility.Check(vm, compatibility.Host{Networks: listNetworks(verified, 9000)}))
	require.ErrorContains(t, compatibility.Check(vm, compatibility.Host{Networks: listNetworks(verified, 1500)}), "MTU of 1500")
	require.ErrorContains(t, compatibility.Check(vm, compatibility.Host{Networks: listNetworks(broken, 9000)}), "no working network")
}
