package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/platform/clock"
)

// MaxBatchChanges and MaxBatchBytes bound one Commit. They fit etcd's default
// limits of 1.5 MiB and of 128 operations, which it sums along each path of
// nested transactions.
const (
	MaxBatchChanges    = 60 * changesPerSubgroup
	MaxBatchBytes      = 1 << 20
	changesPerSubgroup = 64

	// commitTimeout is how long a leader tries before it gives up its term.
	commitTimeout = 6 * time.Second
)

// ErrDeposed reports that another controller has taken over.
var ErrDeposed = errors.New("another controller is the leader")

// Term is the right to write. It is not safe for concurrent use.
type Term struct {
	// Number is higher than that of every earlier term.
	Number uint64
	// ContinuousTerms is witness.Config.ContinuousTerms.
	ContinuousTerms []uint64
	// Index has the records that WaitForTerm does not return. It is nil without Election.NewIndex.
	Index Index

	election      *Election
	sequence      uint64
	formatVersion uint32
	lineage       *record.Lineage
	// These two describe the leader key. After a restore of etcd, the revision alone could match another value.
	leaderRevision int64
	leaderValue    []byte
	// seenRevision is that of the leader key at the Commit that returned ErrDeposed.
	seenRevision int64
	confirmationState
}

// Commit applies changes atomically, where the last change of a key wins, and
// proves that the term had not ended when it began. After an error the changes
// may or may not be applied, and the term is over.
func (t *Term) Commit(ctx context.Context, changes []record.Change) error {
	if len(changes) == 0 {
		return t.CommitLineage(ctx, t.lineage, nil)
	}
	return t.CommitLineage(ctx, witness.AdvanceLineage(t.lineage, changes), changes)
}

// CommitLineage is Commit with the result of witness.Tracker.PrepareWrite.
func (t *Term) CommitLineage(ctx context.Context, lineage *record.Lineage, changes []record.Change) error {
	operations := buildOperations(changes)
	for _, change := range changes {
		t.formatVersion = max(t.formatVersion, record.GetFormatVersion(change.Key))
	}
	isWrite := lineage.WriteCount != t.lineage.WriteCount
	t.lineage = lineage
	leadership := t.newLeadership(t.election.name)
	response, err := repeatRequest(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return t.sendTransaction(ctx, leadership, operations)
	})
	if err != nil {
		return fmt.Errorf("etcd did not commit: %w", err)
	}
	revision, value := response.Header.Revision, encodeLeadership(leadership)
	if !response.Succeeded {
		// An earlier try that timed out may have been applied.
		var currentValue []byte
		if revision, currentValue = getFirstEntry(response.Responses[0].GetResponseRange().GetKvs()); !bytes.Equal(currentValue, value) {
			t.seenRevision = revision
			return ErrDeposed
		}
	}
	t.leaderRevision, t.leaderValue = revision, value
	t.election.setLeader(leadership)
	t.election.recordWrites(changes)
	for _, change := range changes {
		t.election.Samples.recordKey(change.Key, change.Value != nil)
	}
	if t.recordAnswer(response.Header); isWrite {
		return t.confirmWrite(ctx)
	}
	return nil
}

// getFirstEntry returns zero and nil for an absent key.
func getFirstEntry(entries []*mvccpb.KeyValue) (revision int64, value []byte) {
	if len(entries) == 0 {
		return 0, nil
	}
	return entries[0].ModRevision, entries[0].Value
}

// repeatRequest tries for commitTimeout. A try may be lost at a change of etcd's leader, or go
// to a frozen member, so it has a short timeout, which grows in case etcd is only slow.
func repeatRequest[Response any](ctx context.Context, send func(context.Context) (Response, error)) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for timeout := requestTimeout; ; _ = clock.Sleep(ctx, retryDelay) {
		requestCtx, cancelRequest := context.WithTimeout(ctx, timeout)
		response, err := send(requestCtx)
		if requestCtx.Err() != nil {
			timeout += timeout / 2
		}
		cancelRequest()
		switch {
		case err == nil || errors.Is(err, rpctypes.ErrNoSpace) || errors.Is(err, rpctypes.ErrRequestTooLarge) || errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrCompacted):
			return response, err
		case ctx.Err() != nil:
			return response, fmt.Errorf("no answer within %s: %w", commitTimeout, err)
		}
	}
}

// ReadArchive returns the attempts of an archive whose write is committed, or none if
// it has been deleted since. Unlike the other methods, it is safe for concurrent use.
// Its error is a gRPC status.
func (t *Term) ReadArchive(ctx context.Context, archive *record.Archive) ([]*apiv1.Migration, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	// The value never changes, so only its absence needs a linearizable read.
	key := keyPrefix + archive.GetContentKey()
	response, err := t.election.client.Get(ctx, key, clientv3.WithSerializable())
	if err == nil && len(response.Kvs) == 0 {
		response, err = t.election.client.Get(ctx, key)
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "read %q from etcd: %v", key, err)
	}
	if len(response.Kvs) == 0 {
		return nil, nil
	}
	migrations, err := archive.DecodeContent(response.Kvs[0].Value)
	if err != nil {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return migrations, nil
}

// End makes this controller stop naming itself as the leader. With resign, it
// also tries to let another take over without delay.
func (t *Term) End(resign bool) {
	t.election.setLeader(&record.Leadership{})
	if resign {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		_, _ = t.sendTransaction(ctx, t.newLeadership(""), nil) // A failure only delays the takeover.
	}
}

func (t *Term) newLeadership(name string) *record.Leadership {
	t.sequence++
	return &record.Leadership{
		FormatVersion: t.formatVersion, Name: name, Address: t.election.address, OriginHash: t.election.originHash, Term: t.Number, Sequence: t.sequence,
		Lineage: t.lineage, TakesPositionReports: true, TakesSteadySegments: true, ConfirmsCommits: t.election.confirmsCommits(),
	}
}

func (t *Term) sendTransaction(ctx context.Context, leadership *record.Leadership, operations []clientv3.Op) (*clientv3.TxnResponse, error) {
	conditions := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(leaderKey), "=", t.leaderRevision)}
	if t.leaderValue != nil {
		conditions = append(conditions, clientv3.Compare(clientv3.Value(leaderKey), "=", string(t.leaderValue)))
	}
	return t.election.client.Txn(clientv3.WithRequireLeader(ctx)).
		If(conditions...).
		Then(append(operations, clientv3.OpPut(leaderKey, string(encodeLeadership(leadership))))...).
		Else(clientv3.OpGet(leaderKey)).
		Commit()
}

func encodeLeadership(leadership *record.Leadership) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(leadership)
	if err != nil {
		panic(err) // The name and the address were validated at startup.
	}
	return data
}

// buildOperations keeps the last change of each key, since etcd refuses a repeated one.
func buildOperations(changes []record.Change) []clientv3.Op {
	seenKeys := make(map[string]bool, len(changes))
	var operations, subgroups []clientv3.Op
	for _, change := range slices.Backward(changes) {
		switch {
		case seenKeys[change.Key]:
		case change.Value == nil:
			operations = append(operations, clientv3.OpDelete(keyPrefix+change.Key))
		default:
			operations = append(operations, clientv3.OpPut(keyPrefix+change.Key, string(change.Value)))
		}
		seenKeys[change.Key] = true
	}
	for chunk := range slices.Chunk(operations, changesPerSubgroup) {
		subgroups = append(subgroups, clientv3.OpTxn(nil, chunk, nil))
	}
	return subgroups
}
