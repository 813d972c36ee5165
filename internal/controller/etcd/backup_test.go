package etcd_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// exportClient calls afterPage between the pages of a backup.
type exportClient struct {
	client    *clientv3.Client
	afterPage func()
}

func (c exportClient) ExportRecords(ctx context.Context, request *apiv1.ExportRecordsRequest, _ ...grpc.CallOption) (*apiv1.RecordPage, error) {
	defer c.afterPage()
	return etcd.ExportRecords(ctx, c.client, &etcd.KeySamples{}, request)
}

// interruptedKV cancels its caller at the transaction after remainingCount more.
type interruptedKV struct {
	clientv3.KV
	remainingCount int
	cancel         context.CancelFunc
}

func (kv *interruptedKV) Txn(ctx context.Context) clientv3.Txn {
	if kv.remainingCount--; kv.remainingCount < 0 {
		kv.cancel()
	}
	return kv.KV.Txn(ctx)
}

func TestBackupIsOneRevisionAndItsRestoreResumes(t *testing.T) {
	const hostCount = 6000 // More than one page.
	ctx, source, path := t.Context(), dialExternalEtcd(t), filepath.Join(t.TempDir(), "backup")
	term, _, err := newElection(source, "first").WaitForTerm(ctx)
	require.NoError(t, err)
	var changes []record.Change
	for index := range hostCount {
		// A page of these exceeds one transaction.
		changes = append(changes, record.Encode(&record.Host{Name: fmt.Sprintf("%04d", index), FailureDomain: strings.Repeat("x", 1000)}))
	}
	for batch := range slices.Chunk(changes, 250) {
		require.NoError(t, term.Commit(ctx, batch))
	}
	deleteLastHost := func() { require.NoError(t, term.Commit(ctx, []record.Change{{Key: changes[hostCount-1].Key}})) }
	summary, err := backup.Save(ctx, exportClient{source, deleteLastHost}, path, false)
	require.NoError(t, err)
	require.Equal(t, hostCount, summary.RecordCount)
	require.ErrorContains(t, etcd.RestoreBackup(ctx, source, path), "already has other state")

	target := dialExternalEtcd(t)
	interruptedCtx, cancel := context.WithCancel(ctx)
	target.KV = &interruptedKV{KV: target.KV, remainingCount: 2, cancel: cancel}
	require.ErrorIs(t, etcd.RestoreBackup(interruptedCtx, target, path), context.Canceled)
	target.KV = target.KV.(*interruptedKV).KV
	_, _, err = newElection(target, "without-backup").WaitForTerm(ctx)
	require.ErrorContains(t, err, "restore-is-unfinished")

	var group errgroup.Group
	for range 3 {
		group.Go(func() error { return etcd.RestoreBackup(ctx, target, path) })
	}
	require.NoError(t, group.Wait())
	_, records, err := newElection(target, "second").WaitForTerm(ctx)
	require.NoError(t, err)
	require.Len(t, records, hostCount)
	for index, restored := range records {
		require.Equal(t, changes[index], record.Encode(restored))
	}
}

func TestFormatVersionRisesWithTheFirstFeature(t *testing.T) {
	ctx, source := t.Context(), dialExternalEtcd(t)
	// The leader key has only format_version 2, and the attempt has sequence 1 and the VM name "vm".
	attempt := record.Change{Key: "attempt/0000000000000001", Value: []byte("\x0a\x06\x10\x01\x22\x02vm")}
	_, err := source.Txn(ctx).Then(clientv3.OpPut("/drainless/leader", "\x08\x02"), clientv3.OpPut("/drainless/"+attempt.Key, string(attempt.Value))).Commit()
	require.NoError(t, err)

	// requireVersion checks a new term of source, which it returns, and of a restored backup.
	requireVersion := func(expected uint32) (term *etcd.Term) {
		target, path := dialExternalEtcd(t), filepath.Join(t.TempDir(), "backup")
		_, err := backup.Save(ctx, exportClient{source, func() {}}, path, false)
		require.NoError(t, err)
		require.NoError(t, etcd.RestoreBackup(ctx, target, path))
		for _, client := range []*clientv3.Client{target, source} {
			var records []record.Record
			term, records, err = newElection(client, "first").WaitForTerm(ctx)
			require.NoError(t, err)
			require.Equal(t, attempt, record.Encode(records[0]))
			response, err := client.Get(ctx, "/drainless/leader")
			require.NoError(t, err)
			leadership, err := record.DecodeLeadership(response.Kvs[0].Value)
			require.NoError(t, err)
			require.Equal(t, expected, leadership.FormatVersion)
		}
		return term
	}
	require.NoError(t, requireVersion(2).Commit(ctx, []record.Change{record.Encode(&record.Feature{Name: feature.Records3.Name})}))
	require.NoError(t, requireVersion(3).Commit(ctx, []record.Change{record.Encode(&record.Feature{Name: "later"})}))
	_, _, err = newElection(source, "first").WaitForTerm(ctx)
	require.ErrorContains(t, err, `"feature/later": this controller lacks the feature`)
}

func TestArchiveContentIsBackedUpButNotCached(t *testing.T) {
	ctx, source, target, path := t.Context(), dialExternalEtcd(t), dialExternalEtcd(t), filepath.Join(t.TempDir(), "backup")
	term, _, err := newElection(source, "first").WaitForTerm(ctx)
	require.NoError(t, err)
	archive, content := record.NewArchive([]*apiv1.Migration{{Id: 7, Sequence: 1, VmName: "vm"}})
	require.NoError(t, term.Commit(ctx, []record.Change{record.Encode(archive), record.Encode(content)}))
	_, err = backup.Save(ctx, exportClient{source, func() {}}, path, false)
	require.NoError(t, err)
	require.NoError(t, etcd.RestoreBackup(ctx, target, path))

	term, records, err := newElection(target, "second").WaitForTerm(ctx)
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, record.Encode(archive), record.Encode(records[0]))
	migrations, err := term.ReadArchive(ctx, archive)
	require.NoError(t, err)
	require.Equal(t, "vm", migrations[0].VmName)

	content.CompressedList[len(content.CompressedList)-1]++
	require.NoError(t, term.Commit(ctx, []record.Change{record.Encode(content)}))
	_, err = term.ReadArchive(ctx, archive)
	require.ErrorContains(t, err, "invalid checksum")

	require.NoError(t, term.Commit(ctx, []record.Change{{Key: content.GetKey()}}))
	migrations, err = term.ReadArchive(ctx, archive)
	require.NoError(t, err)
	require.Empty(t, migrations)
}
