//go:build testhooks

package simulation

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

// HandoffsPerSeed is the least number of attempts that one run starts.
const HandoffsPerSeed = 40

// GCPercent suits a process that runs many seeds. The live heap is a few MiB, so
// the default would collect after every few handoffs.
const GCPercent = 800

// Property names what a Violation breaks.
type Property string

// The properties.
const (
	// Durability is P1: every sector is an atomic register.
	Durability Property = "P1"
	// ExactlyOnce is P2: every request completes once.
	ExactlyOnce Property = "P2"
	// Fencing is P3: nothing of an old owner counts after the new one holds the disk.
	Fencing Property = "P3"
	// SingleRun is P4: a guest runs on one host, and is lost only by a fault that destroys it.
	SingleRun Property = "P4"
	// Membership means that a segment has one configuration per version, in which two voters have each completed write.
	Membership Property = "membership"
	// CurrentRecords means that the controllers' records open only with every released write, or on a confirmation.
	CurrentRecords Property = "records"
	// SafeReboot means that a machine which a wave hands to its hook has no guest, and that each segment keeps its quorum.
	SafeReboot Property = "safe-reboot"
	// Liveness means that the cluster settles, without leaks, after the faults stop.
	Liveness Property = "liveness"
	// Internal covers panics, unexpected errors and broken rules of the simulation.
	Internal Property = "internal"
)

// Violation is the first failed check of a run.
type Violation struct {
	Seed     uint64
	Time     time.Duration
	Property Property
	Message  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d at %s: %s: %s", v.Seed, v.Time, v.Property, v.Message)
}

// Result is the outcome of one seed.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// TraceHash covers the time and content of every record, completion and fault.
	TraceHash uint64
	// Counts has the handoffs, outcomes, faults, crash points and requests, by name.
	Counts map[string]uint64
}

// world is the state of one run.
type world struct {
	*storetest.Cluster
	seed    uint64
	profile profile
	result  Result
	// traceOutput is nil unless the run is traced.
	traceOutput io.Writer

	network       network
	controller    controller
	waves         waveRunner
	hosts         []*host
	stores        []*storeDaemon
	streams       []*stream
	oracle        oracle
	members       membershipOracle
	storeMachines []storeMachine
	faults        faultState
	// fullStores is nil except during rebalanceStores.
	fullStores []string
	// workload, unless it is nil, replaces the guest's random requests, and gets every free
	// slot until it returns nil.
	workload func(*boot) *request
	// unusableSectorCount is the number of hot sectors to which the disk has yet to grow.
	unusableSectorCount int
	restoreCount        int
	// activeAgent is the agent whose code is executing, or nil.
	activeAgent *agent
}

// Run simulates one seed. It writes the events to traceOutput, which may be nil.
func Run(seed uint64, traceOutput io.Writer) Result {
	return runWithProfile(seed, traceOutput, selectProfile(seed))
}

func selectProfile(seed uint64) func(*storetest.Scheduler) profile {
	if seed%stripedSeedInterval == 0 {
		return drawStripedProfile
	}
	if seed%failingVMMSeedInterval == 0 {
		return drawFailingVMMProfile
	}
	return drawProfile
}

func runWithProfile(seed uint64, traceOutput io.Writer, createProfile func(*storetest.Scheduler) profile) Result {
	return runScenario(seed, traceOutput, createProfile, (*world).runRandomFaults)
}

func (w *world) runRandomFaults() {
	if w.runHandoffs(); w.profile.hasDiskRecovery && !w.hasFailed() {
		w.recoverDisk()
	} else if w.profile.hasRestoreAcrossStop && !w.hasFailed() {
		w.restoreAcrossStop()
	} else if !w.hasFailed() {
		w.rebalanceStores()
	}
	if !w.hasFailed() {
		w.testPermits()
	}
}

func runScenario(seed uint64, traceOutput io.Writer, createProfile func(*storetest.Scheduler) profile, scenario func(*world)) (result Result) {
	w := &world{seed: seed, traceOutput: traceOutput, result: Result{Counts: map[string]uint64{}}}
	testhook.SetCrashHandler(w.reachCrashPoint)
	defer func() {
		testhook.SetCrashHandler(nil)
		if cause := recover(); cause != nil {
			w.reportViolation(Internal, "panic: %v\n%s", cause, debug.Stack())
		}
		for _, h := range w.hosts {
			if h.agent != nil {
				h.agent.stopCoroutines()
			}
		}
		result = w.result
	}()
	w.startCluster(createProfile)
	scenario(w)
	w.result.Counts["event"] = w.GetEventCount()
	w.addToHash(w.Random.Uint64())
	return w.result
}

func (w *world) startCluster(createProfile func(*storetest.Scheduler) profile) {
	scheduler := storetest.NewScheduler(w.seed)
	w.profile = createProfile(scheduler)
	w.members.world, w.storeMachines = w, make([]storeMachine, w.profile.storeCount)
	w.oracle.initialize(w)
	w.controller.world, w.network.world, w.waves.world = w, w, w
	w.controller.recordState = recordState{etcd: &etcdState{records: map[string][]byte{}, batchIDs: []int{0}}, positionFiles: map[*engine.MemoryFileSystem]*nodepb.LogPosition{}}
	w.Cluster = storetest.New(scheduler, storetest.Config{
		NodeCount:      w.profile.storeCount,
		MaxCommitDelay: w.profile.maxCommitDelay,
		ConfigureNode:  func(config *replica.Config) { w.configureStore(scheduler, config) },
	})
	// The production controller admits the nodes and places the segments.
	w.Authority.SetDown(true)
	w.Network.Filter = w.network.filterStorePacket
	w.network.setConditions(faultFreeConditions, faultFreeConditions)
	w.recordEvent("profile %+v", w.profile)
	w.controller.start()
	for index := range w.profile.hostCount {
		h := &host{world: w, name: fmt.Sprintf("host-%d", index)}
		w.hosts = append(w.hosts, h)
		h.powerOn()
	}
}

func (w *world) hasFailed() bool { return w.result.Violation != nil }

func (w *world) reportViolation(property Property, format string, arguments ...any) {
	if w.hasFailed() {
		return
	}
	w.result.Violation = &Violation{Seed: w.seed, Property: property, Message: fmt.Sprintf(format, arguments...)}
	if w.Cluster != nil {
		w.result.Violation.Time = w.Now()
		w.recordEvent("violation of %s: %s", property, w.result.Violation.Message)
	}
}

// checkError reports an error that no fault of the simulation can explain, and
// returns whether err is nil.
func (w *world) checkError(operation string, err error) bool {
	if err != nil {
		w.reportViolation(Internal, "%s: %v", operation, err)
	}
	return err == nil
}

func (w *world) incrementCount(name string) { w.result.Counts[name]++ }

// addToHash adds value and the position in the schedule to the trace hash.
func (w *world) addToHash(value uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := w.result.TraceHash
	for _, word := range [...]uint64{value, uint64(w.Now()), w.GetEventCount()} {
		hash = (hash ^ word) * multiplier
		hash ^= hash >> 32
	}
	w.result.TraceHash = hash
}

func (w *world) isTraced() bool { return w.traceOutput != nil }

func (w *world) recordEvent(format string, arguments ...any) {
	if w.isTraced() {
		fmt.Fprintf(w.traceOutput, "%12.6f %s\n", w.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// getWallTime returns the virtual time as the controller and the hosts read it.
func (w *world) getWallTime() time.Time { return time.Unix(1<<30, int64(w.Now())) }

// drawStepDelay returns the duration of a local step, such as a wake-up.
func (w *world) drawStepDelay() time.Duration { return w.DrawDuration(0, w.profile.maxStepDelay) }

func drawChoice[T any](s *storetest.Scheduler, choices ...T) T {
	return choices[s.Random.IntN(len(choices))]
}
