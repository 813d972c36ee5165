package controller_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
)

func TestEtcdPeerPortAcceptsOnlyControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	leader := c.findLeader()
	peerAddress := leader.arguments[slices.Index(leader.arguments, "--etcd-peer-listen")+1]
	requestMembers := func(config *tls.Config) error {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+peerAddress+"/members", nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body.Close()
	}
	for _, role := range []pki.Role{pki.RoleController, pki.RoleOperator, pki.RoleHost, pki.RoleStore} {
		err := requestMembers(c.authority.Issue(role, "caller").NewClientTLSConfig(pki.RoleController, leader.name))
		require.Equal(t, role == pki.RoleController, err == nil, "%s: %v", role, err)
	}
}
