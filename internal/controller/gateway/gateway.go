// Package gateway ends the streams of hosts and store nodes at any controller.
//
// It absorbs their heartbeats and relays everything else to the leader over one
// stream. It also folds each node's reports into a current Hello, so that a new
// leader learns the node's state without the node reconnecting. That Hello is
// sent on the node's next message, which proves that the stream is still in use.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

const (
	// maxQueuedEnvelopes is where the nodes' streams start to wait for the leader.
	maxQueuedEnvelopes = 4096
	// An envelope counts once more for each envelopeBytes of its size, so the queue has at most 128 MiB.
	envelopeBytes = 16 << 10
	// A Hello goes to the leader only while the queue is this short, and otherwise follows a later
	// heartbeat. So the reports of open attempts do not wait behind the whole fleet, and Hellos never
	// fill the queue, which would leave heartbeats unanswered and cause more reconnects.
	// The stores' Hellos cost the most and no open attempt needs them, so they come last.
	busyHostReplayBacklog = maxQueuedEnvelopes / 2
	hostReplayBacklog     = 128
	storeReplayBacklog    = 16
	// A node's backlog doubles after this many deferrals, so that a saturated leader starves none.
	deferralsPerDoubling = 8
	// isolationTimeout is how long a gateway without a leader keeps its nodes.
	isolationTimeout = 6 * time.Second
	relinkDelay      = 50 * time.Millisecond
	healthInterval   = 200 * time.Millisecond
)

// Config is the environment of a Gateway.
type Config struct {
	Transport *transport.Transport
	Logger    *slog.Logger
	// Address is where the others reach this controller.
	Address string
	Origin  *nodepb.Origin
	// MaxNodeCount bounds the streams. A node beyond it is refused, and tries the next controller.
	MaxNodeCount int
	// GetLeader is etcd.Election.GetLeader.
	GetLeader func() (leadership *record.Leadership, isLive bool, termChanged <-chan struct{})
}

// Gateway implements the host and store services.
type Gateway struct {
	nodepb.UnimplementedHostServiceServer
	nodepb.UnimplementedStoreServiceServer
	config Config

	// link is nil while no leader has answered.
	link atomic.Pointer[leaderLink]
	// contactTime is when the leader last sent anything.
	contactTime atomic.Pointer[time.Time]
	// followedPosition is the last witnessed position that any leader has sent.
	followedPosition atomic.Pointer[nodepb.LogPosition]
	// refusalLog keeps a whole fleet's retries out of the log.
	refusalLog rate.Sometimes

	mutex       sync.Mutex
	sessions    map[uint64]commandReceiver
	lastSession uint64
}

// commandReceiver is a session of either kind.
type commandReceiver interface {
	deliver(link *leaderLink, envelope *relay.Envelope)
	reportStorePosition(link *leaderLink)
}

// leaderLink is one stream to one leader.
type leaderLink struct {
	ctx   context.Context
	queue chan *relay.Envelope
	// extraCount is the sum of countExtraSlots over the envelopes that are not sent yet. They hold that many of extraSlots.
	extraSlots *semaphore.Weighted
	extraCount atomic.Int64
	// leadership is the leader key when the link began.
	leadership *record.Leadership
	// hasDeferredHellos is set until reportHealth has told the leader.
	hasDeferredHellos atomic.Bool
	// witnessedPosition is the leader's last relay.Envelope.witnessed_position.
	witnessedPosition atomic.Pointer[nodepb.LogPosition]
}

func newLeaderLink(ctx context.Context, leadership *record.Leadership) *leaderLink {
	return &leaderLink{ctx: ctx, queue: make(chan *relay.Envelope, maxQueuedEnvelopes), extraSlots: semaphore.NewWeighted(maxQueuedEnvelopes), leadership: leadership}
}

func countExtraSlots(envelope *relay.Envelope) int64 {
	return int64(min(proto.Size(envelope)/envelopeBytes, maxQueuedEnvelopes))
}

// getBacklog returns the length of the queue, in which a large envelope counts several times.
func (l *leaderLink) getBacklog() int { return len(l.queue) + int(l.extraCount.Load()) }

// linkStream frees the extra slots of the envelopes that it has sent.
type linkStream struct {
	relay.Stream
	link *leaderLink
}

func (s linkStream) Send(batch *relay.Batch) error {
	err := s.Stream.Send(batch)
	for _, envelope := range batch.Envelopes {
		count := countExtraSlots(envelope)
		s.link.extraCount.Add(-count)
		s.link.extraSlots.Release(count)
	}
	return err
}

// send waits while the queue is full. The caller must not change envelope afterwards.
func (l *leaderLink) send(envelope *relay.Envelope) {
	if count := countExtraSlots(envelope); count > 0 {
		if l.extraSlots.Acquire(l.ctx, count) != nil {
			return
		}
		l.extraCount.Add(count)
	}
	select {
	case l.queue <- envelope:
	case <-l.ctx.Done():
	}
}

// New returns a Gateway that relays nothing until Run.
func New(config Config) *Gateway {
	g := &Gateway{config: config, sessions: map[uint64]commandReceiver{}, refusalLog: rate.Sometimes{First: 100, Interval: time.Second}}
	g.contactTime.Store(new(time.Now()))
	return g
}

func (g *Gateway) isIsolated() bool { return time.Since(*g.contactTime.Load()) > isolationTimeout }

// GetContactTime is etcd.Election.GetContactTime.
func (g *Gateway) GetContactTime(termNumber uint64) time.Time {
	if link := g.link.Load(); link == nil || link.leadership.Term != termNumber {
		return time.Time{}
	}
	return *g.contactTime.Load()
}

// Run keeps a link to the leader until ctx ends. It fails if the leader refuses this controller.
func (g *Gateway) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		leadership, isLive, termChanged := g.config.GetLeader()
		if lineage := leadership.GetLineage(); isLive && (lineage.GetNeedsRestoreMarks() || lineage.GetNeedsStartPermits()) {
			// The leader takes no link until it has marked the records. The reconnects of a large fleet would keep it from finishing.
			g.contactTime.Store(new(time.Now()))
		}
		if leadership.Name != "" && !leadership.TakesPositionReports {
			// The stored key of an earlier release also has this form, until the next election.
			if isLive {
				g.refusalLog.Do(func() {
					g.config.Logger.Error("refusing the leader", "cause", feature.NewOldReleaseError("controller "+leadership.Name))
				})
			}
		} else if leadership.Name != "" {
			err := g.runLink(ctx, leadership, termChanged)
			if status.Code(err) == codes.FailedPrecondition {
				return fmt.Errorf("the leader refuses this controller: %s", status.Convert(err).Message())
			}
			g.config.Logger.Debug("the link to the leader ended", "leader", leadership.Name, "error", err)
		}
		select {
		case <-ctx.Done():
		case <-termChanged:
		case <-time.After(relinkDelay):
		}
	}
	return nil
}

func (g *Gateway) runLink(ctx context.Context, leadership *record.Leadership, termChanged <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-termChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	connection, err := g.config.Transport.NewClient([]string{leadership.Address}, pki.RoleController)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := relay.NewRelayServiceClient(connection).Relay(ctx)
	if err != nil {
		return err
	}
	if err := stream.Send(&relay.Batch{
		Address: g.config.Address, ProcessId: processID, ProcessAgeNs: int64(origin.GetProcessAge()), Origin: g.config.Origin, Term: leadership.Term,
		Features: feature.ListNames(), FollowedPosition: g.followedPosition.Load(),
	}); err != nil {
		return err
	}
	link := newLeaderLink(ctx, leadership)
	g.link.Store(link)
	defer g.link.Store(nil)
	go g.reportHealth(link)
	go g.reportStorePositions(link)
	return relay.Exchange(ctx, linkStream{stream, link}, link.queue, func(batch *relay.Batch) {
		g.contactTime.Store(new(time.Now()))
		for _, envelope := range batch.Envelopes {
			if position := envelope.GetWitnessedPosition(); position != nil {
				g.applyWitnessedPosition(link, position)
				continue
			}
			g.mutex.Lock()
			receiver := g.sessions[envelope.Session]
			g.mutex.Unlock()
			if receiver != nil {
				receiver.deliver(link, envelope)
			}
		}
	})
}

// reportHealth tells the leader whether its writes still reach this controller through etcd, and whether nodes wait for it.
func (g *Gateway) reportHealth(link *leaderLink) {
	for wasLive := true; clock.Sleep(link.ctx, healthInterval) == nil; {
		hasDeferredHellos := link.hasDeferredHellos.Swap(false)
		if _, isLive, _ := g.config.GetLeader(); isLive != wasLive || hasDeferredHellos {
			wasLive = isLive
			link.send(&relay.Envelope{Body: &relay.Envelope_GatewayHealth{GatewayHealth: &relay.GatewayHealth{IsBehind: !isLive, HasDeferredHellos: hasDeferredHellos}}})
		}
	}
}

// addSession sets *id before receiver can get a command.
func (g *Gateway) addSession(receiver commandReceiver, id *uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.sessions) >= g.config.MaxNodeCount {
		return status.Errorf(codes.Unavailable, "this controller has %d nodes, which use three quarters of its descriptor limit; raise its LimitNOFILE, or add controllers", len(g.sessions))
	}
	g.lastSession++
	*id = g.lastSession
	g.sessions[*id] = receiver
	return nil
}

// ConnectHost implements nodepb.HostServiceServer.
func (g *Gateway) ConnectHost(stream nodepb.HostService_ConnectHostServer) error {
	return serveNode(g, pki.RoleHost, stream, &hostMirror{})
}

// ConnectStore implements nodepb.StoreServiceServer.
func (g *Gateway) ConnectStore(stream nodepb.StoreService_ConnectStoreServer) error {
	return serveNode(g, pki.RoleStore, stream, &storeMirror{})
}

// processID lets a wave see that this controller has restarted.
var processID = rand.Uint64()
