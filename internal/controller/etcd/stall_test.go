package etcd_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
)

// hookedKV fails a read if beforeGet does.
type hookedKV struct {
	clientv3.KV
	beforeGet func(isRange bool) error
}

func (kv hookedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if err := kv.beforeGet(len(options) > 0); err != nil {
		return nil, err
	}
	return kv.KV.Get(ctx, key, options...)
}

func TestLeaderGetsTimeToRenewAfterAStallOfEtcd(t *testing.T) {
	t.Parallel()
	client := dialExternalEtcd(t)
	_, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	// etcd stalls once the follower has read the records, for longer than that waits for a renewal.
	var stallEndTime time.Time
	client.KV = hookedKV{client.KV, func(isRange bool) error {
		if isRange {
			stallEndTime = time.Now().Add(2500 * time.Millisecond)
		} else if time.Now().Before(stallEndTime) {
			return rpctypes.ErrNoLeader
		}
		return nil
	}}
	_, _, err = newElection(client, "second").WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Greater(t, time.Since(stallEndTime), 3*etcd.RenewalInterval)
}

func TestLeaderThatStillSendsGetsABoundedTimeToRenew(t *testing.T) {
	t.Parallel()
	client := dialExternalEtcd(t)
	first, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	follower := newElection(client, "second")
	follower.GetContactTime = func(termNumber uint64) time.Time {
		require.Equal(t, first.Number, termNumber)
		return time.Now()
	}
	start := time.Now()
	_, _, err = follower.WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Greater(t, time.Since(start), 14*etcd.RenewalInterval)
}

func TestLoadSurvivesElectionsOfEtcd(t *testing.T) {
	client := dialExternalEtcd(t)
	first, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	var changes []record.Change
	for index := range 200 {
		changes = append(changes, record.Encode(&record.Host{Name: fmt.Sprintf("%03d", index)}))
	}
	require.NoError(t, first.Commit(t.Context(), changes))
	readCount := 0
	client.KV = hookedKV{client.KV, func(isRange bool) error {
		if readCount++; isRange && readCount%8 == 0 {
			return rpctypes.ErrLeaderChanged
		}
		return nil
	}}
	follower := newElection(client, "first")
	follower.SetPageSize(20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, records, err := follower.WaitForTerm(ctx)
	require.NoError(t, err)
	require.Len(t, records, len(changes))
	require.Greater(t, readCount, 8)
}
