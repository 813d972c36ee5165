package witness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
)

const (
	open                 = apiv1.RecordsState_RECORDS_STATE_OPEN
	awaitingWitnesses    = apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES
	awaitingConfirmation = apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION
	unwitnessed          = apiv1.RecordsState_RECORDS_STATE_UNWITNESSED
)

// loseWrite rolls the controllers back past a write that only store-0 has witnessed, and returns the intact state.
func (c *cluster) loseWrite() (intact etcdState) {
	snapshot := c.etcd
	c.writeRecord()
	c.savePosition(c.stores[0])
	intact = c.etcd
	c.restartControllers(snapshot)
	return intact
}

func TestStateAfterAFault(t *testing.T) {
	foreign := &nodepb.LogPosition{RecordsId: 2, LeaderTerm: 1}
	for name, test := range map[string]struct {
		injectFault   func(*cluster)
		expectedState apiv1.RecordsState
		expectedCause string
	}{
		"a failover with one witness": {func(c *cluster) { c.startTerm(); c.connectStores(c.stores[2]) }, open, ""},
		"a failover with no witness":  {func(c *cluster) { c.startTerm() }, unwitnessed, "start one with its data"},
		"a restart":                   {func(c *cluster) { c.restartControllers(c.etcd); c.connectStores(c.stores...) }, open, ""},
		"a restart without a witness": {func(c *cluster) { c.restartControllers(c.etcd); c.connectStores(c.stores[1:]...) }, awaitingWitnesses, "store-0 is absent"},
		"a restart after the replacement of a witness": {func(c *cluster) {
			c.disconnectStore(c.stores[0])
			c.settle()
			c.restartControllers(c.etcd)
			c.connectStores(c.stores[1:]...)
		}, open, ""},
		"a restart with a wiped witness": {func(c *cluster) {
			c.restartControllers(c.etcd)
			c.wipeStore(c.stores[0])
			c.connectStores(c.stores...)
		}, awaitingWitnesses, "store-0 has lost its data"},
		"a restart with a lost position file": {func(c *cluster) {
			c.restartControllers(c.etcd)
			c.stores[0].position = &nodelink.PositionTracker{}
			c.connectStores(c.stores...)
		}, awaitingWitnesses, "store-0 has lost its data"},
		"a restart of two of three controllers": {func(c *cluster) {
			followed := c.followed
			c.restartControllers(c.etcd)
			c.tracker.RecordController(witness.Controller{Name: voters[0], FollowedPosition: followed})
			c.tracker.RecordController(witness.Controller{Name: "learner", FollowedPosition: followed})
		}, awaitingWitnesses, "store-2 is absent"},
		"a rollback":                            {func(c *cluster) { c.loseWrite(); c.connectStores(c.stores...) }, awaitingConfirmation, "store-0 is refused: the controllers' records were rolled back"},
		"a rollback whose witness stays absent": {func(c *cluster) { c.loseWrite(); c.connectStores(c.stores[1:]...) }, awaitingWitnesses, "store-0 is absent"},
		"a rollback and many restarts": {func(c *cluster) {
			c.loseWrite()
			for range 40 {
				c.connectStores(c.stores[1:]...)
				c.restartControllers(c.etcd)
			}
			c.connectStores(c.stores...)
		}, awaitingConfirmation, "rolled back"},
		"the intact records return": {func(c *cluster) {
			intact := c.loseWrite()
			c.connectStores(c.stores...)
			c.restartControllers(intact)
			c.connectStores(c.stores...)
		}, open, ""},
		"a rollback with the controllers' memory": {func(c *cluster) {
			followed := c.followed
			c.loseWrite()
			c.followed = followed
			c.startTerm()
			c.connectStores(c.stores...)
		}, awaitingConfirmation, "rolled back"},
		"a restore of current records": {func(c *cluster) {
			c.restartControllers(etcdState{leadership: &record.Leadership{Lineage: c.etcd.leadership.Lineage}})
			c.connectStores(c.stores...)
		}, awaitingConfirmation, "restored from a backup"},
		"wiped controllers": {func(c *cluster) { c.restartControllers(etcdState{}); c.connectStores(c.stores[0]) }, awaitingConfirmation, "records are empty"},
		"wiped controllers and a host with a VM": {func(c *cluster) {
			c.restartControllers(etcdState{})
			require.Error(t, c.tracker.Connect(100, "host-0", &witness.Report{HasData: true}))
		}, awaitingConfirmation, "host host-0 is refused"},
		"two directories of another cluster": {func(c *cluster) {
			for _, s := range c.stores[1:] {
				c.wipeStore(s)
				s.position.FollowPosition(foreign)
				c.connectStores(s)
				require.Zero(t, s.session)
			}
		}, open, ""},
		"the same, before any node can witness": {func(c *cluster) {
			c.restartControllers(etcdState{leadership: &record.Leadership{Term: 1, Lineage: &record.Lineage{RecordsId: 1}}})
			for _, s := range c.stores[1:] {
				require.Error(t, c.tracker.Connect(100, s.name, &witness.Report{IsStore: true, Position: foreign}))
			}
		}, open, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(3)
			test.injectFault(c)
			c.advanceTime(24 * time.Hour)
			c.settle()
			records := c.tracker.Describe()
			require.Equal(t, test.expectedState, records.State, records.Cause)
			require.Contains(t, records.Cause, test.expectedCause)
			if test.expectedState == open {
				require.Error(t, c.confirmRecords())
				return
			}
			require.Contains(t, records.Cause, "drainless cluster reconcile")
			require.Empty(t, c.listReleasedWrites())
			require.NoError(t, c.confirmRecords())
			require.True(t, c.etcd.leadership.Lineage.NeedsRestoreMarks)
			c.connectStores(c.stores...)
			if c.etcd.leadership.Lineage.NeedsStartPermits {
				c.connectStores(c.stores...) // The absent witnesses have agreed, which starts another term.
			}
			require.Equal(t, open, c.tracker.GetState())
			require.NotEqual(t, records.Generation, c.tracker.Describe().Generation)
			require.Len(t, c.listWitnessNames(), 3)
		})
	}
}

func TestAnyStoreNodeWithLaterWritesClosesTheRecords(t *testing.T) {
	for name, advance := range map[string]func(*cluster){
		"a write": func(c *cluster) { c.writeRecord(); c.settle() },
		"a confirmation": func(c *cluster) {
			c.restartControllers(c.etcd)
			require.NoError(t, c.confirmRecords())
			c.connectStores(c.stores...)
		},
	} {
		for _, isLate := range []bool{false, true} {
			c := startCluster(3)
			snapshot, earlier := c.etcd, c.tracker.GetWitnessedPosition()
			advance(c)
			other := &storeNode{name: "other", position: &nodelink.PositionTracker{}}
			other.position.FollowPosition(c.tracker.GetWitnessedPosition())
			c.restartControllers(snapshot)
			for _, s := range c.stores {
				s.position = &nodelink.PositionTracker{}
				s.position.FollowPosition(earlier)
			}
			if !isLate {
				c.connectStore(other)
			}
			c.connectStores(c.stores...)
			require.Equal(t, isLate, c.tracker.IsOpen(), name)
			c.connectStores(other)
			records := c.tracker.Describe()
			require.Equal(t, awaitingConfirmation, records.State, name)
			require.Contains(t, records.Cause, "store node other is refused: the controllers' records were rolled back", name)
			require.NoError(t, c.confirmRecords())
			c.connectStores(append(c.stores, other)...)
			require.Equal(t, open, c.tracker.GetState(), name)
		}
	}
}

func TestWriteIsReleasedByAWitnessOnAnotherMachineThanAController(t *testing.T) {
	c := startCluster(3)
	c.tracker.RecordController(witness.Controller{Name: voters[0], MachineID: c.stores[0].machineID})
	c.writeRecord()
	c.savePosition(c.stores[0])
	require.Len(t, c.listReleasedWrites(), 1)
	c.savePosition(c.stores[1])
	require.Len(t, c.listReleasedWrites(), 2)

	c.writeRecord()
	c.savePosition(c.stores[0])
	c.disconnectStore(c.stores[1])
	require.Len(t, c.listReleasedWrites(), 2)
	c.advanceTime(witness.ResponseTimeout)
	c.commitChanges()
	require.Len(t, c.listReleasedWrites(), 3, "no witness on another machine answers")
}

func TestWitnessesAreReplacedInOtherFailureDomains(t *testing.T) {
	c := newCluster(1, 9)
	c.stores[0].failureDomain, c.stores[1].failureDomain = "rack", "rack"
	c.connectStores(c.stores...)
	require.Equal(t, []string{"store-0", "store-2", "store-3", "store-4", "store-5"}, c.listWitnessNames())
	c.stores[2].isReleased = true
	c.disconnectStore(c.stores[3])
	c.settle()
	require.Equal(t, []string{"store-0", "store-4", "store-5", "store-6", "store-7"}, c.listWitnessNames())
}

func TestConfirmationCodeAppliesOnce(t *testing.T) {
	c := startCluster(3)
	c.loseWrite()
	outdated, earlierCode := c.etcd, c.tracker.Describe().ConfirmationCode
	c.startTerm()
	_, err := c.tracker.Confirm(earlierCode)
	require.ErrorContains(t, err, "not the current one")

	code := c.tracker.Describe().ConfirmationCode
	require.NoError(t, c.confirmRecords())
	isApplied, err := c.tracker.Confirm(code)
	require.NoError(t, err)
	require.True(t, isApplied)
	c.restartControllers(outdated)
	_, err = c.tracker.Confirm(code)
	require.Error(t, err)
}

func TestNodeIsRefusedOnlyByRecordsThatLackItsWrites(t *testing.T) {
	random := newCluster(1, 0).random
	runTerm := func(previous *record.Leadership, term uint64) *record.Leadership {
		return &record.Leadership{Term: term, Lineage: witness.AdvanceLineage(witness.StartLineage(previous, term, random), nil)}
	}
	earlierRelease := &record.Leadership{Term: 10}
	snapshot := runTerm(earlierRelease, 20)
	current := runTerm(snapshot, 30)
	position := &nodepb.LogPosition{LeaderTerm: 30, TermId: current.Lineage.TermStarts[1].Id, RecordsId: current.Lineage.RecordsId, WriteCount: current.Lineage.WriteCount}
	muchLater := current
	for term := range uint64(40) {
		muchLater = runTerm(muchLater, 40+term)
	}
	for name, test := range map[string]struct {
		leadership *record.Leadership
		isRefused  bool
	}{
		"the same term":                        {current, false},
		"a failover":                           {runTerm(current, 40), false},
		"many failovers":                       {muchLater, false},
		"a leader of an earlier release":       {&record.Leadership{Term: 40}, false},
		"the leader after an earlier release":  {runTerm(&record.Leadership{Term: 40}, 50), false},
		"empty records":                        {runTerm(nil, 40), true},
		"a rollback with later writes":         {runTerm(runTerm(snapshot, 40), 50), true},
		"a rollback with the same term number": {runTerm(snapshot, 30), true},
		"a rollback with an earlier clock":     {runTerm(snapshot, 25), true},
		"a rollback to before the upgrade":     {runTerm(earlierRelease, 40), true},
	} {
		require.Equal(t, test.isRefused, witness.CheckPosition(test.leadership.Lineage, position, time.Unix(1, 0)) != nil, name)
		require.NoError(t, witness.CheckPosition(test.leadership.Lineage, nil, time.Unix(1, 0)), name)
	}
}
