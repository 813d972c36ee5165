// Package leaseserver takes the role of virtlockd. libvirt requests a domain's leases before every
// start of its vCPUs and releases them after every stop, and the server passes each request to the agent. It keeps no state, and a
// domain without a lease needs no agent.
package leaseserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/google/uuid"
	xdr "github.com/stellar/go-xdr/xdr3"

	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
)

// SocketPath is where libvirt expects virtlockd.
const SocketPath = "/run/libvirt/virtlockd-sock"

const (
	// callTimeout covers a restart of the agent. A domain then stays paused, or does not start.
	callTimeout = 10 * time.Second
	// procedureIdentify is no procedure of virtlockd, which answers it with an error.
	procedureIdentify = 0x646c
)

var errReconnected = errors.New("drainless has requested this lease only to delay other jobs while the disks of the paused domain reconnected")

// Server answers libvirt.
type Server struct {
	AgentSocketPath string
	Logger          *slog.Logger
}

// Run listens at socketPath until ctx ends.
func (s *Server) Run(ctx context.Context, socketPath string) error {
	if conn, err := net.Dial("unix", socketPath); err == nil {
		return errors.Join(fmt.Errorf("another server listens at %s; if it is virtlockd, run 'systemctl mask --now virtlockd.socket virtlockd.service'", socketPath), conn.Close())
	}
	listener, err := hostapi.Listen(socketPath)
	if err != nil {
		return err
	}
	hostapi.Serve(ctx, listener, func(conn net.Conn) {
		defer conn.Close()
		if err := s.serveConnection(ctx, conn); !errors.Is(err, io.EOF) {
			s.Logger.Warn("closed a connection", "error", err)
		}
	})
	return nil
}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) error {
	// The end of the connection cancels its current call.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	calls := make(chan message)
	go func() {
		for ctx.Err() == nil {
			call, err := readMessage(conn)
			if err != nil {
				cancel(err)
				return
			}
			select {
			case calls <- call:
			case <-ctx.Done():
			}
		}
	}()
	var registered owner
	for {
		var call message
		select {
		case call = <-calls:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		h := call.header
		if h.Program != programNumber || h.Version != programVersion || h.Type != typeCall {
			return fmt.Errorf("the message has the header %+v, expected a call of program %#x in version %d", h, programNumber, programVersion)
		}
		h.Type, h.Status = typeReply, 0
		reply := []any{&h}
		if err := s.handleCall(ctx, h.Procedure, call.arguments, &registered); err != nil {
			s.Logger.Warn("refused a call", "domain", registered.Name, "error", err)
			h.Status, reply = statusError, append(reply, newRemoteError(err))
		}
		if err := writeMessage(conn, reply...); err != nil {
			return err
		}
	}
}

func (s *Server) handleCall(ctx context.Context, procedure uint32, arguments *xdr.Decoder, registered *owner) error {
	switch procedure {
	case procedureRegister:
		_, err := arguments.Decode(registered)
		return err
	case procedureRestrict:
		// Only a domain's new process sends it, before it executes QEMU. One that the agent cannot kill would wait for its disks forever.
		if !hostapi.HasVM(s.AgentSocketPath, registered.UUID) {
			return nil
		}
		return s.callAgent(ctx, hostapi.Request{Operation: hostapi.Register, UUID: uuid.UUID(registered.UUID).String(), PID: int(registered.PID)})
	case procedureAcquire, procedureRelease:
		var requested resource
		if _, err := arguments.Decode(&requested); err != nil {
			return err
		}
		operation := hostapi.Acquire
		if procedure == procedureRelease {
			operation = hostapi.ReleaseLease
		}
		return s.passLeaseCall(ctx, operation, requested, registered)
	case procedureIdentify:
		return nil
	}
	return fmt.Errorf("the drainless lease server lacks procedure %d; 'drainless libvirt check' names the settings that it needs", procedure)
}

func (s *Server) passLeaseCall(ctx context.Context, operation hostapi.Operation, requested resource, registered *owner) error {
	if requested.LockspacePath != domainxml.LockspacePath {
		return fmt.Errorf("the drainless lease server does not lock %.200q; set auto_disk_leases = 0 in qemu-lockd.conf, and use no other lease", requested.Key)
	}
	key, isReconnect := strings.CutPrefix(requested.Key, domainxml.ReconnectKeyPrefix)
	vmID, err := domainxml.ParseKey(key)
	if err != nil {
		return err
	}
	if isReconnect {
		operation = hostapi.Reconnect
	}
	err = s.callAgent(ctx, hostapi.Request{Operation: operation, PID: int(registered.PID), VMID: vmID})
	if operation == hostapi.ReleaseLease && errors.Is(err, hostapi.ErrNoAnswer) {
		return errors.Join(err, hostapi.CreatePauseMark(s.AgentSocketPath, registered.UUID))
	} else if isReconnect {
		return cmp.Or(err, errReconnected)
	}
	return err
}

func (s *Server) callAgent(ctx context.Context, request hostapi.Request) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return hostapi.CallWithRetries(ctx, s.AgentSocketPath, request)
}

// Identify returns an error unless a Server answers at socketPath.
func Identify(socketPath string) error {
	conn, err := net.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := errors.Join(conn.SetDeadline(time.Now().Add(callTimeout)), writeMessage(conn, header{Program: programNumber, Version: programVersion, Procedure: procedureIdentify})); err != nil {
		return err
	}
	reply, err := readMessage(conn)
	if err == nil && reply.Status == statusError {
		return fmt.Errorf("the server at %s is virtlockd", socketPath)
	}
	return err
}
