package etcd_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// restoringWatcher replaces the etcd of client with restored at the first watch.
type restoringWatcher struct {
	clientv3.Watcher
	client, restored *clientv3.Client
}

func (w restoringWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	w.client.KV = w.restored.KV
	return w.restored.Watch(ctx, key, options...)
}

func TestFollowerDropsItsCacheOfAnotherHistory(t *testing.T) {
	for renewalCount := range 3 {
		original, restored := dialExternalEtcd(t), dialExternalEtcd(t)
		for name, client := range map[string]*clientv3.Client{"before": original, "after": restored} {
			term, _, err := newElection(client, name).WaitForTerm(t.Context())
			require.NoError(t, err)
			require.NoError(t, term.Commit(t.Context(), []record.Change{record.Encode(&record.Host{Name: name})}))
			for index := 0; client == restored && index < renewalCount; index++ {
				require.NoError(t, term.Commit(t.Context(), nil))
			}
		}
		original.Watcher = restoringWatcher{original.Watcher, original, restored}
		_, records, err := newElection(original, "follower").WaitForTerm(t.Context())
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.Equal(t, "host/after", records[0].GetKey())
	}
}

// slowDiskKV answers each transaction 600 ms after it has applied it.
type slowDiskKV struct{ clientv3.KV }

type slowDiskTxn struct {
	clientv3.Txn
	ctx context.Context
}

func (kv slowDiskKV) Txn(ctx context.Context) clientv3.Txn { return slowDiskTxn{kv.KV.Txn(ctx), ctx} }

func (t slowDiskTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	return slowDiskTxn{t.Txn.If(conditions...), t.ctx}
}

func (t slowDiskTxn) Then(operations ...clientv3.Op) clientv3.Txn {
	return slowDiskTxn{t.Txn.Then(operations...), t.ctx}
}

func (t slowDiskTxn) Else(operations ...clientv3.Op) clientv3.Txn {
	return slowDiskTxn{t.Txn.Else(operations...), t.ctx}
}

func (t slowDiskTxn) Commit() (*clientv3.TxnResponse, error) {
	response, err := t.Txn.Commit()
	if err := clock.Sleep(t.ctx, 600*time.Millisecond); err != nil {
		return nil, err
	}
	return response, err
}

func TestControllerWithASlowDiskIsElected(t *testing.T) {
	client := dialExternalEtcd(t)
	client.KV = slowDiskKV{client.KV}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, _, err := newElection(client, "slow").WaitForTerm(ctx)
	require.NoError(t, err)
}

func TestExternalEtcdIsRedialedOften(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := etcd.DialExternal(pkitest.NewAuthority(t).Issue(pki.RoleController, "controller"), []string{listener.Addr().String()})
	require.NoError(t, err)
	defer client.Close()
	client.ActiveConnection().Connect()
	// With gRPC's default delays these attempts take over six minutes.
	require.NoError(t, listener.SetDeadline(time.Now().Add(3*time.Minute)))
	for range 13 {
		connection, err := listener.Accept()
		require.NoError(t, err)
		connection.Close()
	}
}
