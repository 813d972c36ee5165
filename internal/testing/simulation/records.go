//go:build testhooks

package simulation

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
)

var voterNames = []string{"controller-0", "controller-1", "controller-2"}

// etcdState is what a snapshot of the controllers has.
type etcdState struct {
	records    map[string][]byte
	leadership *record.Leadership
	// batchIDs has a rising number for each transaction that has changed a record, after a zero.
	batchIDs []int
}

func (s *etcdState) clone() *etcdState {
	return &etcdState{records: maps.Clone(s.records), leadership: s.leadership, batchIDs: slices.Clone(s.batchIDs)}
}

func (s *etcdState) applyChanges(changes ...record.Change) {
	for _, change := range changes {
		if change.Value == nil {
			delete(s.records, change.Key)
		} else {
			s.records[change.Key] = change.Value
		}
	}
}

// recordState is the part of the controller that outlasts its terms.
type recordState struct {
	etcd *etcdState
	// followedPosition is what the controller processes remember, unless they have all restarted.
	followedPosition *nodepb.LogPosition
	// positionFiles has the position in each data directory of a store node.
	positionFiles map[*engine.MemoryFileSystem]*nodepb.LogPosition
	// releasedBatchID is the last batch of this generation that a command or an answer may have depended on.
	lastBatchID, releasedBatchID int
}

// startLineage begins a term in etcd, and returns its records.
func (c *controller) startLineage() (records []record.Record) {
	c.termNumber = max(c.termNumber+1, uint64(c.getWallTime().UnixMilli()))
	lineage := witness.StartLineage(c.etcd.leadership, c.termNumber, c.Random)
	if lineage.NeedsRestoreMarks {
		c.releasedBatchID = 0
	}
	for _, key := range slices.Sorted(maps.Keys(c.etcd.records)) {
		value, err := record.Decode(key, c.etcd.records[key])
		if c.checkError("decode a record of the controller", err) {
			records = append(records, value)
		}
	}
	mark := lineage.TakeMarks(records)
	for _, value := range records {
		if mark != nil && mark(value) {
			c.etcd.applyChanges(record.Encode(value))
		}
	}
	c.etcd.leadership = &record.Leadership{Term: c.termNumber, Lineage: lineage}
	return records
}

// scheduleCommit keeps one transaction in flight, as the leader does.
func (c *controller) scheduleCommit() {
	t := c.term
	if t.commit != nil {
		return
	}
	changes, groupCount := t.queue.TakeBatch(math.MaxInt, math.MaxInt)
	if groupCount == 0 && !t.tracker.NeedsWrite() {
		return
	}
	lineage := t.tracker.PrepareWrite(changes)
	t.commit = func() {
		c.etcd.applyChanges(changes...)
		if c.etcd.leadership = (&record.Leadership{Term: c.termNumber, Lineage: lineage}); len(changes) > 0 {
			c.lastBatchID++
			c.etcd.batchIDs = append(c.etcd.batchIDs, c.lastBatchID)
		}
		t.batchIDsByWriteCount[lineage.WriteCount] = c.etcd.batchIDs[len(c.etcd.batchIDs)-1]
	}
	c.Schedule(c.DrawDuration(0, maxEtcdDelay), func() {
		if c.term != t {
			return
		}
		t.commit()
		t.commit = nil
		t.tracker.SetTime(c.getWallTime())
		if t.tracker.RecordCommit(); t.tracker.CheckTerm() != nil {
			c.recordEvent("the term ends: %v", t.tracker.CheckTerm())
			c.crash()
			c.start()
			return
		}
		t.queue.RecordCommit(groupCount, lineage.WriteCount)
		c.updateTracker(func(*witness.Tracker) {})
	})
}

// updateTracker gives the tracker an input, and carries out what that has made due.
func (c *controller) updateTracker(input func(*witness.Tracker)) {
	t := c.term
	t.tracker.SetTime(c.getWallTime())
	input(t.tracker)
	for _, request := range t.tracker.TakeRequests() {
		if s := c.findSession(uint64(request.Session)); s != nil {
			s.sendOrdered(&s.downlinkTime, func() { s.store.answerSaveRequest(s, request.Position) })
		}
	}
	if c.core == nil && t.tracker.IsOpen() {
		c.checkOpenedRecords()
		c.loadCore()
	}
	if position := t.tracker.GetWitnessedPosition(); position != nil {
		c.followedPosition, c.releasedBatchID = position, t.batchIDsByWriteCount[position.WriteCount]
		t.queue.ReleaseActions(position.WriteCount)
	}
	c.scheduleCommit()
}

// checkOpenedRecords requires that records which open without a confirmation have every released write.
func (c *controller) checkOpenedRecords() {
	if _, exists := slices.BinarySearch(c.etcd.batchIDs, c.releasedBatchID); !exists {
		c.reportViolation(CurrentRecords, "the records have opened without batch %d, whose effects were released", c.releasedBatchID)
	}
	// If no witness of a backup knows this generation, only --restore-from would reveal its return.
	if backup, lineage := c.faults.etcdBackup, c.etcd.leadership.Lineage; backup != nil && lineage.IsNewGeneration {
		if !slices.ContainsFunc(backup.leadership.Lineage.Witnesses, func(old *record.Witness) bool {
			return slices.ContainsFunc(lineage.Witnesses, func(w *record.Witness) bool { return w.Incarnation == old.Incarnation })
		}) {
			backup.markAsBackup()
		}
	}
}

// markAsBackup gives the leader key that --restore-from writes.
func (s *etcdState) markAsBackup() { s.leadership = &record.Leadership{Lineage: s.leadership.Lineage} }

// hasPendingWrites is also true while there is no core.
func (c *controller) hasPendingWrites() bool {
	return c.core == nil || c.term.queue.WitnessedCount < c.term.queue.QueuedCount
}

// sendPositions is the answers to the nodes' heartbeats.
func (c *controller) sendPositions() {
	position := c.term.tracker.GetWitnessedPosition()
	for _, s := range c.sessions {
		switch {
		case position == nil || position.IsUnused || c.connected[s.name] != s:
		case s.agent != nil:
			s.agent.position.FollowPosition(position)
		default:
			s.store.savePosition(position)
		}
	}
}

func (d *storeDaemon) savePosition(position *nodepb.LogPosition) *nodepb.LogPosition {
	node := d.getNode()
	if node == nil {
		return nil
	}
	var tracker nodelink.PositionTracker
	tracker.FollowPosition(d.controller.positionFiles[node.FileSystem])
	tracker.FollowPosition(position)
	d.controller.positionFiles[node.FileSystem] = tracker.GetPosition()
	return tracker.GetPosition()
}

func (d *storeDaemon) answerSaveRequest(s *session, position *nodepb.LogPosition) {
	d.Schedule(d.DrawDuration(0, d.profile.maxCommitDelay), func() {
		// A process handles no request of a stream that it has given up.
		if !s.isOpen() {
			return
		}
		saved := d.savePosition(position)
		s.sendOrdered(&s.uplinkTime, func() {
			if d.controller.term == s.term {
				d.controller.updateTracker(func(tracker *witness.Tracker) { tracker.ApplySavedPosition(witness.Session(s.id), saved) })
			}
		})
	})
}

// reconcileRecords is the operator's `cluster reconcile`. It confirms only when its statements are true, and,
// once the faults have stopped, only for a cause that no start of a node can end. Any other wait is a violation.
func (w *world) reconcileRecords() {
	f, records := &w.faults, w.controller.term.tracker.Describe()
	if records.ConfirmationCode == "" || w.waves.hasOpenHook() {
		return
	}
	lostCount, absentCount := 0, 0
	for _, status := range records.Witnesses {
		node := w.GetNode(status.Name)
		if node == f.destroyedNode || status.State == apiv1.WitnessState_WITNESS_STATE_EMPTY && !w.getStoreMachine(node).isUnmounted {
			lostCount++
		} else if status.State != apiv1.WitnessState_WITNESS_STATE_AGREES {
			absentCount++
		}
	}
	isNeeded := f.hasEtcdRestore
	switch records.State {
	case apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES:
		isNeeded = lostCount > 0
	case apiv1.RecordsState_RECORDS_STATE_UNWITNESSED:
		isNeeded = lostCount > 0 && absentCount == 0
	}
	if isNeeded || !f.isSettling && w.DrawChance(0.01) {
		w.confirmRecords()
	}
}

func (w *world) confirmRecords() {
	w.controller.updateTracker(func(tracker *witness.Tracker) {
		records := tracker.Describe()
		if _, err := tracker.Confirm(records.ConfirmationCode); err == nil {
			w.recordEvent("operator: confirm the records: %s", records.Cause)
			w.incrementCount("records.confirmed")
			w.faults.hasEtcdRestore = true
		}
	})
}

var abandonRemedy = regexp.MustCompile("records were restored.*`store abandon (\\S+)`")

// giveUpStoresAfterRestore follows the remedies of a disk that waits for a store node whose data is gone.
func (w *world) giveUpStoresAfterRestore() {
	if w.result.Counts["records.confirmed"] == 0 || w.faults.lastingCount > 0 || !w.controller.takesCalls() {
		return
	}
	if node := w.faults.destroyedNode; node != nil {
		w.callAPI("confirm "+node.Name+" down", func(leader *core.Core) error {
			return getError(leader.ConfirmStoreDown(&apiv1.ConfirmStoreDownRequest{Name: node.Name}))
		})
		w.abandonStore(node.Name)
	}
	w.followAbandonRemedy(w.findVM().GetReason())
}

func (w *world) followAbandonRemedy(message string) {
	if match := abandonRemedy.FindStringSubmatch(message); match != nil {
		w.abandonStore(match[1])
	}
}

// restartControllers ends every controller process, so that the next leader needs all of its witnesses.
func (w *world) restartControllers() bool {
	w.controller.followedPosition = nil
	return w.crashController()
}

// restoreControllers restarts them from a snapshot or, sometimes, with --restore-from.
func (w *world) restoreControllers(backup *etcdState) {
	w.restartControllers()
	// Records without witnesses are open until a store node disproves them.
	if w.DrawChance(0.3) || len(backup.leadership.Lineage.Witnesses) == 0 {
		backup.markAsBackup()
	}
	w.recordEvent("etcd is restored to write %d of term %d", backup.leadership.Lineage.WriteCount, backup.leadership.Term)
	w.controller.etcd, w.faults.hasEtcdRestore = backup, true
	w.restoreCount++
}

// silenceWitnesses cuts some off from the controller for long enough to be replaced.
func (w *world) silenceWitnesses() bool {
	witnesses := w.controller.etcd.leadership.Lineage.Witnesses
	if len(witnesses) == 0 {
		return false
	}
	for range 1 + w.Random.IntN(3) {
		w.network.cutRoute(drawChoice(w.Scheduler, witnesses...).Name, controllerName, w.DrawDuration(0, 500*time.Millisecond))
	}
	w.scheduleFault(w.DrawDuration(0, 200*time.Millisecond), func() { w.restoreEtcd() })
	return true
}

func (w *world) describeRecords() string {
	if w.controller.term == nil {
		return "no leader"
	}
	return w.controller.term.tracker.Describe().String()
}
