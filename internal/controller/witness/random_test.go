package witness_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

var seedCount = flag.Uint64("seeds", 200, "number of seeds of the random test")

// faultRun remembers what the leaders have answered, and each state of etcd that a snapshot may have.
type faultRun struct {
	*cluster
	answeredIDs []int
	snapshots   []etcdState
}

func (r *faultRun) runRandomStep() {
	s := r.stores[r.random.IntN(len(r.stores))]
	switch draw := r.random.IntN(200); {
	case draw < 65:
		r.savePosition(s)
	case draw < 105 && s.session == 0:
		r.connectStore(s)
	case draw < 130:
		r.updateWitnesses()
	case draw < 160:
		r.commitChanges()
	case draw < 175 && r.tracker.IsOpen():
		r.writeRecord()
	case draw < 180:
		r.advanceTime(time.Duration(r.random.IntN(4000)) * time.Millisecond)
	case draw < 187:
		r.disconnectStore(s)
	case draw < 192:
		s.isReleased = !s.isReleased
	case draw < 193:
		r.wipeStore(s)
	case draw < 196:
		r.startTerm()
	case draw < 198:
		r.restartControllers(r.snapshots[max(len(r.snapshots)-1-r.random.IntN(30), 0)])
	default:
		r.restartControllers(r.snapshots[r.random.IntN(len(r.snapshots))])
	}
}

// recoverRecords starts every store node, and confirms if the records stay closed. It reports whether it has.
func (r *faultRun) recoverRecords(t *testing.T) bool {
	r.connectStores(r.stores...)
	r.advanceTime(time.Minute)
	if r.connectStores(r.stores...); r.tracker.GetState() == open {
		return false
	}
	require.NoError(t, r.confirmRecords())
	r.answeredIDs = r.etcd.writeIDs
	// Nothing can expose a snapshot that shares no witness with the confirmed records.
	r.snapshots = slices.DeleteFunc(r.snapshots, func(snapshot etcdState) bool {
		return !slices.ContainsFunc(snapshot.leadership.Lineage.Witnesses, func(w *record.Witness) bool { return slices.Contains(r.listWitnessNames(), w.Name) })
	})
	r.connectStores(r.stores...)
	return true
}

func TestOpenRecordsHaveEveryAnsweredWriteUnderRandomFaults(t *testing.T) {
	var answeredCount, confirmationCount int
	for seed := range *seedCount {
		r := &faultRun{cluster: startCluster(3 + int(seed%5))}
		r.random = newCluster(seed, 0).random
		for step := range 600 {
			r.snapshots = append(r.snapshots, r.etcd)
			if r.runRandomStep(); step%150 == 149 {
				if r.recoverRecords(t) {
					confirmationCount++
				}
				require.Equal(t, r.etcd.writeIDs, r.listReleasedWrites(), "seed %d, step %d: every node is up", seed, step)
			}
			if r.tracker.IsOpen() && !slices.Equal(r.answeredIDs, r.etcd.writeIDs[:min(len(r.answeredIDs), len(r.etcd.writeIDs))]) {
				t.Fatalf("seed %d, step %d: open records have the writes %v, and %v were answered", seed, step, r.etcd.writeIDs, r.answeredIDs)
			}
			if released := r.listReleasedWrites(); len(released) > len(r.answeredIDs) {
				r.answeredIDs = released
				answeredCount++
			}
		}
	}
	require.Positive(t, answeredCount)
	require.Positive(t, confirmationCount)
}
