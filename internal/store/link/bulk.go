package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
	"drainless/internal/store/wire"
)

// bulkRedialDelay separates the failed attempts at a bulk connection. No request waits
// for it, because the primary connection carries everything meanwhile.
const bulkRedialDelay = time.Second

// processID is in every answer to a ping. It is never zero.
var processID = rand.Uint64() | 1

// sourceFunc implements wire.Source.
type sourceFunc func([]wire.Message) []wire.Message

func (f sourceFunc) Collect(batch []wire.Message) []wire.Message { return f(batch) }

// WakeBulk implements wire.SplitLink.
func (l *outgoingLink) WakeBulk() {
	signalWake(l.bulkWakeSignal)
	if !l.isSplit.Load() {
		l.Wake()
	}
}

// runSplit runs primary, and a bulk connection, which must be open before a packet is lost. It returns
// once both have ended.
func (l *outgoingLink) runSplit(primary *Conn, endpoint wire.SplitEndpoint) error {
	defer l.isSplit.Store(false)
	defer l.loss.setConnections(nil, nil)
	var bulk sync.WaitGroup
	defer bulk.Wait()
	bulk.Go(func() { l.maintainBulk(primary, endpoint) })
	return primary.run(sourceFunc(func(batch []wire.Message) []wire.Message {
		if l.isSplit.Load() {
			return endpoint.CollectSparse(batch)
		}
		return endpoint.Collect(batch)
	}), endpoint.Receive)
}

func (l *outgoingLink) maintainBulk(primary *Conn, endpoint wire.SplitEndpoint) {
	for {
		err := l.runBulk(primary, endpoint)
		if l.isSplit.Load() {
			// The endpoint resends only after its connection has ended.
			_ = primary.fail(fmt.Errorf("bulk connection: %w", err))
		}
		if clock.Sleep(primary.ctx, bulkRedialDelay) != nil {
			return
		}
		l.dialer.logger.Debug("store link has no bulk connection", "store", l.node, "error", err)
	}
}

// runBulk makes one bulk connection and returns the cause of its end.
func (l *outgoingLink) runBulk(primary *Conn, endpoint wire.SplitEndpoint) error {
	bulk, err := l.connect(primary.ctx, l.bulkWakeSignal)
	if err != nil {
		return err
	}
	defer context.AfterFunc(primary.ctx, bulk.Close)()
	bulk.liveness.isBulk = true
	bulk.stream.reservation = &processorReservation{reserve: processors.Reserve}
	var check sync.WaitGroup
	defer check.Wait()
	check.Go(func() {
		if err := checkSameProcess(primary, bulk); err != nil {
			_ = bulk.fail(err)
			return
		}
		l.loss.setConnections(primary, bulk)
		l.isSplit.Store(true)
		bulk.Wake()
	})
	return bulk.run(sourceFunc(func(batch []wire.Message) []wire.Message {
		if l.isSplit.Load() {
			return endpoint.CollectBulk(batch)
		}
		return batch
	}), endpoint.Receive)
}

// checkSameProcess fails if the node has restarted unnoticed by primary. The endpoint
// detects a rolled-back node only if no reply of one boot follows a reply of the next.
func checkSameProcess(primary, bulk *Conn) error {
	primaryID, primaryErr := primary.queryProcessID(bulk.ctx)
	bulkID, bulkErr := bulk.queryProcessID(bulk.ctx)
	if err := cmp.Or(primaryErr, bulkErr); err != nil || primaryID == bulkID {
		return err
	}
	return errors.New("the bulk connection has reached another process than the primary connection")
}

// queryProcessID returns the processID of the acceptor.
func (c *Conn) queryProcessID(ctx context.Context) (uint64, error) {
	c.requestPing()
	select {
	case <-c.identified:
		return c.processID, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

func (c *Conn) handlePing(ping *wire.Message) {
	switch {
	case !c.liveness.isDialer:
		c.requestPing()
	case c.processID == 0 && ping.Sequence != 0:
		c.processID = ping.Sequence
		close(c.identified)
	}
}

func (c *Conn) newPing() wire.Message {
	if c.liveness.isDialer {
		return wire.Message{Kind: wire.KindPing}
	}
	return wire.Message{Kind: wire.KindPing, Flags: wire.FlagReply, Sequence: c.processID}
}
