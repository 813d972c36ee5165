package etcd_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func dialExternalEtcd(t *testing.T) *clientv3.Client {
	authority := pkitest.NewAuthority(t)
	server := etcdtest.Start(t, authority, "127.0.0.1:0")
	client, err := etcd.DialExternal(authority.Issue(pki.RoleController, "controller"), []string{server.Address})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func newElection(client *clientv3.Client, name string) *etcd.Election {
	return etcd.NewElection(client, name, name+":1", nil, slog.New(slog.DiscardHandler))
}

var largestBatchCount = etcd.MaxBatchChanges

func TestSuccessorHasEveryCommitAndDeposesTheLeader(t *testing.T) {
	client := dialExternalEtcd(t)
	first, records, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Empty(t, records)

	// The largest batch fits the default limits, and the last change of a key wins.
	var changes []record.Change
	for index := range largestBatchCount {
		changes = append(changes, record.Encode(&record.Host{Name: fmt.Sprint(index)}))
	}
	require.NoError(t, first.Commit(t.Context(), changes))
	require.NoError(t, first.Commit(t.Context(), []record.Change{changes[0], {Key: changes[0].Key}, {Key: changes[1].Key}, changes[1]}))

	// Each commit either reaches the successor's cache or fails.
	committedCount := make(chan uint32)
	go func() {
		var count uint32
		for first.Commit(t.Context(), []record.Change{record.Encode(&record.Host{Name: "1", CpuCount: count + 1})}) == nil && count < 20 {
			count++
			time.Sleep(5 * time.Millisecond)
		}
		committedCount <- count
	}()
	second, records, err := newElection(client, "second").WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Greater(t, second.Number, first.Number)
	require.Len(t, records, largestBatchCount-1)
	if count := <-committedCount; count < 20 {
		require.Equal(t, count, records[0].(*record.Host).CpuCount)
	} else {
		require.GreaterOrEqual(t, records[0].(*record.Host).CpuCount, count)
	}
	require.ErrorIs(t, first.Commit(t.Context(), changes[:1]), etcd.ErrDeposed)

	second.End(true)
	_, records, err = newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Len(t, records, largestBatchCount-1)
}

// slowKV blocks every read of a range.
type slowKV struct{ clientv3.KV }

func (kv slowKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if len(options) > 0 {
		<-ctx.Done()
	}
	return kv.KV.Get(ctx, key, options...)
}

func TestFollowerKnowsTheLeaderBeforeItHasReadTheRecords(t *testing.T) {
	client := dialExternalEtcd(t)
	_, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	client.KV = slowKV{client.KV}
	follower := newElection(client, "second")
	_, _, termChanged := follower.GetLeader()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		<-termChanged
		cancel()
	}()
	_, _, err = follower.WaitForTerm(ctx)
	require.Error(t, err)
	leadership, _, _ := follower.GetLeader()
	require.Equal(t, "first", leadership.Name)
}

func TestStateOfAnotherFormatVersionIsRefused(t *testing.T) {
	client := dialExternalEtcd(t)
	value, err := proto.Marshal(&record.Leadership{FormatVersion: 7})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "/drainless/leader", string(value))
	require.NoError(t, err)
	_, _, err = newElection(client, "first").WaitForTerm(t.Context())
	require.ErrorContains(t, err, "format version 7")
}
