package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

func TestRestartedNodeReplacesAStreamFromBeforeItsClockSteppedBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	connection, err := transport.New(c.authority.Issue(pki.RoleHost, "idle"), nil).NewClient(c.addresses, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()
	stream, err := nodelink.OpenHost(metadata.AppendToOutgoingContext(c.ctx, "drainless-stamp", fmt.Sprint(time.Now().Add(time.Hour).UnixNano())), connection)
	require.NoError(t, err)
	go sendIdleHostMessages(c.ctx, stream)
	isConnected := func() bool { return c.getStatus().ConnectedHostCount == 1 }
	c.waitUntil("the first stream is admitted", isConnected)

	c.connectIdleHost()
	for err == nil {
		_, err = stream.Recv()
	}
	c.waitUntil("the second stream is admitted", isConnected)
}
