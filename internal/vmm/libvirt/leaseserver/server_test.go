package leaseserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
)

// connectToServer returns libvirt's end of a registered connection. Without handle there is no agent.
func connectToServer(t *testing.T, handle func(context.Context, hostapi.Request) error) net.Conn {
	s := &Server{AgentSocketPath: filepath.Join(t.TempDir(), "a"), Logger: slog.New(slog.DiscardHandler)}
	if handle != nil {
		listener, err := hostapi.Listen(s.AgentSocketPath)
		require.NoError(t, err)
		go hostapi.Serve(t.Context(), listener, func(conn net.Conn) { hostapi.ServeConnection(conn, handle) })
	}
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	go func() {
		defer server.Close()
		_ = s.serveConnection(t.Context(), server)
	}()
	require.Empty(t, callServer(t, client, procedureRegister, owner{Name: "db", PID: 7}))
	return client
}

func sendCall(t *testing.T, conn net.Conn, procedure uint32, arguments ...any) {
	require.NoError(t, writeMessage(conn, append([]any{header{Program: programNumber, Version: programVersion, Procedure: procedure}}, arguments...)...))
}

// callServer returns the message of the reply's error, if any.
func callServer(t *testing.T, conn net.Conn, procedure uint32, arguments ...any) string {
	sendCall(t, conn, procedure, arguments...)
	reply, err := readMessage(conn)
	require.NoError(t, err)
	var failure remoteError
	if reply.Status == statusError {
		_, err = reply.arguments.Decode(&failure)
		require.NoError(t, err)
	}
	return failure.Message
}

func TestAgentDecidesALease(t *testing.T) {
	conn := connectToServer(t, func(_ context.Context, request hostapi.Request) error {
		if !assert.ObjectsAreEqual(hostapi.Request{Operation: hostapi.Acquire, PID: 7, VMID: 1}, request) {
			return errors.New("denied")
		}
		return nil
	})
	require.Empty(t, callServer(t, conn, procedureAcquire, resource{domainxml.LockspacePath, "1"}))
	require.Equal(t, "denied", callServer(t, conn, procedureAcquire, resource{domainxml.LockspacePath, "2"}))
	require.Contains(t, callServer(t, conn, procedureAcquire, resource{"", "/disk.img"}), "auto_disk_leases")
	require.NotEmpty(t, callServer(t, conn, procedureAcquire))
}

func TestAReleaseReachesTheAgent(t *testing.T) {
	requests := make(chan hostapi.Request, 1)
	conn := connectToServer(t, func(_ context.Context, request hostapi.Request) error {
		requests <- request
		return nil
	})
	require.Empty(t, callServer(t, conn, procedureRelease, resource{domainxml.LockspacePath, "1"}))
	require.Equal(t, hostapi.Request{Operation: hostapi.ReleaseLease, PID: 7, VMID: 1}, <-requests)
}

func TestOtherDomainNeedsNoAgent(t *testing.T) {
	require.Empty(t, callServer(t, connectToServer(t, nil), procedureRestrict))
}

func TestDisconnectWithdrawsTheRequest(t *testing.T) {
	arrived, withdrawn := make(chan struct{}), make(chan struct{})
	conn := connectToServer(t, func(ctx context.Context, _ hostapi.Request) error {
		close(arrived)
		<-ctx.Done()
		close(withdrawn)
		return nil
	})
	sendCall(t, conn, procedureAcquire, resource{domainxml.LockspacePath, "1"})
	<-arrived
	require.NoError(t, conn.Close())
	<-withdrawn
}

func TestOversizedMessageClosesTheConnection(t *testing.T) {
	conn := connectToServer(t, nil)
	_, err := conn.Write([]byte{0xff, 0xff, 0xff, 0xff})
	require.NoError(t, err)
	_, err = readMessage(conn)
	require.Error(t, err)
}
