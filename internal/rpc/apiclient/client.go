// Package apiclient is the operator's client. It finds the leader, gives each
// mutation a request id, and repeats a call on the next leader after a failover.
package apiclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

const (
	// DefaultLeaderTimeout is the default of Client.LeaderTimeout.
	DefaultLeaderTimeout = 30 * time.Second

	// While a call is pending, the client asks for the leader this often, since
	// a frozen leader gives no error.
	probeInterval   = time.Second
	probeTimeout    = 3 * time.Second
	retryInterval   = 50 * time.Millisecond
	maxMessageBytes = 64 << 20
)

// Client has every method of the operator API, and is safe for concurrent use.
// It sets a request_id that is zero. Errors are gRPC status errors.
type Client struct {
	apiv1.OperatorServiceClient
	// LeaderTimeout is how long a call waits while no leader is reachable before
	// it fails with codes.Unavailable. Set it before the first call.
	LeaderTimeout time.Duration

	transport *transport.Transport
	addresses []string
	ctx       context.Context
	cancel    context.CancelFunc
	probers   sync.WaitGroup

	mutex sync.Mutex
	// leader is nil while it is unknown.
	leader *leader
	// leaderFound is closed and replaced when leader is set.
	leaderFound  chan struct{}
	pendingCount int
	// wakeups has one channel for each prober.
	wakeups    []chan struct{}
	probeError error
	// reachedTime is when a controller that was reached last set probeError.
	reachedTime time.Time
	// probeConnections is keyed by address. Whoever removes a connection owns it.
	probeConnections map[string]*grpc.ClientConn
	hasFoundLeader   bool
}

// leader is the connection to the leader of one term.
type leader struct {
	term       uint64
	connection *grpc.ClientConn
	// ctx ends when the leader is replaced, and aborts its calls.
	ctx    context.Context
	cancel context.CancelFunc
	// lastSeen is when a controller last named this leader, or a call to it
	// began on an idle client. Client.mutex guards it.
	lastSeen time.Time
}

// New returns a client for the controllers at addresses, of which one is
// enough. It connects on the first call.
func New(operatorTransport *transport.Transport, addresses []string) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the list of controller addresses is empty")
	}
	client := &Client{
		LeaderTimeout: DefaultLeaderTimeout, transport: operatorTransport, addresses: addresses,
		leaderFound: make(chan struct{}), probeConnections: map[string]*grpc.ClientConn{},
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.OperatorServiceClient = apiv1.NewOperatorServiceClient(invoker{client})
	for _, address := range addresses {
		wakeup := make(chan struct{}, 1)
		client.wakeups = append(client.wakeups, wakeup)
		client.probers.Go(func() { client.runProber(address, wakeup) })
	}
	return client, nil
}

// GetBackupService returns a client whose calls follow the leader, as those of c do.
func (c *Client) GetBackupService() apiv1.BackupServiceClient {
	return apiv1.NewBackupServiceClient(invoker{c})
}

// GetTransport returns the operator's transport, for connections to other nodes.
func (c *Client) GetTransport() *transport.Transport { return c.transport }

// NewRequestID returns an id for a mutation that its caller repeats.
func NewRequestID() uint64 { return rand.Uint64() | 1 }

// Close aborts the pending calls and closes the connections.
func (c *Client) Close() error {
	c.cancel()
	c.probers.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropLeader(c.leader)
	return nil
}

// invoker is the grpc.ClientConnInterface beneath the generated client.
type invoker struct{ *Client }

func (invoker) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Error(codes.Unimplemented, "the operator API has no streaming calls")
}

func (c invoker) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	request = addRequestID(request.(proto.Message))
	options = append([]grpc.CallOption{grpc.MaxCallRecvMsgSize(maxMessageBytes)}, options...)
	c.addPending(1)
	defer c.addPending(-1)

	startTime := time.Now()
	deadline := startTime.Add(c.LeaderTimeout)
	for {
		current, err := c.waitForLeader(ctx, startTime, deadline)
		if err != nil {
			return err
		}
		callStart := time.Now()
		callCtx, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(current.ctx, cancel)
		var server peer.Peer // It stays empty if the call never had a connection.
		err = current.connection.Invoke(callCtx, method, request, response, append(options, grpc.Peer(&server))...)
		stop()
		cancel()
		if status.Code(err) == codes.PermissionDenied && strings.Contains(err.Error(), pki.ErrRevoked.Error()) {
			c.mutex.Lock()
			c.dropLeader(current) // Only a new connection can use a new certificate.
			c.mutex.Unlock()
		}
		if err == nil {
			addProblems(response)
		}
		wasAborted := status.Code(err) == codes.Canceled && current.ctx.Err() != nil
		if ctx.Err() != nil || (status.Code(err) != codes.Unavailable && !wasAborted) {
			return err
		}
		c.mutex.Lock()
		c.dropLeader(current)
		// An aborted call has no cause of its own, and must not hide that of the call which dropped the leader.
		if !wasAborted || c.probeError == nil {
			if c.probeError = err; server.Addr != nil {
				c.reachedTime = time.Now()
			}
		}
		if server.Addr != nil && current.lastSeen.Sub(callStart) > probeInterval {
			// The leader was serving this call; the timeout starts at its failure.
			deadline = current.lastSeen.Add(c.LeaderTimeout)
		}
		c.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval):
		}
	}
}

// addRequestID returns request, or a copy with a random request_id if that field is zero.
func addRequestID(request proto.Message) proto.Message {
	field := request.ProtoReflect().Descriptor().Fields().ByName("request_id")
	if field == nil || request.ProtoReflect().Has(field) || !request.ProtoReflect().IsValid() {
		return request
	}
	request = proto.Clone(request)
	request.ProtoReflect().Set(field, protoreflect.ValueOfUint64(NewRequestID()))
	return request
}

// addProblems derives the fields that a leader of release 0.4.0 leaves empty, which would mean a success.
func addProblems(response any) {
	switch response := response.(type) {
	case *apiv1.Drain:
		response.Problems = response.ListProblems()
	case *apiv1.Wave:
		response.Problems, response.IsUnproven = response.ListProblems(), response.IsUnproven || response.Stage.GetProvenCount() == 0
	case *apiv1.ListWavesResponse:
		for _, wave := range response.Waves {
			addProblems(wave)
		}
	}
}

func (c *Client) addPending(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingCount == 0 && c.leader != nil {
		c.leader.lastSeen = time.Now()
	}
	c.pendingCount += delta
}

func (c *Client) waitForLeader(ctx context.Context, startTime, deadline time.Time) (*leader, error) {
	for {
		c.mutex.Lock()
		current, found, cause, isCauseRecent := c.leader, c.leaderFound, c.probeError, c.reachedTime.After(startTime)
		c.mutex.Unlock()
		switch {
		case ctx.Err() != nil:
			return nil, status.FromContextError(ctx.Err()).Err()
		case c.ctx.Err() != nil:
			return nil, status.Error(codes.Canceled, "the operator client is closed")
		case time.Now().After(deadline):
			return nil, status.Errorf(codes.Unavailable, "no leader is reachable through %s within %s: %s",
				strings.Join(c.addresses, ", "), c.LeaderTimeout, status.Convert(cause).Message())
		case current != nil:
			return current, nil
		case status.Code(cause) == codes.PermissionDenied && isCauseRecent:
			return nil, cause // The certificate is revoked, or has a role without access.
		}
		for _, wakeup := range c.wakeups {
			select {
			case wakeup <- struct{}{}:
			default:
			}
		}
		select {
		case <-found:
		case <-ctx.Done():
		case <-c.ctx.Done():
		case <-time.After(probeInterval):
		}
	}
}

// dropLeader forgets current if it is still the leader. The caller holds the mutex.
func (c *Client) dropLeader(current *leader) {
	if current != nil && c.leader == current {
		c.leader = nil
		current.cancel()
		current.connection.Close()
	}
}

// runProber asks the controller at address for the leader while calls are pending.
func (c *Client) runProber(address string, wakeup <-chan struct{}) {
	defer c.closeProbeConnection(address)
	for delay := probeInterval; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-wakeup:
		case <-time.After(delay):
		}
		c.mutex.Lock()
		isNeeded := c.pendingCount > 0
		c.mutex.Unlock()
		delay = probeInterval
		if !isNeeded {
			continue
		}
		var response *apiv1.GetLeaderResponse
		var server peer.Peer
		connection, err := c.openProbeConnection(address)
		if err == nil {
			ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
			response, err = apiv1.NewOperatorServiceClient(connection).GetLeader(ctx, &apiv1.GetLeaderRequest{}, grpc.Peer(&server))
			cancel()
			if err != nil {
				// A new connection dials at once, whatever gRPC's backoff would be.
				c.closeProbeConnection(address)
			}
		}
		if !c.applyProbe(address, server.Addr != nil, response, err) {
			delay = retryInterval
		}
	}
}

func (c *Client) openProbeConnection(address string) (connection *grpc.ClientConn, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.probeConnections[address] == nil {
		c.probeConnections[address], err = c.transport.NewClient([]string{address}, pki.RoleController)
	}
	return c.probeConnections[address], err
}

func (c *Client) closeProbeConnection(address string) {
	c.mutex.Lock()
	connection := c.probeConnections[address]
	delete(c.probeConnections, address)
	c.mutex.Unlock()
	if connection != nil {
		connection.Close()
	}
}

// connectToLeader gives the first leader its prober's connection, which saves a command a TLS handshake.
// A later leader gets a new one, since the failure may have stalled the prober's too. The caller holds the mutex.
func (c *Client) connectToLeader(address string) (*grpc.ClientConn, error) {
	isFirst := !c.hasFoundLeader
	c.hasFoundLeader = true
	if connection := c.probeConnections[address]; isFirst && connection != nil {
		delete(c.probeConnections, address)
		return connection, nil
	}
	return c.transport.NewClient([]string{address}, pki.RoleController)
}

// applyProbe records one controller's answer, and reports whether a leader is known.
func (c *Client) applyProbe(address string, wasReached bool, response *apiv1.GetLeaderResponse, err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && response.Name == "" {
		err = fmt.Errorf("the controller at %s knows no leader", address)
		if response.Problem != "" {
			err = fmt.Errorf("%w: %s", err, response.Problem)
		}
	}
	switch {
	case err != nil:
		// A controller that answers knows the cause, so its error outranks another's failed connection.
		if wasReached {
			c.probeError, c.reachedTime = err, time.Now()
		} else if time.Since(c.reachedTime) > probeTimeout {
			c.probeError = err
		}
		if c.leader != nil && time.Since(c.leader.lastSeen) > c.LeaderTimeout {
			c.dropLeader(c.leader)
		}
	case c.leader != nil && response.Term == c.leader.term:
		c.leader.lastSeen = time.Now()
	case c.leader == nil || response.Term > c.leader.term:
		if response.IsSelf {
			// This address works from here, which the advertised one may not.
			response.Address = address
		}
		connection, err := c.connectToLeader(response.Address)
		if err != nil {
			c.probeError = err
			break
		}
		c.dropLeader(c.leader)
		c.leader = &leader{term: response.Term, connection: connection, lastSeen: time.Now()}
		c.leader.ctx, c.leader.cancel = context.WithCancel(c.ctx)
		close(c.leaderFound)
		c.leaderFound = make(chan struct{})
	}
	return c.leader != nil
}
