package qemu

import (
	"sync"

	"drainless/internal/vmm"
)

// serializedStream lets several goroutines wait for acknowledgements.
type serializedStream struct {
	vmm.Stream
	ackMutex sync.Mutex
}

func (s *serializedStream) WaitForChunkAck() ([]byte, error) {
	s.ackMutex.Lock()
	defer s.ackMutex.Unlock()
	return s.Stream.WaitForChunkAck()
}

// precopyStream is for the waits that only pace pre-copy. QEMU stops the guest at
// the end of a round, whose acknowledgement would add a round trip to the pause.
type precopyStream struct {
	vmm.Stream
	paused <-chan struct{}
}

// WaitForChunkAck also returns, without a report, once the guest has stopped.
func (s precopyStream) WaitForChunkAck() ([]byte, error) {
	type result struct {
		report []byte
		err    error
	}
	results := make(chan result, 1)
	go func() {
		report, err := s.Stream.WaitForChunkAck()
		results <- result{report, err}
	}()
	select {
	case ack := <-results:
		return ack.report, ack.err
	case <-s.paused:
		return nil, nil
	}
}
