package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/stats"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

const queueDepth = 256

// disk is an attached disk. Each block that it writes starts with its number plus one.
type disk struct {
	blockCount uint64
	attachment *client.Attachment
	session    vdisk.Session
	finished   chan *vdisk.Request
}

func (b *benchmark) createDisk(ctx context.Context, name string, sizeBytes uint64) (*disk, error) {
	if _, err := b.Operator.CreateDisk(ctx, &apiv1.CreateDiskRequest{Name: name, SizeBytes: sizeBytes}); err != nil {
		return nil, err
	}
	grant, err := b.Operator.GrantDisk(ctx, &apiv1.GrantDiskRequest{Name: name})
	if err != nil {
		return nil, err
	}
	d := &disk{blockCount: sizeBytes / vdisk.BlockBytes, finished: make(chan *vdisk.Request, queueDepth)}
	if d.attachment, err = b.pool.Attach(client.Config{Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes)}); err != nil {
		return nil, err
	}
	registered := make(chan error, 1)
	d.attachment.Register(func(_ client.Registration, err error) { registered <- err })
	if err := <-registered; err != nil {
		return nil, err
	}
	d.session, err = d.attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) {
		for _, request := range finished {
			d.finished <- request
		}
	})
	if err == nil {
		d.session.EndReplay()
	}
	return d, err
}

// runRequests keeps up to queueDepth requests pending, and verifies the data of reads.
func (d *disk) runRequests(ctx context.Context, requestCount int, createRequest func(index int) *vdisk.Request) error {
	for submittedCount, finishedCount := 0, 0; finishedCount < requestCount; finishedCount++ {
		for ; submittedCount < min(requestCount, finishedCount+queueDepth); submittedCount++ {
			d.session.Submit([]*vdisk.Request{createRequest(submittedCount)})
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-d.finished:
			if err := verifyRequest(request); err != nil {
				return err
			}
			request.Data.Release()
		}
	}
	return nil
}

func verifyRequest(request *vdisk.Request) error {
	if request.Err != nil || request.Operation != vdisk.OperationRead {
		return request.Err
	}
	for offset := range uint64(request.BlockCount) {
		if block, stored := request.FirstBlock+offset, binary.LittleEndian.Uint64(request.Data.Bytes[offset*vdisk.BlockBytes:]); stored != block+1 {
			return fmt.Errorf("block %d starts with %d, expected %d", block, stored, block+1)
		}
	}
	return nil
}

func newWrite(block uint64) *vdisk.Request {
	request := &vdisk.Request{Operation: vdisk.OperationWrite, FirstBlock: block, BlockCount: 1, Data: buffer.Get(vdisk.BlockBytes)}
	binary.LittleEndian.PutUint64(request.Data.Bytes, block+1)
	return request
}

// fillRandomly gives each block its own version and a random location in the log.
func (d *disk) fillRandomly(ctx context.Context) error {
	blocks := rand.Perm(int(d.blockCount))
	return d.runRequests(ctx, len(blocks), func(index int) *vdisk.Request { return newWrite(uint64(blocks[index])) })
}

// visitAllBlocks reads or discards the whole disk.
func (d *disk) visitAllBlocks(ctx context.Context, operation vdisk.Operation, requestBlocks uint64) error {
	return d.runRequests(ctx, int((d.blockCount+requestBlocks-1)/requestBlocks), func(index int) *vdisk.Request {
		block := uint64(index) * requestBlocks
		return &vdisk.Request{Operation: operation, FirstBlock: block, BlockCount: uint32(min(requestBlocks, d.blockCount-block))}
	})
}

// startWriter writes one random block at a time. stop returns the latencies in milliseconds.
func (d *disk) startWriter(ctx context.Context, interval time.Duration) (stop func() ([]float64, error)) {
	writerCtx, cancel := context.WithCancel(ctx)
	var latencies []float64
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && writerCtx.Err() == nil {
			start := time.Now()
			err = d.runRequests(ctx, 1, func(int) *vdisk.Request { return newWrite(rand.N(d.blockCount)) })
			latencies = append(latencies, stats.ToMilliseconds(time.Since(start)))
			_ = clock.Sleep(writerCtx, interval-time.Since(start))
		}
		result <- err
	}()
	return func() ([]float64, error) {
		cancel()
		err := <-result
		return latencies, err
	}
}
