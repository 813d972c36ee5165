package qemu

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommandsToAFrozenMonitorEndWithTheirContexts(t *testing.T) {
	const commandCount = 2000 // Several times as many as the socket holds.
	address := &net.UnixAddr{Name: filepath.Join(t.TempDir(), "qmp")}
	listener, err := net.ListenUnix("unix", address)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.DialUnix("unix", nil, address)
	require.NoError(t, err)
	defer socket.Close()
	defer time.AfterFunc(time.Minute, func() { socket.Close() }).Stop()

	client := newQMPClient(socket)
	var commands sync.WaitGroup
	for range commandCount {
		commands.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			assert.ErrorIs(t, client.execute(ctx, "query-status", nil, nil), context.DeadlineExceeded)
		})
	}
	commands.Wait()
}
