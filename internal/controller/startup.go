package controller

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Error(codes.Unavailable, getCause().Error())
	}))...)
	ctx, closeSockets := context.WithCancel(context.Background())
	go server.Serve(transport.LimitHandshakes(closingListener{duplicate, ctx})) //nolint:errcheck // It ends with Stop.
	return func() {
		closeSockets() // Stop waits for unfinished handshakes.
		server.Stop()
	}, nil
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
