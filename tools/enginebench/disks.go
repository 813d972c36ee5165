package main

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
)

const (
	neighborBlocks       = 16384
	grantRenewalInterval = 4 * time.Second
	requestTimeout       = 2 * time.Minute
)

// runOnlyStores returns once the controller has exactly the store nodes with these indexes.
func (b *benchmark) runOnlyStores(ctx context.Context, indexes ...int) error {
	for index, node := range b.GetNodes(pki.RoleStore) {
		isExpected := slices.Contains(indexes, index)
		if !isExpected {
			node.Kill()
		} else if err := node.Start(ctx); err != nil {
			return err
		}
		for isConnected := !isExpected; isConnected != isExpected; time.Sleep(20 * time.Millisecond) {
			response, err := b.Operator.ListStores(ctx, &apiv1.ListStoresRequest{NamePrefix: node.Name})
			if err != nil {
				return err
			}
			isConnected = response.Stores[0].State == apiv1.StoreState_STORE_STATE_CONNECTED
		}
	}
	return nil
}

func (b *benchmark) createDisk(ctx context.Context, name string, sizeBytes uint64) (*apiv1.GrantDiskResponse, error) {
	if _, err := b.Operator.CreateDisk(ctx, &apiv1.CreateDiskRequest{Name: name, SizeBytes: sizeBytes}); err != nil {
		return nil, err
	}
	// The nodes create their replicas meanwhile.
	time.Sleep(2 * time.Second)
	return b.Operator.GrantDisk(ctx, &apiv1.GrantDiskRequest{Name: name})
}

// neighbor is an attached disk.
type neighbor struct {
	session vdisk.Session
	results chan error
}

func (b *benchmark) attachNeighbor(ctx context.Context) (*neighbor, error) {
	grant, err := b.createDisk(ctx, "neighbor", neighborBlocks*pageBytes)
	if err != nil {
		return nil, err
	}
	go func() {
		for clock.Sleep(ctx, grantRenewalInterval) == nil {
			// A grant that has ended shows as a failed write.
			_, _ = b.Operator.RenewDiskGrant(ctx, &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber})
		}
	}()
	links := pool.New(pool.Config{Transport: b.Transport, Verifier: b.Transport.GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	attachment, err := links.Attach(client.Config{Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes)})
	if err != nil {
		return nil, err
	}
	n := &neighbor{results: make(chan error, 1)}
	attachment.Register(func(_ client.Registration, err error) { n.results <- err })
	if err := n.receiveResult(ctx); err != nil {
		return nil, err
	}
	if n.session, err = attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) { n.results <- finished[0].Err }); err != nil {
		return nil, err
	}
	n.session.EndReplay()
	return n, n.writeBlock(ctx)
}

func (n *neighbor) writeBlock(ctx context.Context) error {
	data := buffer.Copy(zeroPage[:])
	n.session.Submit([]*vdisk.Request{{Operation: vdisk.OperationWrite, FirstBlock: rand.Uint64N(neighborBlocks), BlockCount: 1, Data: data}})
	return n.receiveResult(ctx)
}

func (n *neighbor) receiveResult(ctx context.Context) error {
	select {
	case err := <-n.results:
		return err
	case <-time.After(requestTimeout):
		return errors.New("a request of the neighbor has timed out")
	case <-ctx.Done():
		return ctx.Err()
	}
}
