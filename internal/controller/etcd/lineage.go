package etcd

import (
	"context"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
)

var diskKeyPrefix = (&record.Disk{}).GetKey()

// GetLineage returns the lineage of the last transaction. The caller must not modify it.
func (t *Term) GetLineage() *record.Lineage { return t.lineage }

// markAcceptedRecords applies record.MarkRestored to records and to etcd, if the lineage needs it. After an error, the next term repeats that.
func (t *Term) markAcceptedRecords(ctx context.Context, records []record.Record) error {
	if !t.lineage.NeedsRestoreMarks {
		return nil
	}
	var changes []record.Change
	batchBytes := 0
	for _, value := range records {
		if !record.MarkRestored(value) {
			continue
		}
		change := record.Encode(value)
		changeBytes := len(change.Key) + len(change.Value)
		if batchBytes+changeBytes > MaxBatchBytes || len(changes) == MaxBatchChanges {
			if err := t.Commit(ctx, changes); err != nil {
				return err
			}
			changes, batchBytes = nil, 0
		}
		changes, batchBytes = append(changes, change), batchBytes+changeBytes
	}
	t.lineage = proto.CloneOf(t.lineage)
	t.lineage.NeedsRestoreMarks = false
	return t.Commit(ctx, changes)
}
