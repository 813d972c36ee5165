package controller

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/access"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// serveCause answers every call with the cause for which etcd has not started. listener stays open after stop.
func (d *daemon) serveCause(listener net.Listener, getCause func() error) (stop func(), err error) {
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	duplicate, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	options := d.config.Transport.GetServerOptions(clientRoles...)
	audit := &access.AuditLog{Logger: d.config.Logger}
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		err := status.Error(codes.Unavailable, getCause().Error())
		// Every node connects again and again meanwhile.
		if method, _ := grpc.MethodFromServerStream(stream); !access.IsReadMethod(method) && isUser(stream.Context()) {
			audit.LogRefusal(stream.Context(), method[:min(len(method), 2*maxMethodBytes)], err)
		}
		return err
	}))...)
	ctx, closeSockets := context.WithCancel(context.Background())
	go server.Serve(transport.LimitHandshakes(closingListener{duplicate, ctx})) //nolint:errcheck // It ends with Stop.
	return func() {
		closeSockets() // Stop waits for unfinished handshakes.
		server.Stop()
	}, nil
}

func isUser(ctx context.Context) bool {
	_, err := transport.RequireRole(ctx, pki.RoleOperator, pki.RoleViewer)
	return err == nil
}

// closingListener accepts TCP connections that are closed when ctx ends.
type closingListener struct {
	net.Listener
	ctx context.Context
}

func (l closingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &closingConn{socket.(*net.TCPConn), context.AfterFunc(l.ctx, func() { socket.Close() })}, nil
}

type closingConn struct {
	*net.TCPConn
	unregister func() bool
}

func (c *closingConn) Close() error {
	c.unregister()
	return c.TCPConn.Close()
}
