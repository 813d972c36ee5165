package telemetry

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionAboveTheLimitWaitsUntilAnotherCloses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = NewEndpoint().Serve(t.Context(), listener) }()
	sendRequest := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		return conn
	}
	readResponse := func(conn net.Conn, timeout time.Duration) error {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return err
		}
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body.Close()
	}

	var last net.Conn
	for range maxConnectionCount {
		last = sendRequest()
		require.NoError(t, readResponse(last, time.Minute))
	}
	waiting := sendRequest()
	require.ErrorIs(t, readResponse(waiting, 100*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, last.Close())
	require.NoError(t, readResponse(waiting, time.Minute))
}
