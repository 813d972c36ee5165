package witness_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
)

var voters = []string{"controller-0", "controller-1", "controller-2"}

// etcdState is what a snapshot of the controllers has. It is never modified in place.
type etcdState struct {
	leadership *record.Leadership
	writeIDs   []int
}

type storeNode struct {
	name, failureDomain, machineID string
	incarnation                    uint64
	position                       *nodelink.PositionTracker
	isReleased                     bool
	// session is zero while the node is disconnected. request is the position that it has yet to save.
	session witness.Session
	request *nodepb.LogPosition
}

// cluster drives a Tracker as the leader does.
type cluster struct {
	random      *rand.Rand
	now         time.Time
	etcd        etcdState
	stores      []*storeNode
	tracker     *witness.Tracker
	lastSession witness.Session
	lastWriteID int
	// followed is what the controller processes remember.
	followed *nodepb.LogPosition
	// writeIDsByCount has the records at each write count of this term.
	writeIDsByCount map[uint64][]int
}

func newCluster(seed uint64, storeCount int) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	for index := range storeCount {
		c.stores = append(c.stores, &storeNode{name: fmt.Sprint("store-", index), machineID: fmt.Sprint("machine-", index), incarnation: 1, position: &nodelink.PositionTracker{}})
	}
	c.startTerm()
	return c
}

// startCluster returns a cluster whose witnesses have saved one write.
func startCluster(storeCount int) *cluster {
	c := newCluster(1, storeCount)
	c.connectStores(c.stores...)
	c.writeRecord()
	c.settle()
	return c
}

// startTerm is a failover, after which no node is connected.
func (c *cluster) startTerm() {
	c.now = c.now.Add(time.Millisecond)
	term := max(uint64(c.now.UnixMilli()), c.etcd.leadership.GetTerm()+1)
	c.etcd.leadership = &record.Leadership{Term: term, Lineage: witness.StartLineage(c.etcd.leadership, term, c.random)}
	c.tracker, c.writeIDsByCount = witness.New(witness.Config{Lineage: c.etcd.leadership.Lineage, Random: c.random, Voters: voters}, c.now), map[uint64][]int{}
	for _, name := range voters[1:] {
		c.tracker.RecordController(witness.Controller{Name: name, FollowedPosition: c.followed})
	}
	for _, s := range c.stores {
		s.session, s.request = 0, nil
	}
}

func (c *cluster) restartControllers(state etcdState) {
	c.etcd, c.followed = state, nil
	c.startTerm()
}

func (c *cluster) advanceTime(duration time.Duration) {
	c.now = c.now.Add(duration)
	c.tracker.SetTime(c.now)
}

func (c *cluster) connectStore(s *storeNode) {
	c.disconnectStore(s)
	c.lastSession++
	report := &witness.Report{IsStore: true, CanWitness: true, Position: s.position.GetPosition(), Incarnation: s.incarnation, FailureDomain: s.failureDomain, MachineId: s.machineID}
	if c.tracker.Connect(c.lastSession, s.name, report) == nil {
		s.session = c.lastSession
	}
}

func (c *cluster) connectStores(stores ...*storeNode) {
	for _, s := range stores {
		c.connectStore(s)
	}
	c.settle()
}

func (c *cluster) disconnectStore(s *storeNode) {
	c.tracker.Disconnect(s.session)
	s.session, s.request = 0, nil
}

func (c *cluster) wipeStore(s *storeNode) {
	c.disconnectStore(s)
	s.incarnation, s.position = s.incarnation+1, &nodelink.PositionTracker{}
}

func (c *cluster) writeRecord() {
	c.lastWriteID++
	c.etcd.writeIDs = append(slices.Clip(c.etcd.writeIDs), c.lastWriteID)
	c.commitChanges(record.Encode(&record.Disk{Name: "disk"}))
}

func (c *cluster) commitChanges(changes ...record.Change) {
	lineage := c.tracker.PrepareWrite(changes)
	c.etcd.leadership, c.writeIDsByCount[lineage.WriteCount] = &record.Leadership{Term: c.etcd.leadership.Term, Lineage: lineage}, c.etcd.writeIDs
	if c.tracker.RecordCommit(); c.tracker.CheckTerm() != nil {
		c.startTerm()
	}
}

func (c *cluster) sendRequests() {
	for _, request := range c.tracker.TakeRequests() {
		for _, s := range c.stores {
			if s.session == request.Session {
				s.request = request.Position
			}
		}
	}
}

func (c *cluster) savePosition(s *storeNode) {
	if c.sendRequests(); s.request != nil {
		s.position.FollowPosition(s.request)
		s.request = nil
		c.tracker.ApplySavedPosition(s.session, s.position.GetPosition())
	}
	if position := c.tracker.GetWitnessedPosition(); position != nil {
		c.followed = position
	}
}

func (c *cluster) updateWitnesses() {
	c.tracker.UpdateWitnesses(func(name string, incarnation uint64) bool {
		return slices.ContainsFunc(c.stores, func(s *storeNode) bool { return s.name == name && s.incarnation == incarnation && !s.isReleased })
	})
}

// settle runs enough rounds to replace every witness.
func (c *cluster) settle() {
	for range 32 {
		c.updateWitnesses()
		c.commitChanges()
		for _, s := range c.stores {
			c.savePosition(s)
		}
	}
}

// listReleasedWrites returns what the leader may have answered in this term.
func (c *cluster) listReleasedWrites() []int {
	if position := c.tracker.GetWitnessedPosition(); position != nil {
		return c.writeIDsByCount[position.WriteCount]
	}
	return nil
}

func (c *cluster) listWitnessNames() (names []string) {
	for _, w := range c.tracker.Describe().Witnesses {
		names = append(names, w.Name)
	}
	return names
}

func (c *cluster) confirmRecords() error {
	_, err := c.tracker.Confirm(c.tracker.Describe().ConfirmationCode)
	c.commitChanges()
	return err
}
