package ownership

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/knownissue"
)

func TestDeadHostBehindAProxyIsConfirmedDown(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.powerOffHost("host-1")
	// A listener that never reads is what the leader sees of a proxy that still connects.
	proxy, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", c.GetNode("host-1").Address)
	require.NoError(t, err)
	defer proxy.Close()
	_, violation := c.Operator.ConfirmHostDown(t.Context(), &apiv1.ConfirmHostDownRequest{Name: "host-1"})
	if violation != nil {
		require.ErrorContains(t, violation, "stop the proxy")
	}
	knownissue.ExpectFailure(t, "proxy-blocks-host-confirmation", violation)
}
