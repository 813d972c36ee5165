package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestAHostWithoutLibvirtRefusesOnlyItsVMs(t *testing.T) {
	domain := VM{Spec: &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}}}}
	require.ErrorContains(t, Check(domain, Host{}), "--libvirt-uri")
	require.NoError(t, Check(domain, Host{HasLibvirt: true, LacksStandin: true}))
	require.NoError(t, Check(VM{Spec: &apiv1.VmSpec{}}, Host{}))
}
