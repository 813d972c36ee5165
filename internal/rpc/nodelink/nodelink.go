// Package nodelink keeps the stream of a host or a store node connected to one
// of the controllers.
//
// Any controller accepts any node, and relays its messages to the leader, so a
// node picks a controller at random and changes only when its stream fails. A
// controller answers each heartbeat with a command that has at most its records' position.
// This package drops those, and uses their absence to detect a frozen or unreachable controller.
// It also saves that position when the leader asks a store node to witness it.
package nodelink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/revocation"
	"drainless/internal/rpc/transport"
)

const (
	// HeartbeatInterval is the time between two heartbeats of a node.
	HeartbeatInterval = time.Second
	// SilenceTimeout is how long either side waits for a message before it ends the stream.
	SilenceTimeout = 6 * time.Second

	// MaxConnectTimeout bounds the timeout of a connection's setup. That doubles from
	// SilenceTimeout while it expires, so that a node can outwait a controller's backlog.
	MaxConnectTimeout = 20 * time.Second

	// windowBytes is fixed because gRPC sizes a dynamic window with a ping after each
	// received message, which doubles the packets of a heartbeat. See journal/measurements/fleet-scale.md.
	windowBytes = 1 << 20
)

var errSilent = fmt.Errorf("the controller sent nothing for %s", SilenceTimeout)

// errOldController answers a position without a term id, which only a controller before release 0.4.0 sends.
var errOldController = status.Error(codes.FailedPrecondition, feature.NewOldReleaseError("a controller").Error())

// Config names the controllers.
type Config struct {
	Transport *transport.Transport
	Addresses []string
	// Logger may be nil.
	Logger *slog.Logger
	// Telemetry, unless nil, is ready while a controller answers.
	Telemetry *telemetry.Endpoint
	// DialOptions are added to those of Transport.
	DialOptions []grpc.DialOption
	// PositionPath, unless empty, is a file that keeps the position of the controllers' records across restarts.
	PositionPath string
	// Status, unless nil, follows the current stream.
	Status *Status
}

// Status is the state of a node's link. It is safe for concurrent use.
type Status struct{ checkStream atomic.Pointer[func() error] }

// IsAnswered reports whether a controller has answered on a stream that is still open.
// That includes the answers to heartbeats, which Stream.Recv does not return.
func (s *Status) IsAnswered() bool {
	check := s.checkStream.Load()
	return check != nil && (*check)() == nil
}

// Stream is one connection to a controller. Send is safe for concurrent use and
// blocks for backpressure. One goroutine must keep calling Recv.
type Stream[Message, Command any] interface {
	Send(*Message) error
	Recv() (*Command, error)
}

var errUnanswered = errors.New("no controller answers this node")

// HostStream is the Stream of a host.
type HostStream = Stream[nodepb.HostMessage, nodepb.HostCommand]

// StoreStream is the Stream of a store node.
type StoreStream = Stream[nodepb.StoreMessage, nodepb.StoreCommand]

// Opener starts the streaming call on a connection.
type Opener[Message, Command any] func(context.Context, grpc.ClientConnInterface) (Stream[Message, Command], error)

// OpenHost is the Opener of a host.
func OpenHost(ctx context.Context, connection grpc.ClientConnInterface) (HostStream, error) {
	return nodepb.NewHostServiceClient(connection).ConnectHost(ctx)
}

// OpenStore is the Opener of a store node.
func OpenStore(ctx context.Context, connection grpc.ClientConnInterface) (StoreStream, error) {
	return nodepb.NewStoreServiceClient(connection).ConnectStore(ctx)
}

// Run calls serve once for each connection, never concurrently, until ctx ends,
// and then returns nil. serve must send a Hello first and a heartbeat every
// HeartbeatInterval, and return when Send or Recv fails. Its context ends with the stream.
func Run[Message, Command any](ctx context.Context, config Config, open Opener[Message, Command], serve func(context.Context, Stream[Message, Command]) error) error {
	if len(config.Addresses) == 0 {
		return errors.New("the list of controller addresses is empty")
	}
	logger := config.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	config.Telemetry.SetReadinessCheck(func() error { return errUnanswered })
	pacer := newRedialPacer(len(config.Addresses))
	isFailureLogged, state := false, &linkState{positions: openPositionFile(config.PositionPath, logger)}
	state.revocations.List = config.Transport.GetRevocations()
	if config.PositionPath != "" {
		var saver sync.WaitGroup
		defer saver.Wait()
		saver.Go(func() { state.positions.savePositions(ctx) })
	}
	loggedCause, refusalLog := "", &rate.Sometimes{Interval: time.Minute}
	// A new order for each round could try a silent controller twice in a row.
	order := rand.Perm(len(config.Addresses))
	for dialCount := 0; ; dialCount++ {
		address, startTime := config.Addresses[order[dialCount%len(order)]], time.Now()
		wasAnswered, err := runConnection(ctx, config, address, pacer.connectTimeout, state, open, serve)
		if ctx.Err() != nil {
			return nil
		}
		isRefused := status.Code(err) == codes.FailedPrecondition
		if isRefused {
			cause := status.Convert(err).Message()
			config.Telemetry.SetReadinessCheck(func() error { return errors.New(cause) })
			if cause != loggedCause {
				loggedCause, refusalLog = cause, &rate.Sometimes{Interval: time.Minute}
			}
			refusalLog.Do(func() { logger.Error("the controller refuses this node", "cause", cause) })
		} else if wasAnswered || !isFailureLogged {
			logger.Info("controller stream ended; reconnecting", "address", address, "error", err)
			isFailureLogged = true
		}
		if clock.Sleep(ctx, pacer.chooseDelay(wasAnswered && !isRefused, time.Since(startTime), err)) != nil {
			return nil
		}
	}
}

// linkState is what a node keeps from one stream to the next.
type linkState struct {
	positions   *positionFile
	revocations revocation.Client

	stampMutex sync.Mutex
	lastStamp  int64
}

// waitUntilConnected reports whether the first attempt of connection has succeeded.
func waitUntilConnected(ctx context.Context, connection *grpc.ClientConn) bool {
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready; state = connection.GetState() {
		if state == connectivity.TransientFailure || !connection.WaitForStateChange(ctx, state) {
			return false
		}
	}
	return true
}

// runConnection reports whether the controller sent anything, and why the stream ended.
func runConnection[Message, Command any](ctx context.Context, config Config, address string, connectTimeout time.Duration, state *linkState, open Opener[Message, Command], serve func(context.Context, Stream[Message, Command]) error) (bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options := []grpc.DialOption{grpc.WithContextDialer(newDialer(cancel)), grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes)}
	connection, err := config.Transport.NewClient([]string{address}, pki.RoleController, append(options, config.DialOptions...)...)
	if err != nil {
		return false, err
	}
	defer connection.Close()

	watchdog := time.AfterFunc(connectTimeout, func() { cancel(errSilent) })
	defer watchdog.Stop()

	// The leader lets an operator confirm restored records soon after a store node's Hello, so that must follow its revocations.
	if config.PositionPath != "" && state.revocations.List.GetDigest() != 0 && waitUntilConnected(ctx, connection) && watchdog.Stop() {
		if err := state.revocations.Exchange(ctx, connection); status.Code(err) == codes.DeadlineExceeded {
			return false, fmt.Errorf("exchange the revoked certificates: %w", errSilent) // The pacer backs off only after that error.
		}
		watchdog.Reset(connectTimeout)
	}
	inner, err := open(metadata.AppendToOutgoingContext(state.positions.appendToContext(ctx), stampKey, strconv.FormatInt(state.advanceStamp(time.Now().UnixNano()), 10)), connection)
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	watchdog.Stop()
	stream := &monitoredStream[Message, Command]{inner: inner, watchdog: watchdog, ctx: ctx, cancel: cancel, state: state, connection: connection, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	stream.compareRevocations(0) // A controller whose records are closed sends no digest, and may lack them all.
	checkStream := func() error {
		if ctx.Err() != nil || !stream.wasAnswered.Load() {
			return errUnanswered
		}
		return nil
	}
	config.Telemetry.SetReadinessCheck(checkStream)
	if config.Status != nil {
		config.Status.checkStream.Store(&checkStream)
	}
	err = serve(ctx, stream)
	if errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	return stream.wasAnswered.Load(), err
}

// monitoredStream fails a Recv that receives nothing for SilenceTimeout.
type monitoredStream[Message, Command any] struct {
	inner       Stream[Message, Command]
	sendMutex   sync.Mutex
	watchdog    *time.Timer
	ctx         context.Context
	cancel      context.CancelCauseFunc
	wasAnswered atomic.Bool
	state       *linkState
	connection  *grpc.ClientConn
	logger      *slog.Logger
	// hasLoggedExchange is set by the first failed exchange of revocations.
	hasLoggedExchange atomic.Bool
}

// compareRevocations starts an exchange unless the node's list has digest. The next heartbeat repeats one that fails.
func (s *monitoredStream[Message, Command]) compareRevocations(digest uint64) {
	if client := &s.state.revocations; client.List.GetDigest() != digest {
		go func() {
			if err := client.Exchange(s.ctx, s.connection); err != nil && s.ctx.Err() == nil && s.wasAnswered.Load() && !s.hasLoggedExchange.Swap(true) {
				s.logger.Warn("cannot exchange the revoked certificates with the controller", "error", err)
			}
		}()
	}
}

func (s *monitoredStream[Message, Command]) Send(message *Message) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.inner.Send(message)
}

func (s *monitoredStream[Message, Command]) Recv() (*Command, error) {
	defer s.watchdog.Stop()
	for {
		s.watchdog.Reset(SilenceTimeout)
		command, err := s.inner.Recv()
		if err != nil {
			s.state.recordStreamError(err)
			s.cancel(err)
			return nil, err
		}
		s.wasAnswered.Store(true)
		if position := any(command).(interface{ GetCommittedPosition() *nodepb.LogPosition }).GetCommittedPosition(); position != nil {
			if position.TermId == 0 {
				s.cancel(errOldController)
				return nil, errOldController
			}
			s.state.positions.FollowPosition(position)
			s.compareRevocations(any(command).(interface{ GetRevocationDigest() uint64 }).GetRevocationDigest())
		} else if storeCommand, _ := any(command).(*nodepb.StoreCommand); storeCommand.GetPositionToSave() != nil {
			s.state.positions.FollowPosition(storeCommand.PositionToSave)
			go s.state.positions.answerSaveRequest(s.ctx, any(s).(StoreStream))
		} else if proto.Size(any(command).(proto.Message)) > 0 {
			return command, nil
		}
	}
}
