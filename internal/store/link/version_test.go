package link

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/wire"
)

func TestLinkUsesHighestCommonVersionInBothDirections(t *testing.T) {
	listNames := func(minVersion, maxVersion uint32) []string {
		return frame.Protocol{Name: wire.ProtocolName, MinVersion: minVersion, MaxVersion: maxVersion}.ListNames()
	}
	for name, test := range map[string]struct {
		peerNames       []string
		expectedVersion uint32
	}{
		"peer without negotiation": {nil, wire.MinProtocolVersion},
		"older peer":               {listNames(1, wire.MinProtocolVersion), wire.MinProtocolVersion},
		"equal peer":               {Protocol.ListNames(), wire.ProtocolVersion},
		"newer peer":               {listNames(wire.MinProtocolVersion, wire.ProtocolVersion+2), wire.ProtocolVersion},
	} {
		t.Run(name, func(t *testing.T) {
			node := transport.New(pkitest.NewAuthority(t).Issue(pki.RoleStore, "store-0"), nil)
			peer := node.WithProtocols(test.peerNames)
			exchangePreambles := func(socket transport.Conn) {
				writer := frame.NewWriter(socket)
				require.NoError(t, errors.Join(writer.WritePreamble(wire.ProtocolName, test.expectedVersion), writer.Flush()))
				require.NoError(t, frame.NewReader(socket, 0).ReadPreamble(wire.ProtocolName, test.expectedVersion))
			}

			peerListener, err := peer.Listen("127.0.0.1:0", pki.RoleStore)
			require.NoError(t, err)
			defer peerListener.Close()
			dialer, endpoint := NewDialer(node, slog.New(slog.DiscardHandler)), &fixture{}
			defer dialer.Close()
			dialer.Dial("store-0", peerListener.Addr().String(), endpoint)
			peerSocket, err := peerListener.Accept()
			require.NoError(t, err)
			defer peerSocket.Close()
			exchangePreambles(peerSocket)
			endpoint.waitUntilConnected(t, true)

			listener, err := node.WithProtocols(Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleStore)
			require.NoError(t, err)
			defer listener.Close()
			peerSocket, err = peer.Dial(t.Context(), listener.Addr().String(), pki.RoleStore, "")
			require.NoError(t, err)
			defer peerSocket.Close()
			socket, err := listener.Accept()
			require.NoError(t, err)
			incoming := Accept(socket)
			defer incoming.Close()
			go func() { _ = incoming.Serve(&messageQueue{}, nil) }()
			exchangePreambles(peerSocket)
			require.Equal(t, test.expectedVersion, incoming.GetVersion())
		})
	}
}
