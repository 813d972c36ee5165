package storetest_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the store simulation")
	seedCount = flag.Uint64("seed-count", 200, "number of seeds of the store simulation")
)

const (
	simulationStepCount = 300
	// The nodes of the seeds from firstPagedSeed on have index pages.
	firstPagedSeed  = 1 << 32
	maxPendingCount = 6
	// livenessTimeout is virtual time.
	livenessTimeout = 2 * time.Minute
)

// simulation runs a random guest, its handoffs and faults against the model.
// Each seed draws its own mix, so that a rare fault is frequent in some runs.
type simulation struct {
	*storetest.Cluster
	disk  *storetest.Disk
	model *model
	// guest runs the model's requests. candidate is the next owner, if any.
	guest, candidate *owner
	// zombies are deposed owners that keep writing.
	zombies   []*owner
	lastValue value

	actions   []func()
	snapshots []snapshot
	// coldStartCount tells whether the guest's state has all that hosts ever saw.
	coldStartCount int
	// hasHiddenRollback marks a rollback that only hosts and peers can detect.
	hasHiddenRollback bool
	// unmounted has the real directories of the nodes that run on an empty one.
	unmounted map[*storetest.Node]*engine.MemoryFileSystem
	// wipedIncarnations can never return, so the operator gives them up in the end.
	wipedIncarnations []uint64
	violation         error
}

type snapshot struct {
	files          *engine.MemoryFileSystem
	coldStartCount int
	incarnation    uint64
}

func pick[T any](s *storetest.Scheduler, choices ...T) T { return choices[s.Random.IntN(len(choices))] }

func newSimulation(seed uint64) *simulation {
	scheduler := storetest.NewScheduler(seed)
	s := &simulation{unmounted: map[*storetest.Node]*engine.MemoryFileSystem{}}
	// A corrupt copy, or a rebuild after a truncated seal, together with a lost disk is real data loss.
	keepsAllDisks, maxSealCount := scheduler.DrawChance(0.2), 0
	if keepsAllDisks {
		maxSealCount = pick(scheduler, 0, 2, 4)
	}
	s.Cluster = storetest.New(scheduler, storetest.Config{
		HasPagedIndexes: seed >= firstPagedSeed,
		NodeCount:       pick(scheduler, 3, 4, 4, 5),
		MaxCommitDelay:  pick(scheduler, 50*time.Microsecond, 5*time.Millisecond),
		Conditions: storetest.Conditions{
			MinDelay: 20 * time.Microsecond, MaxDelay: pick(scheduler, time.Millisecond, 5*time.Millisecond),
			TailProbability: pick(scheduler, 0, 0.05, 0.3), MaxTailDelay: pick(scheduler, 20*time.Millisecond, 500*time.Millisecond),
			LossProbability: pick(scheduler, 0, 0, 0.01, 0.1), DuplicateProbability: pick(scheduler, 0, 0.05),
		},
		ConfigureNode: func(config *replica.Config) {
			config.Recorder, config.MaxSealCount, config.MissingBlockTimeout = s, maxSealCount, 100*time.Millisecond
		},
	})
	blockCount := pick(scheduler, 3, 12, 40)
	s.disk = s.Authority.CreateDisk(uint64(blockCount), uint64(pick(scheduler, blockCount, blockCount, blockCount/2)))
	s.model, s.snapshots = newModel(blockCount), make([]snapshot, len(s.Nodes))

	s.addAction(s.submitRead, 20, 40)
	s.addAction(s.submitWrite, 5, 15, 30)
	s.addAction(s.submitZombieWrite, 5)
	s.addAction(s.heal, 1, 4)
	s.addAction(func() { s.RunFor(s.DrawDuration(0, time.Second)) }, 1, 3)
	for _, fault := range []func(){s.handOff, s.coldStart, s.restartAgent, s.restartDevice, s.cutLink, s.isolateNode} {
		s.addAction(fault, 0, 1, 3)
	}
	if keepsAllDisks {
		s.addAction(s.corruptBlock, 0, 5, 5, 5)
		s.addAction(s.crashNode, 0, 3)
		s.addAction(s.failReads, 0, 2)
		s.addAction(s.replaceMember, 0, 3)
		return s
	}
	for _, fault := range []func(){s.crashNode, s.wipeNode, s.rollBackNode, s.replaceMember, s.abandonMove, s.unmountDirectory, s.fillDisk} {
		s.addAction(fault, 0, 0, 1, 3)
	}
	return s
}

func (s *simulation) addAction(action func(), weights ...int) {
	for range pick(s.Scheduler, weights...) {
		s.actions = append(s.actions, action)
	}
}

func (s *simulation) report(err error) {
	if s.violation == nil && err != nil {
		s.violation = fmt.Errorf("at %s: %w", s.Now(), err)
	}
}

func (s *simulation) RecordFence(vdisk.RecordedReplica) {}

func (s *simulation) RecordWrite(state vdisk.RecordedReplica, write vdisk.RecordedWrite) {
	if write.IsAccepted && write.Epoch < state.Fence {
		s.report(fmt.Errorf("%w: a replica accepted epoch %s below its fence %s", errWrongAnswer, vdisk.Epoch(write.Epoch), vdisk.Epoch(state.Fence)))
	}
}

func (s *simulation) run() error {
	for step := 0; step < simulationStepCount && s.violation == nil; step++ {
		if s.needsColdStart() {
			s.coldStart()
		}
		pick(s.Scheduler, s.actions...)()
		s.RunFor(s.DrawDuration(0, pick(s.Scheduler, time.Millisecond, 20*time.Millisecond)))
	}
	s.verifyEnd()
	return s.violation
}

func (s *simulation) needsColdStart() bool {
	return s.candidate == nil && (s.guest == nil || s.guest.deposingEpoch != 0)
}

func (s *simulation) waitUntil(condition string, isDone func() bool) {
	if !s.RunUntil(livenessTimeout, func() bool { return s.violation != nil || isDone() }) {
		s.report(fmt.Errorf("timeout until %s", condition))
	}
}

// verifyEnd lifts the faults, and reads the disk through every pair of replicas.
func (s *simulation) verifyEnd() {
	s.heal()
	s.Authority.AbandonIncarnations(s.wipedIncarnations...)
	s.Network.Conditions = storetest.Conditions{MinDelay: 50 * time.Microsecond, MaxDelay: time.Millisecond}
	s.waitUntil("a guest holds the disk and has no pending request", func() bool {
		if s.needsColdStart() {
			s.coldStart()
		}
		return s.candidate == nil && s.guest != nil && s.guest.isHolding() && len(s.model.pending) == 0
	})
	s.waitUntil("every member votes", s.Authority.IsFullyReplicated)
	for _, node := range s.Nodes {
		if s.violation != nil {
			return
		}
		// A corrupt copy needs the third replica, so that one is slow, not absent.
		s.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
			if packet.To == node.Name {
				packet.Delay = 200 * time.Millisecond
			}
			return storetest.Deliver
		}
		s.submit(&guestRequest{isRead: true, blockCount: len(s.model.bases)})
		s.waitUntil("the disk is read without "+node.Name, func() bool { return len(s.model.pending) == 0 })
	}
	s.Network.Filter = nil
	s.RunFor(3 * replica.CompareDelay)
	s.report(checkConvergence(s.Cluster, s.disk))
}

// checkConvergence requires that the members of each segment have the same
// settled versions and no others.
func checkConvergence(cluster *storetest.Cluster, disk *storetest.Disk) error {
	for index, config := range disk.Configs {
		key := disk.GetKey(index)
		expected := cluster.GetNode(config.Members[0].Node).Engine.ListDigests(key, 0, 1<<20)
		for _, member := range config.Members {
			stored := cluster.GetNode(member.Node).Engine
			if stored.GetUnsettledCount(key) > 0 || !slices.Equal(expected, stored.ListDigests(key, 0, 1<<20)) {
				return fmt.Errorf("segment %d on %s has unsettled writes or differs from %s", index, member.Node, config.Members[0].Node)
			}
		}
	}
	return nil
}

func (s *simulation) drawRequest() *guestRequest {
	firstBlock := s.Random.IntN(len(s.model.bases))
	return &guestRequest{firstBlock: uint64(firstBlock), blockCount: 1 + s.Random.IntN(min(pick(s.Scheduler, 1, 4), len(s.model.bases)-firstBlock))}
}

func (s *simulation) submitRead() {
	r := s.drawRequest()
	if r.isRead = true; s.DrawChance(0.5) {
		r.firstBlock, r.blockCount = 0, len(s.model.bases)
	}
	s.submit(r)
}

func (s *simulation) submitWrite() {
	r := s.drawRequest()
	if s.DrawChance(0.9) {
		s.lastValue++
		r.content = s.lastValue
	}
	s.submit(r)
}

func (s *simulation) submit(r *guestRequest) {
	if s.guest != nil && s.guest.session != nil && len(s.model.pending) < maxPendingCount {
		attempt := s.model.beginAttempt(r)
		s.model.pending = append(s.model.pending, r)
		s.guest.session.Submit([]*vdisk.Request{attempt})
	}
}

// submitZombieWrite writes a value that the model never allows a read to return.
func (s *simulation) submitZombieWrite() {
	for _, zombie := range s.zombies {
		s.lastValue++
		zombie.session.Submit([]*vdisk.Request{newWrite(s.drawRequest().firstBlock, 1, s.lastValue)})
	}
}

func (s *simulation) complete(finished []*vdisk.Request) {
	for _, request := range finished {
		if request.Owner == nil {
			s.report(fmt.Errorf("%w: a deposed owner got a write acknowledged after the disk was held", errWrongAnswer))
		} else {
			s.report(s.model.finishAttempt(request))
		}
	}
}

// startGuest takes a higher epoch and replays, sometimes with a gap in the replay.
func (s *simulation) startGuest(mode vdisk.StartMode) {
	session, err := s.guest.attachment.Start(mode, s.complete)
	if s.guest.session = session; err != nil {
		s.guest.session = nil
		return
	}
	for _, r := range s.model.pending {
		r.attempt, r.isStored = nil, false
	}
	replay := slices.Clone(s.model.pending)
	submitReplay := func() {
		for _, r := range replay {
			session.Submit([]*vdisk.Request{s.model.beginAttempt(r)})
		}
		session.EndReplay()
	}
	if s.DrawChance(0.8) {
		submitReplay()
		return
	}
	guest := s.guest
	guest.session = nil
	epoch := guest.attachment.GetEpoch()
	s.Schedule(s.DrawDuration(0, 300*time.Millisecond), func() {
		if s.guest == guest && guest.attachment.GetEpoch() == epoch {
			guest.session = session
			submitReplay()
		}
	})
}

// registerCandidate calls proceed if the new owner is still the candidate once its grant is registered.
func (s *simulation) registerCandidate(proceed func(*owner)) {
	name := pick(s.Scheduler, "host-0", "host-1", "host-2")
	tokens := s.disk.Tokens
	if s.guest != nil && s.DrawChance(0.5) {
		tokens = s.guest.tokens
	}
	candidate := newOwner(s.Cluster, s.NewHost(name), s.Authority.IssueGrant(s.disk, name), tokens)
	s.candidate = candidate
	candidate.attachment.Register(func(_ client.Registration, err error) {
		switch {
		case s.candidate != candidate:
		case errors.Is(err, client.ErrUnreachable):
			candidate.host.Crash()
			s.Schedule(storetest.LinkTimeout, func() {
				if s.candidate == candidate {
					s.candidate = nil
				}
			})
		case err != nil:
			s.report(err)
		default:
			proceed(candidate)
		}
	})
}

func (s *simulation) handOff() {
	if s.candidate != nil || s.guest == nil || s.guest.deposingEpoch != 0 {
		return
	}
	s.registerCandidate(func(destination *owner) {
		source := s.guest
		if s.candidate = nil; source.session != nil {
			source.session.Stop()
		}
		s.report(destination.attachment.ImportState(source.attachment.ExportState()))
		source.host.Client.Close()
		s.guest = destination
		s.startGuest(vdisk.StartReplay)
	})
}

// coldStart either kills the guest or leaves it running as a zombie. A zombie
// stays the model's guest until its successor holds the disk.
func (s *simulation) coldStart() {
	s.coldStartCount++
	if s.candidate != nil {
		s.candidate.host.Crash()
	}
	if s.guest != nil && s.DrawChance(0.7) {
		s.guest.host.Crash()
		s.guest = nil
		s.model.abandonPending()
	}
	s.registerCandidate(func(successor *owner) {
		if s.guest == nil {
			s.guest, s.candidate = successor, nil
			s.startGuest(vdisk.StartReplay)
			return
		}
		successor.onHeld = func() {
			if s.guest != nil && s.guest.session != nil {
				s.zombies = append(s.zombies, s.guest)
			}
			s.model.abandonPending()
			s.guest, s.candidate, successor.onHeld = successor, nil, nil
		}
		var err error
		successor.session, err = successor.attachment.Start(vdisk.StartReplay, s.complete)
		s.report(err)
	})
}

func (s *simulation) restartAgent() {
	if s.guest != nil {
		s.guest.restartAgent()
		s.startGuest(vdisk.StartReplay)
	}
}

// restartDevice is a rollback of a handoff, or a reset that abandons the requests.
func (s *simulation) restartDevice() {
	switch {
	case s.guest == nil || s.guest.deposingEpoch != 0:
	case s.DrawChance(0.5):
		s.startGuest(vdisk.StartReplay)
	default:
		s.model.abandonPending()
		s.startGuest(vdisk.StartRecovery)
	}
}

func (s *simulation) cutLink() {
	other := pick(s.Scheduler, "host-0", "host-1", "host-2", pick(s.Scheduler, s.Nodes...).Name)
	if node := pick(s.Scheduler, s.Nodes...).Name; s.DrawChance(0.5) {
		s.Network.Cut(node, other)
	} else {
		s.Network.Cut(other, node)
	}
}

func (s *simulation) isolateNode() {
	s.Network.Heal()
	s.Network.Isolate(pick(s.Scheduler, s.Nodes...).Name)
}

func (s *simulation) heal() {
	s.Network.Heal()
	s.hasHiddenRollback = false
	s.Authority.SetIgnoresHeartbeats(false)
	s.Authority.SetDown(false)
	s.remountDirectories()
	for _, node := range s.Nodes {
		s.startNode(node)
	}
	s.RunFor(20 * time.Millisecond) // The authority checks the nodes before the next cold start.
}

func (s *simulation) crashNode() {
	for _, node := range pick(s.Scheduler, s.Nodes, s.Nodes[s.Random.IntN(len(s.Nodes)):][:1], s.Nodes[s.Random.IntN(len(s.Nodes)):][:1]) {
		node.Crash()
		s.Schedule(s.DrawDuration(0, 200*time.Millisecond), func() { s.startNode(node) })
	}
}

func (s *simulation) startNode(node *storetest.Node) {
	node.SetFull(false)
	node.Start()
}

func (s *simulation) fillDisk() { pick(s.Scheduler, s.Nodes...).SetFull(true) }

// wipeNode and the other faults that lose a member wait for the previous rebuild.
func (s *simulation) wipeNode() {
	if node := pick(s.Scheduler, s.Nodes...); s.Authority.IsFullyReplicated() && !s.hasHiddenRollback && len(s.unmounted) == 0 {
		s.wipedIncarnations = append(s.wipedIncarnations, node.GetIncarnation())
		node.Wipe()
		node.Start()
	}
}

func (s *simulation) rollBackNode() {
	index := s.Random.IntN(len(s.Nodes))
	node, taken := s.Nodes[index], s.snapshots[index]
	if len(s.unmounted) > 0 {
		return
	}
	if taken.files == nil {
		s.snapshots[index] = snapshot{files: node.FileSystem.Clone(), coldStartCount: s.coldStartCount, incarnation: node.GetIncarnation()}
		if s.candidate != nil {
			s.snapshots[index].coldStartCount = -1
		}
		return
	}
	if !s.Authority.IsFullyReplicated() || s.hasHiddenRollback {
		return
	}
	s.snapshots[index] = snapshot{}
	s.hasHiddenRollback = taken.coldStartCount == s.coldStartCount && s.guest != nil
	if s.DrawChance(0.3) {
		s.Authority.SetDown(s.hasHiddenRollback)
	} else {
		s.Authority.SetIgnoresHeartbeats(s.hasHiddenRollback)
	}
	if incarnation := node.GetIncarnation(); incarnation != taken.incarnation {
		s.wipedIncarnations = append(s.wipedIncarnations, incarnation)
	}
	node.RollBack(taken.files)
	s.startNode(node)
}

// replaceMember needs no healthy segment if the move has a learner.
func (s *simulation) replaceMember() {
	index, node := s.Random.IntN(len(s.disk.Configs)), pick(s.Scheduler, s.Nodes...)
	config := &s.disk.Configs[index]
	isMember := slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool { return member.Node == node.Name })
	if !isMember && !config.IsJoint() {
		s.Authority.AddLearner(s.disk, index, s.Random.IntN(vdisk.ReplicaCount), node)
	}
}

func (s *simulation) abandonMove() {
	if index := s.Random.IntN(len(s.disk.Configs)); s.disk.Configs[index].IsJoint() {
		s.Authority.AbandonLearner(s.disk, index)
	}
}

// unmountDirectory restarts a node, any number of them at once, on an empty directory.
// Nothing is promoted meanwhile, since the mount's return would hide it.
func (s *simulation) unmountDirectory() {
	if node := pick(s.Scheduler, s.Nodes...); s.unmounted[node] == nil {
		s.Authority.IsPromotionPaused = true
		node.Crash()
		s.unmounted[node] = node.FileSystem
		node.Wipe()
		node.Start()
	}
}

func (s *simulation) remountDirectories() {
	for _, node := range s.Nodes {
		if files := s.unmounted[node]; files != nil {
			node.RollBack(files)
		}
	}
	clear(s.unmounted)
	s.Authority.IsPromotionPaused = false
}

// corruptBlock damages only the first node, so an intact copy always exists.
func (s *simulation) corruptBlock() {
	if content := pick(s.Scheduler, s.model.bases...).values[0]; content != 0 {
		s.Nodes[0].FileSystem.CorruptData(newBlock(content))
	}
}

// failReads makes the reads of every node fail for a while.
func (s *simulation) failReads() {
	readError := pick(s.Scheduler, syscall.EIO, syscall.ENOMEM)
	for _, node := range s.Nodes {
		if files := node.FileSystem; node.IsRunning() {
			files.SetReadError(readError)
			s.Schedule(s.DrawDuration(0, 300*time.Millisecond), func() { files.SetReadError(nil) })
		}
	}
}

func TestSimulationMatchesModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		require.NoError(t, newSimulation(seed).run(), "replay with -first-seed=%d -seed-count=1", seed)
		if pagedSeed := firstPagedSeed + seed/4; seed%4 == 0 && seed < firstPagedSeed {
			require.NoError(t, newSimulation(pagedSeed).run(), "replay with -first-seed=%d -seed-count=1", pagedSeed)
		}
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range min(*seedCount/4, 20) {
		first, second := newSimulation(seed), newSimulation(seed)
		require.NoError(t, errors.Join(first.run(), second.run()))
		require.Equal(t, first.GetEventCount(), second.GetEventCount(), "seed %d", seed)
		require.Equal(t, first.Random.Uint64(), second.Random.Uint64(), "seed %d", seed)
	}
}
