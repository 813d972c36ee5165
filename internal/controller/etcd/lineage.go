package etcd

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
)

var diskKeyPrefix = (&record.Disk{}).GetKey()

// GetLineage returns the lineage of the last transaction. The caller must not modify it.
func (t *Term) GetLineage() *record.Lineage { return t.lineage }

// markAcceptedRecords applies the lineage's TakeMarks to records, to Index and to etcd. After an error, the next term repeats that.
func (t *Term) markAcceptedRecords(ctx context.Context, records []record.Record) error {
	marked := proto.CloneOf(t.lineage)
	mark := marked.TakeMarks(records)
	if mark == nil {
		return nil
	}
	if t.Index != nil {
		records = t.Index.AppendRecords(slices.Clip(records))
	}
	var changes []record.Change
	batchBytes := 0
	for _, value := range records {
		if !mark(value) {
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
	marked.WriteCount, marked.IsUnused = t.lineage.WriteCount, t.lineage.IsUnused
	t.lineage = marked
	return t.Commit(ctx, changes)
}
