package witness

import "drainless/internal/controller/record"

// Queue holds a term's writes until a transaction takes them, and each
// command or answer until the writes before it are committed and witnessed.
type Queue struct {
	// These count the groups of writes. Only Queue changes them.
	QueuedCount, CommittedCount, WitnessedCount uint64

	// pendingGroups are those that no transaction has taken yet.
	pendingGroups      [][]record.Change
	unwitnessedBatches []committedBatch
	deferredActions    []deferredAction
}

// committedBatch says that the write writeCount of the lineage covers groupCount groups.
type committedBatch struct{ groupCount, writeCount uint64 }

// deferredAction runs once groupCount groups are witnessed.
type deferredAction struct {
	groupCount uint64
	run        func()
}

// Write queues one atomic group. An empty one still needs a transaction, which a deposed leader cannot commit.
func (q *Queue) Write(changes []record.Change) {
	q.pendingGroups = append(q.pendingGroups, changes)
	q.QueuedCount++
}

// RunWhenWitnessed runs action after every write so far.
func (q *Queue) RunWhenWitnessed(action func()) {
	if q.WitnessedCount == q.QueuedCount {
		action()
		return
	}
	q.deferredActions = append(q.deferredActions, deferredAction{groupCount: q.QueuedCount, run: action})
}

// TakeBatch returns the changes of the next transaction. Only its first group may exceed the limits.
func (q *Queue) TakeBatch(maxBytes, maxChangeCount int) (changes []record.Change, groupCount int) {
	batchBytes := 0
	for _, group := range q.pendingGroups {
		for _, change := range group {
			batchBytes += len(change.Key) + len(change.Value)
		}
		if groupCount > 0 && (batchBytes > maxBytes || len(changes)+len(group) > maxChangeCount) {
			break
		}
		changes = append(changes, group...)
		groupCount++
	}
	clear(q.pendingGroups[:groupCount])
	q.pendingGroups = q.pendingGroups[groupCount:]
	return changes, groupCount
}

// RecordCommit records that etcd has every group that was taken, at writeCount of the lineage.
func (q *Queue) RecordCommit(groupCount int, writeCount uint64) {
	q.CommittedCount += uint64(groupCount)
	if last := len(q.unwitnessedBatches) - 1; last >= 0 && q.unwitnessedBatches[last].writeCount == writeCount {
		q.unwitnessedBatches = q.unwitnessedBatches[:last]
	}
	q.unwitnessedBatches = append(q.unwitnessedBatches, committedBatch{groupCount: q.CommittedCount, writeCount: writeCount})
}

// ReleaseActions runs those that the witnessed writeCount covers.
func (q *Queue) ReleaseActions(writeCount uint64) {
	for len(q.unwitnessedBatches) > 0 && q.unwitnessedBatches[0].writeCount <= writeCount {
		q.WitnessedCount, q.unwitnessedBatches = q.unwitnessedBatches[0].groupCount, q.unwitnessedBatches[1:]
	}
	for len(q.deferredActions) > 0 && q.deferredActions[0].groupCount <= q.WitnessedCount {
		run := q.deferredActions[0].run
		q.deferredActions[0].run, q.deferredActions = nil, q.deferredActions[1:]
		run()
	}
}
