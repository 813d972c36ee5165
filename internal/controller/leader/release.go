package leader

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// releaseQueue holds each command and answer until the writes before it are committed and witnessed.
type releaseQueue struct {
	// These count groups. permitCount is the number up to the last one that changed a permit to reboot.
	queuedCount, committedCount, witnessedCount, permitCount uint64
	unwitnessedBatches                                       []committedBatch
	deferredActions                                          []deferredAction
	pendingAnswers                                           []pendingAnswer
}

// committedBatch says that the write writeCount of the lineage covers groupCount groups.
type committedBatch struct{ groupCount, writeCount uint64 }

// deferredAction runs, with the mutex, once groupCount groups are witnessed.
type deferredAction struct {
	groupCount uint64
	run        func()
}

// pendingAnswer gets nil in result once groupCount groups are witnessed, or the cause for which they cannot be.
type pendingAnswer struct {
	groupCount uint64
	isRead     bool
	result     chan<- error
}

// runWhenWitnessed runs action after every write so far. It needs the mutex.
func (l *Leader) runWhenWitnessed(action func()) {
	if l.witnessedCount == l.queuedCount {
		action()
		return
	}
	l.deferredActions = append(l.deferredActions, deferredAction{groupCount: l.queuedCount, run: action})
}

// queueAnswer needs the mutex. result must have a buffer.
func (l *Leader) queueAnswer(isRead bool, result chan<- error) {
	sink{l}.Write(nil) // A deposed leader, whose records may be old, cannot commit this.
	l.pendingAnswers = append(l.pendingAnswers, pendingAnswer{groupCount: l.queuedCount, isRead: isRead, result: result})
}

func (q *releaseQueue) noteCommit(groupCount int, writeCount uint64) {
	q.committedCount += uint64(groupCount)
	if last := len(q.unwitnessedBatches) - 1; last >= 0 && q.unwitnessedBatches[last].writeCount == writeCount {
		q.unwitnessedBatches = q.unwitnessedBatches[:last]
	}
	q.unwitnessedBatches = append(q.unwitnessedBatches, committedBatch{groupCount: q.committedCount, writeCount: writeCount})
}

// releaseWitnessedEffects needs the mutex.
func (l *Leader) releaseWitnessedEffects() {
	for len(l.unwitnessedBatches) > 0 && l.unwitnessedBatches[0].writeCount <= l.tracker.GetWitnessedPosition().GetWriteCount() {
		l.witnessedCount, l.unwitnessedBatches = l.unwitnessedBatches[0].groupCount, l.unwitnessedBatches[1:]
	}
	for len(l.deferredActions) > 0 && l.deferredActions[0].groupCount <= l.witnessedCount {
		l.deferredActions[0].run()
		l.deferredActions[0].run = nil
		l.deferredActions = l.deferredActions[1:]
	}
	for len(l.pendingAnswers) > 0 && l.pendingAnswers[0].groupCount <= l.witnessedCount {
		l.pendingAnswers[0].result <- nil
		l.pendingAnswers = l.pendingAnswers[1:]
	}
	if l.GetRecordsState() == apiv1.RecordsState_RECORDS_STATE_UNWITNESSED {
		l.pendingAnswers = slices.DeleteFunc(l.pendingAnswers, l.answerWithoutWitness)
	}
}

// answerWithoutWitness lets the operator read the records during an outage of the store, unless that could report
// a machine safe whose permit no witness has. It reports whether it has answered.
func (l *Leader) answerWithoutWitness(answer pendingAnswer) bool {
	switch {
	case answer.groupCount > l.committedCount:
		return false
	case answer.isRead && l.permitCount <= l.witnessedCount:
		answer.result <- nil
	default:
		answer.result <- status.Error(codes.Unavailable, l.tracker.Describe().Cause)
	}
	return true
}

// changesPermit reports whether change can let a machine reboot.
func changesPermit(change record.Change) bool {
	return strings.HasPrefix(change.Key, "permit/") || strings.HasPrefix(change.Key, "wavehost/")
}
