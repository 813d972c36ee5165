package core_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/access"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/snapshots"
)

// The generator draws overlapping calls from the whole operator API, with a backup at any step, restores, and nodes that
// return late. randomapicases_test.go has a case for each method, and randomapioracle_test.go has the assertions.

var firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomCallsAndRestores")

type generator struct {
	*coretest.Cluster
	oracle
	random    *rand.Rand
	nameCount int
	// pendingCalls wait in the current term.
	pendingCalls []*pendingCall
}

// pendingCall is a query that is polled only when one of its topics is notified, as the leader does.
type pendingCall struct {
	description string
	term        *coretest.Term
	topics      []core.Topic
	isNotified  bool
	poll        func() (isDone bool)
}

func TestEveryMutatingMethodHasAGeneratorCase(t *testing.T) {
	var methods []string
	for _, method := range apiv1.OperatorService_ServiceDesc.Methods {
		if !access.IsReadMethod(method.MethodName) {
			methods = append(methods, method.MethodName)
		}
	}
	require.ElementsMatch(t, methods, slices.Collect(maps.Keys(generatorCases)))
}

func TestRandomCallsAndRestores(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*coretest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			g := newGenerator(t, seed)
			g.runSteps(g.random.IntN(30))
			backups := []map[string][]byte{g.takeBackup()}
			for range 1 + g.random.IntN(4)/3 {
				g.runSteps(5 + g.random.IntN(20))
				backups = append(backups, g.takeBackup())
				g.runSteps(g.random.IntN(25))
				g.restoreWithLateNodes(drawItem(g, append(backups, backups[0])))
				g.runSteps(g.random.IntN(20))
			}
			g.checkFinalState()
		})
	}
}

func newGenerator(t *testing.T, seed uint64) *generator {
	g := &generator{Cluster: coretest.NewCluster(t, seed, 4, 4+2*int(seed%2)), random: rand.New(rand.NewPCG(seed, 1))}
	if seed%3 == 0 {
		g.Config.SnapshotLimits = snapshots.Limits{SnapshotCount: 4, DiskCount: 8, SegmentCount: 8, TombstoneCount: 4}
		g.RestartController(0)
		g.Sleep(time.Second)
	}
	g.startOracle()
	for range 3 {
		coretest.MustCall(g.Cluster, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: g.drawSpec(), Wait: true})
	}
	g.CreateDisks(2)
	g.Repeat(coretest.TickInterval, func() {
		g.pollNotifiedCalls()
		g.finishStoreTasks()
	})
	return g
}

func (g *generator) logEvent(format string, arguments ...any) {
	g.T.Logf("%s %s", g.World.Now().UTC().Format("04:05.000"), fmt.Sprintf(format, arguments...))
}

func (g *generator) runSteps(stepCount int) {
	var methods []string
	for _, method := range slices.Sorted(maps.Keys(generatorCases)) {
		methods = append(methods, slices.Repeat([]string{method}, generatorCases[method].weight)...)
	}
	for range stepCount {
		g.WaitUntil("the warmup has ended", g.IsWarm)
		generatorCases[drawItem(g, methods)].run(g)
		g.Sleep(drawItem(g, []time.Duration{0, time.Millisecond, 8 * time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, time.Second}))
		g.injectFault()
		g.callReadMethods()
	}
}

func (g *generator) injectFault() {
	switch h := drawItem(g, g.Hosts); g.random.IntN(60) {
	case 0:
		g.logEvent("failover")
		g.RestartController(0)
	case 1:
		g.logEvent("the agent of %s restarts", h.Name)
		if h.IsUp() {
			h.Kill()
			g.World.Schedule(drawDelay(g, 2*time.Second), h.Start)
		}
	case 2, 3:
		if v := g.drawVM(); v.Host != "" {
			g.logEvent("%s ignores unplug requests on %s", v.Spec.Name, v.Host)
			g.World.GetHost(v.Host).SetUnplugIgnored(v.Spec.Id, true)
			g.World.Schedule(drawDelay(g, 20*time.Second), func() { g.World.GetHost(v.Host).SetUnplugIgnored(v.Spec.Id, false) })
		}
	}
}

func (g *generator) takeBackup() map[string][]byte {
	g.logEvent("backup")
	return g.TakeSnapshot()
}

func (g *generator) restoreWithLateNodes(backup map[string][]byte) {
	for _, name := range []string{drawItem(g, g.Hosts).Name, drawItem(g, g.Hosts).Name, drawItem(g, g.Stores).Name} {
		if delay := drawDelay(g, 25*time.Second); g.random.IntN(3) == 0 {
			g.delayNode(name, delay)
		}
	}
	if g.random.IntN(3) == 0 {
		// Some segments of a disk then have a quorum, and others have none.
		for _, index := range g.random.Perm(len(g.Stores))[:len(g.Stores)/2] {
			g.delayNode(g.Stores[index].Name, drawDelay(g, 25*time.Second))
		}
	}
	// A command of the old leader arrives before an operator can have restored the records.
	g.Term = nil
	g.Sleep(time.Second)
	g.logEvent("restore")
	g.RestoreEtcd(backup)
}

func (g *generator) delayNode(name string, delay time.Duration) {
	if !g.Unreachable[name] {
		g.logEvent("%s is late by %s", name, delay)
		g.Unreachable[name] = true
		g.World.Schedule(delay, func() { g.Unreachable[name] = false })
	}
}

func drawItem[T any](g *generator, items []T) (item T) {
	if len(items) == 0 {
		return item
	}
	return items[g.random.IntN(len(items))]
}

func drawDelay(g *generator, limit time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(limit/time.Millisecond))) * time.Millisecond
}

func (g *generator) drawBool() bool { return g.random.IntN(2) == 0 }

func (g *generator) newName(prefix string) string {
	g.nameCount++
	return fmt.Sprint(prefix, g.nameCount)
}

// startCall repeats request for a while if it is unavailable, and reports whether the core has accepted it.
// onSuccess, which may be nil, is called with the core in the state in which the call succeeds.
func startCall[Request proto.Message, Response any](g *generator, start func(*core.Core, Request) (core.Query[Response], error), request Request, onSuccess func(Response)) bool {
	message := request.ProtoReflect()
	description := fmt.Sprintf("%s %.200s", message.Descriptor().Name(), fmt.Sprint(request))
	if field := message.Descriptor().Fields().ByName("request_id"); field != nil {
		message.Set(field, protoreflect.ValueOfUint64(g.random.Uint64()))
	}
	var query core.Query[Response]
	err := status.Error(codes.Unavailable, "the core has not been called")
	for attemptCount := 0; status.Code(err) == codes.Unavailable && attemptCount < 10; attemptCount++ {
		g.Sleep(time.Duration(attemptCount) * 10 * time.Millisecond)
		g.WaitUntil("the warmup has ended", g.IsWarm)
		g.Term.Apply(func(leader *core.Core) { query, err = start(leader, request) })
	}
	if g.logEvent("%s: %v", description, err); err != nil {
		return false
	}
	call := &pendingCall{description: description, term: g.Term, topics: query.Topics, isNotified: true, poll: func() bool {
		response, isReady, err := query.Poll()
		if err != nil {
			g.logEvent("  %s has failed: %v", description, err)
		} else if isReady && onSuccess != nil {
			onSuccess(response)
		}
		return isReady || err != nil
	}}
	g.pendingCalls, g.Term.OnNotify = append(g.pendingCalls, call), func(topic core.Topic) {
		for _, pending := range g.pendingCalls {
			pending.isNotified = pending.isNotified || slices.Contains(pending.topics, topic)
		}
	}
	g.pollNotifiedCalls()
	return true
}

func (g *generator) pollNotifiedCalls() {
	var remaining []*pendingCall
	for _, call := range g.pendingCalls {
		isDone := call.term != g.Term
		if call.isNotified && !isDone {
			call.isNotified = false
			g.Term.Apply(func(*core.Core) { isDone = call.poll() })
		}
		if !isDone {
			remaining = append(remaining, call)
		}
	}
	g.pendingCalls = remaining
}

// callReadMethods shows only that no view panics, whatever the records have.
func (g *generator) callReadMethods() {
	g.Term.Apply(func(leader *core.Core) {
		_, _ = leader.ListVMs(&apiv1.ListVmsRequest{})
		_, _ = leader.ListDisks(&apiv1.ListDisksRequest{})
		_, _ = leader.ListHosts(&apiv1.ListHostsRequest{})
		_, _ = leader.ListStores(&apiv1.ListStoresRequest{})
		_, _ = leader.ListWaves(&apiv1.ListWavesRequest{})
		_, _ = leader.ListWaveHosts(&apiv1.ListWaveHostsRequest{})
		_, _ = leader.Snapshots.ListSnapshots(&apiv1.ListSnapshotsRequest{})
		_, _ = leader.PlanWave(&apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Policy: coretest.NewQuickPolicy(1)}})
		leader.GetClusterStatus()
	})
}
