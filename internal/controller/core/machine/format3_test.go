package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

func TestFormat3PermitKeepsAPendingRebootAndEndsWithoutAFormerHost(t *testing.T) {
	expected := State{BootID: 1, IsBootReleased: true, IsRebootPending: true, MayHaveOrderedReboot: true, HookEndUnixNs: 2, IsPendingBootConfirmed: true}
	h := &Host{Host: &record.Host{BootId: 1, Maintenance: &record.HostMaintenance{FormerHost: "former"}}}
	encodeFormat3Permit(h.Maintenance, expected)
	require.Equal(t, expected, h.decodeFormat3Permit(nil))
	encodeFormat3Permit(h.Maintenance, State{})
	require.Empty(t, h.Maintenance.String())
}
