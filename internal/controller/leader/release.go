package leader

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// pendingAnswer gets nil in result once groupCount groups are witnessed, or the cause for which they cannot be.
type pendingAnswer struct {
	groupCount uint64
	isRead     bool
	result     chan<- error
}

// queueAnswer needs the mutex. result must have a buffer.
func (l *Leader) queueAnswer(isRead bool, result chan<- error) {
	sink{l}.Write(nil) // A deposed leader, whose records may be old, cannot commit this.
	l.pendingAnswers = append(l.pendingAnswers, pendingAnswer{groupCount: l.queue.QueuedCount, isRead: isRead, result: result})
}

// releaseWitnessedEffects needs the mutex.
func (l *Leader) releaseWitnessedEffects() {
	l.queue.ReleaseActions(l.tracker.GetWitnessedPosition().GetWriteCount())
	for len(l.pendingAnswers) > 0 && l.pendingAnswers[0].groupCount <= l.queue.WitnessedCount {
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
	case answer.groupCount > l.queue.CommittedCount:
		return false
	case answer.isRead && l.permitCount <= l.queue.WitnessedCount:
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
