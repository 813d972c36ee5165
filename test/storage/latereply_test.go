package storage

import (
	"context"
	"net"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// startAPIProxy returns the flags of a command whose calls reach the controller through intercept. reply is the controller's encoded answer.
func (c *testCluster) startAPIProxy(intercept func(ctx context.Context, method string, forward func() (reply []byte, err error)) ([]byte, error)) []string {
	controller := c.GetNodes(pki.RoleController)[0]
	credentials, err := pki.Load(controller.CredentialsDirectory)
	require.NoError(c.T, err)
	connection, err := c.Operator.GetTransport().NewClient([]string{controller.Address}, pki.RoleController)
	require.NoError(c.T, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.T, err)
	server := grpc.NewServer(append(transport.New(credentials, nil).GetServerOptions(pki.RoleOperator), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		var request, response emptypb.Empty // They keep all fields as unknown ones.
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		reply, err := intercept(stream.Context(), path.Base(method), func() ([]byte, error) {
			err := connection.Invoke(stream.Context(), method, &request, &response)
			return response.ProtoReflect().GetUnknown(), err
		})
		if response.ProtoReflect().SetUnknown(reply); err != nil {
			return err
		}
		return stream.SendMsg(&response)
	}))...)
	go func() { _ = server.Serve(listener) }()
	c.T.Cleanup(func() {
		server.Stop()
		connection.Close()
	})
	return []string{"--controllers", listener.Addr().String()}
}

func TestImportSucceedsIfARenewalOvertakesTheReplyToItsRelease(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	refused := make(chan struct{})
	markRefused := sync.OnceFunc(func() { close(refused) })
	flags := c.startAPIProxy(func(ctx context.Context, method string, forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if method == "RenewDiskGrant" && err != nil {
			markRefused()
		} else if method == "ReleaseDisk" {
			c.WaitForSignal("a renewal is refused", refused)
			select {
			case <-ctx.Done():
			case <-time.After(500 * time.Millisecond): // The command gets the refusal first.
			}
		}
		return reply, err
	})
	c.RequireContents("data", c.importDisk("data", 1, flags...))
}

func TestCloneFailsIfAnotherDiskHasGotItsName(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.importDisk("data", 1)
	c.RunCommand("snapshot", "create", "monday", "--disk=data")
	flags := c.startAPIProxy(func(ctx context.Context, method string, forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if method != "CloneDisk" || err != nil {
			return reply, err
		}
		_, err = c.Operator.DeleteDisk(ctx, &apiv1.DeleteDiskRequest{Name: "staging"})
		assert.NoError(t, err)
		_, err = c.Operator.CreateDisk(ctx, &apiv1.CreateDiskRequest{Name: "staging", SizeBytes: 1 << 20})
		assert.NoError(t, err)
		clone := &apiv1.DiskClone{}
		assert.NoError(t, proto.Unmarshal(reply, clone))
		assert.False(t, clone.IsComplete)
		return reply, nil
	})
	c.requireFailure("another disk now has the name", append([]string{"disk", "clone", "data", "staging", "--snapshot=monday"}, flags...)...)
}
