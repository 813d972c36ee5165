package link

import (
	"io"
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
	"drainless/internal/store/wire"
)

const (
	// yieldBytes is the transfer after which a reader or a writer lets other goroutines run.
	yieldBytes = 256 << 10
	// A bulk connection is busy while it moves busyBytes per tickInterval.
	busyBytes = 8 << 20
	// largeRequestCost is the cost from which one request occupies a processor for long.
	largeRequestCost = 128 << 10
)

// observedStream records traffic by the byte, so a large frame on a slow
// network is not mistaken for silence.
type observedStream struct {
	socket   io.ReadWriter
	liveness *liveness
	// These count the bytes since the latest yield.
	readBytes, writtenBytes int
	// reservation is nil except on the dialer's side of a bulk connection.
	reservation *processorReservation
}

func (s *observedStream) Read(destination []byte) (int, error) {
	count, err := s.socket.Read(destination)
	if s.liveness.hasReceived.Store(true); s.liveness.isDialer {
		s.liveness.receiveTime.Store(int64(clock.Now()))
	}
	s.recordTransfer(&s.readBytes, count)
	return count, err
}

func (s *observedStream) Write(data []byte) (int, error) {
	s.liveness.hasSent.Store(true)
	s.recordTransfer(&s.writtenBytes, len(data))
	return s.socket.Write(data)
}

func (s *observedStream) recordTransfer(totalBytes *int, addedBytes int) {
	if *totalBytes += addedBytes; *totalBytes < yieldBytes {
		return
	}
	if s.reservation != nil {
		s.reservation.addBytes(*totalBytes)
	}
	*totalBytes = 0
	processors.Yield()
}

// processorReservation keeps all Go processors available while a bulk connection, or a store node's
// connection with large requests, is busy. A daemon otherwise has just enough for those goroutines,
// behind which all others then wait.
type processorReservation struct {
	reserve func() (release func())

	mutex sync.Mutex
	// intervalBytes is the transfer since the timer was started.
	intervalBytes  int
	isTimerRunning bool
	release        func()
}

func (r *processorReservation) addLargeRequests(requests []wire.Message) {
	for index := range requests {
		if request := &requests[index]; request.Kind.IsData() && request.GetCost() >= largeRequestCost {
			r.addBytes(request.GetCost())
		}
	}
}

func (r *processorReservation) addBytes(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.intervalBytes += count; r.intervalBytes >= busyBytes && r.release == nil {
		r.release = r.reserve()
	}
	if !r.isTimerRunning {
		r.isTimerRunning = true
		time.AfterFunc(tickInterval, r.endInterval)
	}
}

func (r *processorReservation) endInterval() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isTimerRunning, r.intervalBytes = r.intervalBytes >= busyBytes, 0
	if r.isTimerRunning {
		time.AfterFunc(tickInterval, r.endInterval)
	} else if r.release != nil {
		r.release()
		r.release = nil
	}
}
