package controller

import (
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// listenToNodes notes the positions of the nodes that connect before etcd has started, and
// answers every call with the cause of the wait. listener stays open after stop.
func (d *daemon) listenToNodes(listener net.Listener, getCause func() error) (stop func(), err error) {
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	duplicate, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	options := d.config.Transport.GetServerOptions(pki.RoleOperator, pki.RoleHost, pki.RoleStore, pki.RoleController)
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		d.nodePositions.NoteStream(stream.Context())
		return status.Error(codes.Unavailable, getCause().Error())
	}))...)
	go server.Serve(transport.LimitHandshakes(duplicate)) //nolint:errcheck // It ends with Stop.
	return server.Stop, nil
}
