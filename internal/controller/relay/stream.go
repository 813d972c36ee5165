// Package relay is the link between a gateway and the leader.
package relay

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	silenceTimeout    = 5 * time.Second
	// targetBatchBytes ends a batch. One envelope may be larger.
	targetBatchBytes = 256 << 10
)

// Stream is either side of a Relay call.
type Stream interface {
	Send(*Batch) error
	Recv() (*Batch, error)
}

// Exchange sends the envelopes of outgoing in batches, and passes each received
// batch to handle, until ctx ends or the stream fails or is silent. The caller
// must then end the stream. A call to handle may still be running or starting.
func Exchange(ctx context.Context, stream Stream, outgoing <-chan *Envelope, handle func(*Batch)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(sendBatches(ctx, stream, outgoing)) }()
	go func() {
		watchdog := time.AfterFunc(silenceTimeout, func() {
			cancel(fmt.Errorf("the other controller sent nothing for %s", silenceTimeout))
		})
		defer watchdog.Stop()
		for {
			batch, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			watchdog.Stop()
			handle(batch)
			watchdog.Reset(silenceTimeout)
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func sendBatches(ctx context.Context, stream Stream, outgoing <-chan *Envelope) error {
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	for batch := (&Batch{}); ; {
		if err := stream.Send(batch); err != nil {
			return err
		}
		batch = &Batch{}
		select {
		case <-ctx.Done():
			return nil
		case <-keepalive.C:
		case envelope := <-outgoing:
			batch.Envelopes = append(batch.Envelopes, envelope)
			for batchBytes := proto.Size(envelope); batchBytes < targetBatchBytes && len(outgoing) > 0; {
				envelope = <-outgoing
				batch.Envelopes = append(batch.Envelopes, envelope)
				batchBytes += proto.Size(envelope)
			}
		}
	}
}
