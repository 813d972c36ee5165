package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

func TestFormat3PermitKeepsAPendingRebootAndEndsWithoutAFormerHost(t *testing.T) {
	expected := State{BootID: 1, IsBootReleased: true, IsRebootPending: true, MayHaveOrderedReboot: true, HookEndUnixNs: 2, IsPendingBootConfirmed: true}
	h := &Host{Host: &record.Host{BootId: 1, Maintenance: &record.HostMaintenance{
		FormerHost: "former", ReleasedBootId: 1, PendingBootId: 1, MayHaveOrderedReboot: true, HookEndUnixNs: 2, IsPendingBootConfirmed: true,
	}}}
	require.Equal(t, expected, h.decodeFormat3Permit(nil))
	clearPermitFields(h.Maintenance)
	require.Empty(t, h.Maintenance.String())
}
