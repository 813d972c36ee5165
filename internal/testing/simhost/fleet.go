package simhost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
)

const (
	clockInterval     = 2 * time.Millisecond
	maxQueuedMessages = 4096
	startPollInterval = 250 * time.Millisecond
	// storeSlotCount store nodes at a time may be between their dial and their Hello.
	storeSlotCount = 64
)

var errNodeDown = errors.New("the simulated node is down")

// Fleet runs a World in real time. It is safe for concurrent use.
type Fleet struct {
	// helloMutex lets only one Hello at a time wait for the world. A heartbeat would otherwise wait for thousands of them, and time out.
	helloMutex sync.Mutex
	mutex      sync.Mutex
	world      *World
	storeSlots *semaphore.Weighted
}

// NewFleet returns a Fleet with no nodes, whose clock needs Run.
func NewFleet(config Config) *Fleet {
	return &Fleet{world: NewWorld(config, time.Now()), storeSlots: semaphore.NewWeighted(storeSlotCount)}
}

// Run advances the clock until ctx ends.
func (f *Fleet) Run(ctx context.Context) {
	ticker := time.NewTicker(clockInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f.Update(func(*World) {})
		}
	}
}

// Update runs change with exclusive access to the World and its nodes.
func (f *Fleet) Update(change func(*World)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.world.RunUntil(time.Now())
	change(f.world)
	f.world.RunUntil(f.world.now)
}

// node is a Host or a Store.
type node[Message, Command any] interface {
	IsUp() bool
	Connect(*Link[Message])
	HandleCommand(*Link[Message], *Command)
}

// ConnectHost keeps h connected whenever it is up, until ctx ends.
// config.Transport must have the host's name.
func (f *Fleet) ConnectHost(ctx context.Context, config nodelink.Config, h *Host) error {
	heartbeat := &nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}
	return nodelink.Run(ctx, config, nodelink.OpenHost, func(ctx context.Context, stream nodelink.HostStream) error {
		return serveStream(ctx, f, h, stream, func() error { return stream.Send(heartbeat) })
	})
}

// ConnectStore is ConnectHost for a store node.
func (f *Fleet) ConnectStore(ctx context.Context, config nodelink.Config, s *Store) error {
	open := func(streamCtx context.Context, connection grpc.ClientConnInterface) (nodelink.StoreStream, error) {
		// A node that is down costs the controllers no handshake.
		for !f.isUp(s) {
			if err := clock.Sleep(ctx, startPollInterval); err != nil {
				return nil, err
			}
		}
		return f.openStore(streamCtx, connection)
	}
	return nodelink.Run(ctx, config, open, func(ctx context.Context, stream nodelink.StoreStream) error {
		return serveStream(ctx, f, s, stream, func() error {
			f.Update(func(*World) { s.SendHeartbeat() })
			return nil
		})
	})
}

func (f *Fleet) isUp(s *Store) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return s.IsUp()
}

// openStore waits for a slot. A stream that waited for its Hello while open would time out just after it, and so would every later one.
func (f *Fleet) openStore(ctx context.Context, connection grpc.ClientConnInterface) (nodelink.StoreStream, error) {
	if err := f.storeSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { f.storeSlots.Release(1) })
	context.AfterFunc(ctx, releaseSlot)
	stream, err := nodelink.OpenStore(ctx, connection)
	return &packingStream{StoreStream: stream, releaseSlot: releaseSlot}, err
}

// packingStream packs the snapshot reports as a real node does, without the mutex of the Fleet.
type packingStream struct {
	nodelink.StoreStream
	packsSnapshots atomic.Bool
	// releaseSlot is called at the Hello.
	releaseSlot func()
}

func (s *packingStream) Recv() (*nodepb.StoreCommand, error) {
	command, err := s.StoreStream.Recv()
	if admission := command.GetAdmit(); admission != nil {
		s.packsSnapshots.Store(admission.TakesPackedSnapshots)
	}
	return command, err
}

func (s *packingStream) Send(message *nodepb.StoreMessage) error {
	s.releaseSlot()
	if heartbeat := message.GetHeartbeat(); heartbeat != nil && s.packsSnapshots.Load() {
		heartbeat.PackSnapshots()
	}
	return s.StoreStream.Send(message)
}

func serveStream[Message, Command any](ctx context.Context, f *Fleet, simulated node[Message, Command], stream nodelink.Stream[Message, Command], sendHeartbeat func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The Fleet's mutex guards queue.
	var queue []*Message
	queued := make(chan struct{}, 1)
	link := &Link[Message]{OnClose: func() { cancel(errNodeDown) }, Send: func(message *Message) {
		if len(queue) == maxQueuedMessages {
			cancel(errors.New("the controller does not read"))
			return
		}
		if queue = append(queue, message); len(queue) == 1 {
			queued <- struct{}{}
		}
	}}
	f.helloMutex.Lock()
	f.Update(func(*World) {
		// The stream may have timed out behind the other Hellos.
		if simulated.IsUp() && ctx.Err() == nil {
			simulated.Connect(link)
		} else {
			cancel(errNodeDown)
		}
	})
	f.helloMutex.Unlock()
	go func() {
		for {
			command, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			f.Update(func(*World) { simulated.HandleCommand(link, command) })
		}
	}()
	heartbeats := nodelink.NewHeartbeatTimer()
	defer heartbeats.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeats.C:
			heartbeats.ScheduleNext()
			if err := sendHeartbeat(); err != nil {
				return err
			}
		case <-queued:
			f.mutex.Lock()
			messages := queue
			queue = nil
			f.mutex.Unlock()
			for _, message := range messages {
				if err := stream.Send(message); err != nil {
					return err
				}
			}
		}
	}
}
