package controller_test

import (
	"crypto/tls"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
)

// replaceWithStalePeer kills p, and keeps serving its last list of members, as a member does that is cut off from the leader.
func (c *cluster) replaceWithStalePeer(p *process) *http.Server {
	credentials, err := pki.Load(p.pkiDirectory)
	require.NoError(c.t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(pki.RoleController, p.name), DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+p.peerAddress+"/members", nil)
	require.NoError(c.t, err)
	response, err := client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	members, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)

	p.kill()
	listener, err := tls.Listen("tcp", p.peerAddress, credentials.NewServerTLSConfig(pki.RoleController))
	require.NoError(c.t, err)
	handler := http.NewServeMux()
	handler.HandleFunc("/members", func(writer http.ResponseWriter, _ *http.Request) {
		maps.Copy(writer.Header(), response.Header)
		_, _ = writer.Write(members)
	})
	server := &http.Server{Handler: handler, ReadHeaderTimeout: testTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	c.t.Cleanup(func() { server.Close() })
	return server
}

func TestWipedControllerTakesNoIdentityFromAStalePeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 1)
	isConnected := func(p *process) bool {
		return slices.ContainsFunc(c.getStatus().Controllers, func(status *apiv1.ControllerStatus) bool { return status.Name == p.name && status.IsConnected })
	}
	// etcd asks the peer whose address sorts first.
	sorted := slices.SortedFunc(slices.Values(c.controllers), func(a, b *process) int { return strings.Compare(a.peerAddress, b.peerAddress) })
	for _, p := range sorted {
		c.waitUntil(p.name+" has joined", func() bool { return isConnected(p) })
	}
	stalePeer, wiped := c.replaceWithStalePeer(sorted[0]), sorted[1]
	wiped.kill()
	c.waitUntil("the wiped controller is disconnected", func() bool { return !isConnected(wiped) })
	require.NoError(t, os.RemoveAll(wiped.dataDirectory))
	wiped.start()
	c.waitForLog(wiped, sorted[0].name+" still lists the replaced member")
	require.NoError(t, stalePeer.Close())
	c.waitUntil("the wiped controller has joined", func() bool { return isConnected(wiped) })
}
