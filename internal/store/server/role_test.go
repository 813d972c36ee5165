package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestGrantServesOnlyTheRoleThatItNames(t *testing.T) {
	c := startTestCluster(t)
	config := newTestDisk(c, 1).config
	for _, test := range []struct {
		role           pki.Role
		holder         string
		expectedStatus wire.Status
	}{
		{pki.RoleHost, "twin", wire.StatusOK},
		{pki.RoleOperator, vdisk.GetOperatorHolder("twin"), wire.StatusOK},
		{pki.RoleHost, vdisk.GetOperatorHolder("twin"), wire.StatusDenied},
		{pki.RoleOperator, "twin", wire.StatusDenied},
		{pki.RoleStore, "twin", wire.StatusDenied},
	} {
		caller := &testHost{cluster: c, name: test.holder, transport: transport.New(c.authority.Issue(test.role, "twin"), nil)}
		connection := dialRaw(t, caller, c.nodes[0], config)
		connection.send(wire.KindQuery, 0, 0)
		require.Equal(t, test.expectedStatus, connection.receive(wire.KindQuery).Status, "%s with the grant of %q", test.role, test.holder)
	}
}
