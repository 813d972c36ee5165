//go:build testhooks

package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/virtio/virtioblk"
)

var shouldComparePolicies = flag.Bool("compare-policies", false, "print the tables of journal/decisions/completion-forwarding.md")

const (
	storageLatency = 140 * time.Millisecond
	clientTimeout  = 200 * time.Millisecond
	// maxHandoffDelay covers the pause, Running and the outcome's way back, on a network without faults.
	maxHandoffDelay = 3 * time.Millisecond
)

// latencyWorkload submits requests of one block, each after a random think time.
type latencyWorkload struct {
	name         string
	depth        int
	writeRatio   float64
	canOverlap   bool
	maxThinkTime time.Duration
}

var (
	commitLog      = latencyWorkload{name: "commit log", depth: 1, writeRatio: 1}
	distinctBlocks = latencyWorkload{name: "distinct blocks", depth: hotBlockCount, writeRatio: 0.4, maxThinkTime: 40 * time.Millisecond}
	hotBlocks      = latencyWorkload{name: "hot blocks", depth: slotCount, writeRatio: 0.4, canOverlap: true, maxThinkTime: 40 * time.Millisecond}
)

// storageModel delays the hosts' requests before the epoch check, as the benchmark does.
type storageModel struct {
	name string
	// A request for data takes storageLatency, less or more by up to jitter. A fence does too, unless it overtakes them.
	jitter           time.Duration
	canFenceOvertake bool
}

// handoffPolicy emulates, in the network, an alternative to what the product does.
type handoffPolicy struct {
	name             string
	hasNoForwarding  bool
	replayDelay      time.Duration
	maxFenceDeferral time.Duration
}

// latencyRun is a series of handoffs without faults, over slow storage.
type latencyRun struct {
	*world
	workload     latencyWorkload
	storage      storageModel
	policy       handoffPolicy
	isRolledBack bool

	readyCount int
	// latencies omits the requests that were pending together with two writes of their block. Those are in contendedLatencies.
	latencies, contendedLatencies []time.Duration
	isContended                   map[*request]bool
	// pauses has the time for which no guest ran in each handoff.
	pauses []time.Duration

	epoch     vdisk.Epoch
	epochTime time.Duration
	// lastArrivalTime is the latest arrival of a request for data, and previousArrivalTime that of the earlier epochs.
	lastArrivalTime, previousArrivalTime time.Duration
}

func (l *latencyRun) createRequest(b *boot) *request {
	if l.readyCount == 0 {
		return nil
	}
	l.readyCount--
	r := &request{boot: b, kind: virtioblk.TypeRead, sectorCount: sectorsPerBlock}
	if l.DrawChance(l.workload.writeRatio) {
		r.kind = virtioblk.TypeWrite
	}
	var overlapping []*request
	for isChosen := false; !isChosen; isChosen = l.workload.canOverlap || len(overlapping) == 1 {
		r.firstSector = l.Random.IntN(hotBlockCount) * sectorsPerBlock
		overlapping = append(slices.DeleteFunc(slices.Clone(l.oracle.pending), func(other *request) bool { return other.firstSector != r.firstSector }), r)
	}
	if writes := slices.DeleteFunc(slices.Clone(overlapping), func(other *request) bool { return !other.isWrite() }); len(writes) > 1 ||
		len(writes) == 1 && l.isContended[writes[0]] {
		for _, other := range overlapping {
			l.isContended[other] = true
		}
	}
	startTime := l.Now()
	r.onCompletion = func() {
		if latency := l.Now() - startTime; l.isContended[r] {
			l.contendedLatencies = append(l.contendedLatencies, latency)
		} else {
			l.latencies = append(l.latencies, latency)
		}
		l.scheduleRequest()
	}
	return r
}

func (l *latencyRun) scheduleRequest() {
	l.Schedule(l.DrawDuration(0, l.workload.maxThinkTime), func() {
		l.readyCount++
		l.addDemand(0)
	})
}

func (l *latencyRun) delayPacket(packet *storetest.Packet) storetest.Verdict {
	message := &packet.Message
	if message.IsReply() || !message.Kind.IsData() && message.Kind != wire.KindFence {
		return storetest.Deliver
	}
	if message.Epoch > l.epoch {
		l.epoch, l.epochTime, l.previousArrivalTime = message.Epoch, l.Now(), l.lastArrivalTime
	}
	if message.Kind.IsData() || !l.storage.canFenceOvertake {
		packet.Delay += l.DrawDuration(storageLatency-l.storage.jitter, storageLatency+l.storage.jitter)
	}
	// Any request of the new epoch raises the fence, so all of them must follow the old ones.
	packet.Delay += min(max(0, l.previousArrivalTime+time.Microsecond-l.Now()-packet.Delay), l.policy.maxFenceDeferral)
	if message.Kind.IsData() {
		if isReplay := l.Now()-l.epochTime <= 2*l.profile.maxStepDelay; isReplay {
			packet.Delay += l.policy.replayDelay
		}
		l.lastArrivalTime = max(l.lastArrivalTime, l.Now()+packet.Delay)
	}
	return storetest.Deliver
}

// measureLatencies runs the workload for one second per round, with or without a handoff in each.
func (l *latencyRun) measureLatencies(t *testing.T, seed uint64, roundCount int, hasHandoffs bool) *latencyRun {
	w := &world{seed: seed, result: Result{Counts: map[string]uint64{}}, workload: l.createRequest}
	l.world, l.isContended = w, map[*request]bool{}
	w.faults = faultState{isSettling: true, firstPhase: phaseNone}
	w.startCluster(func(*storetest.Scheduler) profile {
		return profile{hostCount: 2, storeCount: 3, storeConditions: faultFreeConditions, maxStepDelay: 20 * time.Microsecond}
	})
	defer func() {
		for _, h := range w.hosts {
			h.agent.stopCoroutines()
		}
	}()
	w.Network.Filter = l.delayPacket
	w.waitUntil("the VM is created", w.createVM)
	w.waitUntil("the VM is running", w.isMigratable)
	w.RunFor(time.Second)
	for range l.workload.depth {
		l.scheduleRequest()
	}
	for range roundCount {
		w.RunFor(w.DrawDuration(time.Second/2, 3*time.Second/2))
		if hasHandoffs {
			l.runHandoff()
		}
	}
	requireNoViolation(t, seed, w.result)
	return l
}

func (l *latencyRun) runHandoff() {
	if l.policy.hasNoForwarding {
		l.faults.completionReleaseTime = l.Now() + time.Minute
	}
	l.migrateVM()
	if l.RunUntil(time.Second, func() bool { return len(l.oracle.runningGuests) == 0 }) && l.isRolledBack {
		l.network.messageFaults = []messageFault{dropMessage, dropMessage}
	}
	pauseTime := l.Now()
	l.RunUntil(time.Minute, func() bool { return len(l.oracle.runningGuests) > 0 })
	l.pauses = append(l.pauses, l.Now()-pauseTime)
	l.waitUntil("the handoff has ended", l.isMigratable)
}

// The seeds 1 and 2 have the stand-in's and QEMU's order of events.
func TestCarriedRequestIsDelayedOnlyByThePause(t *testing.T) {
	const roundCount = 40
	for _, workload := range []latencyWorkload{commitLog, distinctBlocks, hotBlocks} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprintf("%s/%d", workload.name, seed), func(t *testing.T) {
				control := slices.Max((&latencyRun{workload: workload}).measureLatencies(t, seed, roundCount, false).latencies)
				moved := (&latencyRun{workload: workload}).measureLatencies(t, seed, roundCount, true)
				require.EqualValues(t, roundCount, moved.result.Counts["pause"])
				require.LessOrEqual(t, slices.Max(moved.latencies), control+maxHandoffDelay)

				rolledBack := (&latencyRun{workload: workload, isRolledBack: true}).measureLatencies(t, seed, roundCount, true)
				require.Equal(t, vdisk.NewEpoch(1, roundCount+1), rolledBack.epoch)
				require.LessOrEqual(t, slices.Max(rolledBack.latencies), control+maxPause+maxHandoffDelay)

				replayed := (&latencyRun{workload: workload, policy: handoffPolicy{hasNoForwarding: true}}).measureLatencies(t, seed, roundCount, true)
				require.Greater(t, slices.Max(replayed.latencies), control+10*maxHandoffDelay)
			})
		}
	}
}

// The tests on real processes raise the pause deadline or accept rollbacks, since a busy
// machine misses any deadline. Here the clock is virtual, so the default one must hold.
func TestPauseKeepsItsPromiseWithTheDefaultDeadline(t *testing.T) {
	const roundCount, promisedPause = 20, 100 * time.Millisecond
	for seed := uint64(1); seed <= 2; seed++ {
		moved := (&latencyRun{workload: hotBlocks}).measureLatencies(t, seed, roundCount, true)
		require.Equal(t, vdisk.NewEpoch(roundCount+1, 1), moved.epoch, "every handoff must complete")
		require.Positive(t, slices.Min(moved.pauses))
		require.LessOrEqual(t, slices.Max(moved.pauses), maxHandoffDelay)

		rolledBack := (&latencyRun{workload: hotBlocks, isRolledBack: true}).measureLatencies(t, seed, roundCount, true)
		require.Equal(t, vdisk.NewEpoch(1, roundCount+1), rolledBack.epoch, "every handoff must roll back")
		require.Less(t, slices.Max(rolledBack.pauses), promisedPause)
	}
}

func (l *latencyRun) formatLatencies() string {
	all := slices.Concat(l.latencies, l.contendedLatencies)
	slices.Sort(all)
	timelyCount, _ := slices.BinarySearch(all, clientTimeout)
	return fmt.Sprintf("%d of %d | %d of %d | %d | %d", l.result.Counts["request.forwarded"], l.result.Counts["request.carried"],
		len(all)-timelyCount, len(all), all[len(all)*99/100].Milliseconds(), all[len(all)-1].Milliseconds())
}

func TestComparePolicies(t *testing.T) {
	if !*shouldComparePolicies {
		t.Skip("needs -compare-policies")
	}
	const roundCount = 500
	policies := []handoffPolicy{
		{name: "no handoff"}, {name: "replay only", hasNoForwarding: true}, {name: "forwarding"},
		{name: "replay after 70 ms", replayDelay: storageLatency / 2}, {name: "replay after 140 ms", replayDelay: storageLatency},
		{name: "fence follows for 20 ms", maxFenceDeferral: 20 * time.Millisecond}, {name: "fence follows for 150 ms", maxFenceDeferral: 150 * time.Millisecond},
	}
	fmt.Println("| Storage | Workload | Policy | Forwarded | Over 200 ms | p99, ms | Maximum, ms |")
	for _, storage := range []storageModel{{name: "constant"}, {name: "jitter", jitter: 50 * time.Millisecond}, {name: "backlog", canFenceOvertake: true}} {
		for _, workload := range []latencyWorkload{commitLog, distinctBlocks, hotBlocks} {
			for index, policy := range policies {
				run := (&latencyRun{workload: workload, storage: storage, policy: policy}).measureLatencies(t, 1, roundCount, index > 0)
				fmt.Printf("| %s | %s | %s | %s |\n", storage.name, workload.name, policy.name, run.formatLatencies())
			}
		}
	}
}
