package presence

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

func TestHostIsPresentWhileAnyOfItsProcessesAnswers(t *testing.T) {
	first, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address := first.LocalAddr().String()
	second, err := Listen(t.Context(), address)
	require.NoError(t, err)
	go AnswerQueries(first, "host-0")
	go AnswerQueries(second, "host-0")
	require.False(t, Probe(t.Context(), address, "host-1"))
	require.NoError(t, first.Close())
	require.True(t, Probe(t.Context(), address, "host-0"))
	require.NoError(t, second.Close())
	require.False(t, Probe(t.Context(), address, "host-0"))
}

// The route to the prober has the source 127.0.0.1, and the prober accepts only the address that it has queried.
func TestAnswerComesFromTheQueriedAddress(t *testing.T) {
	socket, err := Listen(t.Context(), ":0")
	require.NoError(t, err)
	defer socket.Close()
	go AnswerQueries(socket, "host-0")
	_, port, err := net.SplitHostPort(socket.LocalAddr().String())
	require.NoError(t, err)
	require.True(t, Probe(t.Context(), net.JoinHostPort("127.0.0.2", port), "host-0"))
}

// TestMain replaces the resolver once, since the goroutines of a Probe read it also after their test has ended.
func TestMain(m *testing.M) {
	serveDNS([4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3})
	m.Run()
}

// serveDNS makes every name resolve to the IPv4 addresses.
func serveDNS(addresses ...[4]byte) {
	server, err := (&net.ListenConfig{}).ListenPacket(context.Background(), "udp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "udp", server.LocalAddr().String())
	}}
	go func() {
		for datagram := make([]byte, maxDatagramBytes); ; {
			var message dnsmessage.Message
			length, source, err := server.ReadFrom(datagram)
			if err != nil || message.Unpack(datagram[:length]) != nil {
				return
			}
			message.Response, message.Authoritative = true, true
			for _, address := range addresses {
				if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
					header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
					message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address}})
				}
			}
			answer, _ := message.Pack()
			_, _ = server.WriteTo(answer, source) // A missing answer fails the test.
		}
	}()
}

func TestEachAddressOfANameIsQueried(t *testing.T) {
	for _, address := range []string{"127.0.0.2:0", "127.0.0.3:0"} {
		socket, err := Listen(t.Context(), address)
		require.NoError(t, err)
		go AnswerQueries(socket, "host-0")
		_, port, err := net.SplitHostPort(socket.LocalAddr().String())
		require.NoError(t, err)
		require.True(t, Probe(t.Context(), net.JoinHostPort("machine.test.", port), "host-0"), address)
		require.NoError(t, socket.Close())
	}
}
