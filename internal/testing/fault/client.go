package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/fault/faultpb"
)

// reconnectDelay is short so that a restarted host misses few phase events.
const reconnectDelay = 50 * time.Millisecond

// Client controls the Injector of one daemon. Its calls wait for the daemon to
// be reachable, until their context ends.
type Client struct {
	address    string
	connection *grpc.ClientConn
	service    faultpb.FaultServiceClient
}

// NewClient returns a client of the daemon with role whose --fault-listen is
// address. operator must have operator credentials.
func NewClient(operator *transport.Transport, address string, role pki.Role) (*Client, error) {
	connection, err := operator.NewClient([]string{address}, role,
		transport.WithMaxReconnectDelay(reconnectDelay), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		return nil, err
	}
	return &Client{address: address, connection: connection, service: faultpb.NewFaultServiceClient(connection)}, nil
}

// Close ends the client's calls and subscriptions.
func (c *Client) Close() error { return c.connection.Close() }

// Apply replaces all settings of the daemon. They last until it exits.
func (c *Client) Apply(ctx context.Context, settings Settings) error {
	if _, err := c.service.ApplyFaults(ctx, settings.encodeMessage()); err != nil {
		return fmt.Errorf("apply fault settings at %s: %w", c.address, err)
	}
	return nil
}

func encodePhases(phases []Phase) (names []string) {
	for _, phase := range phases {
		names = append(names, string(phase))
	}
	return names
}

// HoldAttempt makes an attempt wait for the subscriber at phases, until the daemon exits.
func (c *Client) HoldAttempt(ctx context.Context, attemptID uint64, phases []Phase) error {
	_, err := c.service.HoldAttempt(ctx, &faultpb.HoldAttemptRequest{AttemptId: attemptID, Phases: encodePhases(phases)})
	return err
}

// SubscribePhases returns once the subscription is active. From then until ctx
// ends or the client is closed, also across restarts of the daemon, handle runs
// in a new goroutine for each event, and the attempt waits until it returns.
// A daemon has one subscriber: an earlier subscription gets no further event.
// At notifiedPhases only the attempts that HoldAttempt names wait.
func (c *Client) SubscribePhases(ctx context.Context, phases []Phase, handle func(PhaseEvent), notifiedPhases ...Phase) error {
	request := &faultpb.FaultPhaseRequest{Phases: encodePhases(phases), NotifiedPhases: encodePhases(notifiedPhases)}
	stream, err := c.openPhaseStream(ctx, request)
	if err != nil {
		return fmt.Errorf("subscribe to phases at %s: %w", c.address, err)
	}
	go func() {
		for ctx.Err() == nil && c.connection.GetState() != connectivity.Shutdown {
			if err == nil {
				dispatchEvents(stream, handle)
			} else {
				time.Sleep(reconnectDelay)
			}
			stream, err = c.openPhaseStream(ctx, request)
		}
	}()
	return nil
}

func (c *Client) openPhaseStream(ctx context.Context, request *faultpb.FaultPhaseRequest) (faultpb.FaultService_WatchPhasesClient, error) {
	stream, err := c.service.WatchPhases(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(request) // Recv reports the cause of a failed Send.
	_, err = stream.Recv()
	return stream, err
}

// dispatchEvents returns when stream ends.
func dispatchEvents(stream faultpb.FaultService_WatchPhasesClient, handle func(PhaseEvent)) {
	var sendMutex sync.Mutex
	for {
		event, err := stream.Recv()
		if err != nil {
			return
		}
		go func() {
			handle(PhaseEvent{
				Phase: Phase(event.Phase), VMName: event.VmName, AttemptID: event.AttemptId,
				Source: event.Source, Destination: event.Destination, IsNotification: event.EventId == 0,
			})
			if event.EventId == 0 {
				return
			}
			sendMutex.Lock()
			defer sendMutex.Unlock()
			// Send fails if handle has killed the daemon.
			_ = stream.Send(&faultpb.FaultPhaseRequest{AnsweredEventId: event.EventId})
		}()
	}
}
