package main

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/link"
	"drainless/internal/store/wire"
	"drainless/internal/testing/cluster"
)

const (
	diskBytes            = 1 << 20
	grantRenewalInterval = 4 * time.Second
)

// fleet counts its hosts' links to the observed node.
type fleet struct {
	cluster  *cluster.Cluster
	observed *cluster.Node
	// votedCount has the links whose current connection has delivered a successful reply.
	connectedCount, votedCount atomic.Int64
}

type countingEndpoint struct {
	wire.SplitEndpoint
	fleet                 *fleet
	isConnected, hasVoted atomic.Bool
}

func setCountedFlag(flag *atomic.Bool, value bool, setCount *atomic.Int64) {
	if previous := flag.Swap(value); value && !previous {
		setCount.Add(1)
	} else if previous && !value {
		setCount.Add(-1)
	}
}

func (e *countingEndpoint) SetConnected(isConnected bool) {
	setCountedFlag(&e.hasVoted, false, &e.fleet.votedCount)
	setCountedFlag(&e.isConnected, isConnected, &e.fleet.connectedCount)
	e.SplitEndpoint.SetConnected(isConnected)
}

func (e *countingEndpoint) Receive(replies []wire.Message) {
	if slices.ContainsFunc(replies, func(reply wire.Message) bool { return reply.Status == wire.StatusOK }) {
		setCountedFlag(&e.hasVoted, true, &e.fleet.votedCount)
	}
	e.SplitEndpoint.Receive(replies)
}

func (f *fleet) newClient() (storeClient *client.Client) {
	dialer := link.NewDialer(f.cluster.Transport, slog.New(slog.DiscardHandler))
	timer := time.AfterFunc(math.MaxInt64, func() { storeClient.Tick() })
	return client.New(client.Environment{
		Verifier: f.cluster.Transport.GrantVerifier(), Now: clock.Now,
		ScheduleTick: func(deadline time.Duration) { timer.Reset(deadline - clock.Now()) },
		Dial: func(node, address string, endpoint wire.Endpoint) wire.Link {
			if node == f.observed.Name {
				endpoint = &countingEndpoint{SplitEndpoint: endpoint.(wire.SplitEndpoint), fleet: f}
			}
			return dialer.Dial(node, address, endpoint)
		},
	})
}

// startHost creates a disk, attaches it under an operator's grant, and writes one block.
func (f *fleet) startHost(ctx context.Context, diskName string) error {
	if _, err := f.cluster.Operator.CreateDisk(ctx, &apiv1.CreateDiskRequest{Name: diskName, SizeBytes: diskBytes}); err != nil {
		return err
	}
	grant, err := f.cluster.Operator.GrantDisk(ctx, &apiv1.GrantDiskRequest{Name: diskName})
	if err != nil {
		return err
	}
	go func() {
		for clock.Sleep(ctx, grantRenewalInterval) == nil {
			// A grant that has ended shows as a link without a vote.
			_, _ = f.cluster.Operator.RenewDiskGrant(ctx, &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber})
		}
	}()
	attachment, err := f.newClient().Attach(client.Config{Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes)})
	if err != nil {
		return err
	}
	results := make(chan error, 1)
	attachment.Register(func(_ client.Registration, err error) { results <- err })
	if err := receiveResult(ctx, results); err != nil {
		return err
	}
	session, err := attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) { results <- finished[0].Err })
	if err != nil {
		return err
	}
	session.EndReplay()
	session.Submit([]*vdisk.Request{{Operation: vdisk.OperationWrite, BlockCount: 1, Data: buffer.Copy(bytes.Repeat([]byte{1}, vdisk.BlockBytes))}})
	return receiveResult(ctx, results)
}

func receiveResult(ctx context.Context, results <-chan error) error {
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
