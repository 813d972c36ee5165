// Package hostapi is the protocol by which libvirt's hook and the lease server call the agent.
// Each connection carries one request and its reply, as JSON.
package hostapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/testhook"
	"drainless/internal/vmm/libvirt/domainxml"
)

// SocketPath is where the agent listens.
const SocketPath = domainxml.SocketDirectory + "/agent.sock"

const (
	maxMessageBytes = 16 << 20
	retryInterval   = 20 * time.Millisecond
)

// Operation selects the fields of a Request.
type Operation string

// The operations of libvirt's hook have XML.
const (
	Migrate Operation = "migrate"
	Restore Operation = "restore"
	Prepare Operation = "prepare"
	Started Operation = "started"
	// Release also has Reason.
	Release Operation = "release"
)

// The other operations.
const (
	// Register has the UUID and the PID of a domain's new process.
	Register Operation = "register"
	// Acquire has a PID and a VMID. The guest's vCPUs start after its success.
	Acquire Operation = "acquire"
	// ReleaseLease has the same, and follows a stop of the vCPUs. libvirt only logs its failure.
	ReleaseLease Operation = "release-lease"
	// Reconnect has the same. It comes from a job of libvirt that the agent has begun, so that no save can.
	Reconnect Operation = "reconnect"
	Ping      Operation = "ping"
)

// Request is one call.
type Request struct {
	Operation Operation
	XML       string `json:",omitempty"`
	Reason    string `json:",omitempty"`
	UUID      string `json:",omitempty"`
	PID       int    `json:",omitempty"`
	VMID      uint64 `json:",omitempty"`
	// Stamps is the result of imageid.ReadStamps at Started, and is empty after its failure.
	Stamps []uint64 `json:",omitempty"`
}

type reply struct{ Error string }

// ErrNoAnswer marks a call that the agent has not answered.
var ErrNoAnswer = errors.New("the drainless agent does not answer; it must run with --libvirt-uri")

// Call sends request to the agent at socketPath once.
func Call(ctx context.Context, socketPath string, request Request) error {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var answer reply
	if err = json.NewEncoder(conn).Encode(request); err == nil {
		err = json.NewDecoder(conn).Decode(&answer)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	} else if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// CallWithRetries repeats Call through a restart of the agent, until ctx ends.
func CallWithRetries(ctx context.Context, socketPath string, request Request) error {
	for {
		if err := Call(ctx, socketPath, request); !errors.Is(err, ErrNoAnswer) || clock.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// ServeConnection answers the request on conn, and closes it. The context of handle ends when the caller disconnects.
// Its Err reports that without delay, unlike that of a context derived from it.
func ServeConnection(conn net.Conn, handle func(context.Context, Request) error) {
	defer conn.Close()
	var request Request
	if json.NewDecoder(io.LimitReader(conn, maxMessageBytes)).Decode(&request) != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, conn) // Any result means that the connection has ended.
		cancel()
	}()
	var answer reply
	caller := &callerContext{Context: ctx, cancel: cancel, conn: conn, onReply: func(bool) {}}
	testhook.ReachCrashPoint("libvirt." + string(request.Operation))
	if err := handle(caller, request); err != nil {
		answer.Error = err.Error()
	}
	testhook.ReachCrashPoint("libvirt." + string(request.Operation) + ".reply")
	caller.onReply(json.NewEncoder(conn).Encode(answer) == nil) // Otherwise the caller fails with ErrNoAnswer.
}
