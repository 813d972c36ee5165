package etcd

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/record"
	"drainless/internal/platform/clock"
)

const (
	exportPageSize = 5000
	// maxExportPageBytes keeps a page of large archives within the limit of a gRPC message.
	maxExportPageBytes = 32 << 20
	// restoredKey has the digest of the backup that this etcd is restored from.
	restoredKey = "/drainless-restored"
	// unfinishedKey exists during a restore. It is no valid record, so a controller
	// that was started without the backup exits instead of leading with part of it.
	unfinishedKey = keyPrefix + "restore-is-unfinished"
)

// errRestoreEnded reports that the leader key exists, after which no restore may write.
var errRestoreEnded = errors.New("the restore has ended")

// ExportRecords returns one page of the records. Its error is a gRPC status.
func ExportRecords(ctx context.Context, client *clientv3.Client, samples *KeySamples, request *apiv1.ExportRecordsRequest) (*apiv1.RecordPage, error) {
	response, err := readPage(ctx, client, samples, request.NextKey, request.Revision, exportPageSize)
	if errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) {
		return nil, status.Errorf(codes.Aborted, "etcd does not have revision %d; repeat the backup", request.Revision)
	} else if err != nil {
		return nil, status.Errorf(codes.Unavailable, "read etcd: %v", err)
	}
	page := &apiv1.RecordPage{RecordFormatVersion: record.OldestFormatVersion, Revision: response.revision, NextKey: response.nextCursor}
	pageBytes := 0
	for _, entry := range response.entries {
		key := strings.TrimPrefix(string(entry.Key), keyPrefix)
		if pageBytes >= maxExportPageBytes {
			page.NextKey = key
			break
		}
		pageBytes += len(entry.Value)
		if string(entry.Key) != leaderKey {
			page.RecordFormatVersion = max(page.RecordFormatVersion, record.GetFormatVersion(key))
			page.Records = append(page.Records, &apiv1.ExportedRecord{Key: key, Value: entry.Value})
		} else {
			page.Leadership = entry.Value
		}
	}
	return page, nil
}

// VerifyBackup decodes every record in the file at path, and returns the file's digest.
func VerifyBackup(path string) (digest string, err error) {
	return readBackup(path, func(page *apiv1.RecordPage) error {
		if err := record.CheckFormatVersion(page.RecordFormatVersion); err != nil {
			return err
		}
		for _, entry := range page.Records {
			if _, err := record.Decode(entry.Key, entry.Value); err != nil {
				return err
			}
		}
		return nil
	})
}

func readBackup(path string, visit func(*apiv1.RecordPage) error) (digest string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	err = backup.Read(io.TeeReader(file, hash), visit)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// RestoreBackup fills an empty etcd from the file at path. All controllers may run
// it at once, and again after a crash. It writes nothing once one of them has
// finished, and fails if etcd has any other state.
func RestoreBackup(ctx context.Context, client *clientv3.Client, path string) error {
	digest, err := VerifyBackup(path)
	if err != nil {
		return err
	}
	isAbsent := func(key string) clientv3.Cmp { return clientv3.Compare(clientv3.CreateRevision(key), "=", 0) }
	isThisBackup := clientv3.Compare(clientv3.Value(restoredKey), "=", digest)
	// Each transaction is idempotent, so one without an answer is repeated.
	commit := func(conditions []clientv3.Cmp, operations ...clientv3.Op) (err error) {
		for ctx.Err() == nil {
			requestCtx, cancel := context.WithTimeout(ctx, commitTimeout)
			response, err := client.Txn(requestCtx).If(conditions...).Then(operations...).Commit()
			cancel()
			switch {
			case errors.Is(err, rpctypes.ErrRequestTooLarge) || errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrNoSpace):
				return err
			case err != nil:
				_ = clock.Sleep(ctx, retryDelay)
			case response.Succeeded:
				return nil
			default:
				return errRestoreEnded
			}
		}
		return ctx.Err()
	}
	formatVersion := uint32(record.OldestFormatVersion)
	// The first leader lists the backup's witnesses when it asks for a confirmation.
	var lineage *record.Lineage
	isRestoring := []clientv3.Cmp{isAbsent(leaderKey), isThisBackup}

	err = commit([]clientv3.Cmp{isAbsent(leaderKey), isAbsent(restoredKey)}, clientv3.OpPut(restoredKey, digest), clientv3.OpPut(unfinishedKey, digest))
	if err == nil || errors.Is(err, errRestoreEnded) {
		var copiedDigest string
		copiedDigest, err = readBackup(path, func(page *apiv1.RecordPage) error {
			formatVersion = max(formatVersion, page.RecordFormatVersion)
			if leadership, err := record.DecodeLeadership(page.Leadership); err == nil {
				lineage = leadership.Lineage
			}
			for remaining := page.Records; len(remaining) > 0; {
				var changes []record.Change
				changes, remaining = takeRestoreBatch(remaining)
				if err := commit(isRestoring, buildOperations(changes)...); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil && copiedDigest != digest {
			err = errors.New("the file changed during the restore")
		}
	}
	if err == nil {
		nobody := encodeLeadership(&record.Leadership{FormatVersion: formatVersion, Lineage: lineage})
		err = commit(isRestoring, clientv3.OpDelete(unfinishedKey), clientv3.OpPut(leaderKey, string(nobody)))
	}
	if errors.Is(err, errRestoreEnded) {
		err = commit([]clientv3.Cmp{isThisBackup, isAbsent(unfinishedKey)})
	}
	if errors.Is(err, errRestoreEnded) {
		return errors.New("etcd already has other state; a restore needs an empty etcd, and the same file on every controller")
	}
	return err
}

func takeRestoreBatch(records []*apiv1.ExportedRecord) (changes []record.Change, remaining []*apiv1.ExportedRecord) {
	batchBytes := 0
	for _, entry := range records {
		batchBytes += len(entry.Key) + len(entry.Value)
		if len(changes) > 0 && (batchBytes > MaxBatchBytes || len(changes) == MaxBatchChanges) {
			break
		}
		change := record.Change{Key: entry.Key, Value: append([]byte{}, entry.Value...)}
		decoded, _ := record.Decode(entry.Key, entry.Value) // VerifyBackup has checked it.
		if record.MarkRestored(decoded) {
			change = record.Encode(decoded)
		}
		changes = append(changes, change)
	}
	return changes, records[len(changes):]
}
