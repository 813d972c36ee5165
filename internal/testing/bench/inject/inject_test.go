package inject

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
	"drainless/internal/testing/virtualtime"
)

// fakeCluster records the actions of an Injector.
type fakeCluster struct {
	start time.Time

	mutex sync.Mutex
	// actions has the entries "TIME ACTION" of each node, without NODE_ACTION_SET_FAULTS.
	actions        map[string][]string
	settings       map[string]fault.Settings
	isFrozen       map[string]bool
	heldAttemptIDs []uint64
}

func startInjector(t *testing.T, faults ...string) (*Injector, *fakeCluster) {
	t.Helper()
	planned, err := scenario.Parse([]byte("cluster: {hosts: 3, controllers: 3}\nvms: [{}]\nfaults: [" + strings.Join(faults, ", ") + "]"))
	require.NoError(t, err)
	cluster := &fakeCluster{
		start: time.Now(), actions: map[string][]string{}, settings: map[string]fault.Settings{}, isFrozen: map[string]bool{},
	}
	injector := New(t.Context(), Config{
		Cluster: planned.Cluster, Faults: planned.Faults, Driver: cluster.applyAction,
		FindLeader: func(context.Context) (string, error) { return "controller-2", nil },
		HoldAttempt: func(_ context.Context, event fault.PhaseEvent, _ []fault.Phase) {
			cluster.heldAttemptIDs = append(cluster.heldAttemptIDs, event.AttemptID)
		},
		OnFire: func(scenario.Fault, []Node) {},
	})
	injector.StartTimers(cluster.start)
	return injector, cluster
}

func (cluster *fakeCluster) applyAction(_ context.Context, request *benchpb.NodeActionRequest) (err error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if request.Action == benchpb.NodeAction_NODE_ACTION_SET_FAULTS {
		if cluster.isFrozen[request.Node] {
			return errors.New("a frozen node cannot answer")
		}
		cluster.settings[request.Node], err = fault.ParseSettings(request.FaultSettings)
		return err
	}
	cluster.isFrozen[request.Node] = request.Action == benchpb.NodeAction_NODE_ACTION_FREEZE
	name := strings.TrimPrefix(request.Action.String(), "NODE_ACTION_")
	cluster.actions[request.Node] = append(cluster.actions[request.Node], fmt.Sprintf("%s %s", time.Since(cluster.start), name))
	return nil
}

func (cluster *fakeCluster) getSettings(name string) fault.Settings {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.settings[name]
}

func (cluster *fakeCluster) advanceTo(offset time.Duration) {
	time.Sleep(time.Until(cluster.start.Add(offset)))
	synctest.Wait()
}

func TestOverlappingOutagesEndWithTheLast(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, cluster := startInjector(t,
			"{at: 1s, action: kill, target: store/0, duration: 2s}",
			"{at: 2s, action: wipe, target: store/0, duration: 3s}",
			"{at: 4s, action: pause, target: store/0, duration: 3s}",
			"{at: 6s, action: pause, target: store/0, duration: 2s}",
			"{at: 1s, action: pause, target: host/1, duration: 2s}",
			"{at: 2s, action: power_off, target: host/1, duration: 2s}",
			"{at: 1s, action: rollback, target: controller/leader, duration: 1s}")
		cluster.advanceTo(time.Minute)
		require.NoError(t, injector.Heal())
		require.Equal(t, map[string][]string{
			"store-0":      {"1s KILL", "2s WIPE_DISK", "5s START", "5s FREEZE", "8s THAW"},
			"host-1":       {"1s FREEZE", "2s POWER_OFF", "4s START"},
			"controller-2": {"1s RESTORE_DISK", "2s START"},
		}, cluster.actions)
	})
}

func TestRebootLeavesAHostDownUnderAFault(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, cluster := startInjector(t, "{at: 1s, action: kill, target: host/0, duration: 3s}")
		require.NoError(t, injector.RebootHost(t.Context(), "host-0", 2*time.Second))
		cluster.advanceTo(time.Minute)
		require.Equal(t, []string{"0s POWER_OFF", "1s KILL", "4s START"}, cluster.actions["host-0"])
		require.False(t, injector.GetLog().HasPowerOff("host-0", cluster.start, time.Now()))
	})
}

func TestLinkFaultsAndLatencyCombine(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, cluster := startInjector(t,
			"{at: 1s, action: delay, target: host/0, peer: store/all, latency: 2s, duration: 10s}",
			"{at: 2s, action: partition, target: store/1, peer: host/2, duration: 2s}",
			"{at: 3s, action: pause, target: store/1, duration: 2s}")
		require.NoError(t, injector.SetStorageLatency(fault.StorageLatency{Latency: time.Millisecond}))
		delay := fault.LinkFault{Peer: "host-0", Delay: 2 * time.Second}
		cluster.advanceTo(2 * time.Second)
		require.ElementsMatch(t, []fault.LinkFault{delay, {Peer: "host-2", IsPartitioned: true}}, cluster.getSettings("store-1").Links)
		require.Equal(t, []fault.LinkFault{{Peer: "store-1", IsPartitioned: true}}, cluster.getSettings("host-2").Links)
		require.Empty(t, cluster.getSettings("host-0").Links)

		cluster.advanceTo(5 * time.Second)
		expected := fault.Settings{Storage: fault.StorageLatency{Latency: time.Millisecond}, Links: []fault.LinkFault{delay}}
		require.Equal(t, expected, cluster.getSettings("store-1"))
		require.NoError(t, cluster.applyAction(t.Context(), &benchpb.NodeActionRequest{
			Node: "store-1", Action: benchpb.NodeAction_NODE_ACTION_SET_FAULTS, FaultSettings: "{}",
		}))
		require.NoError(t, injector.RestoreNodes([]Node{NewNode(pki.RoleStore, 1)}))
		require.Equal(t, expected, cluster.getSettings("store-1"))

		require.NoError(t, injector.Heal())
		require.Empty(t, cluster.getSettings("store-1").Links)
		require.Equal(t, 5*time.Second, injector.GetLog()[0].End.Sub(cluster.start))
	})
}

func TestPhaseFaultFiresOnEachNthAttempt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, cluster := startInjector(t,
			"{phase: commit, every: 3, action: kill, target: destination, duration: 1s}",
			"{at: 1h, action: kill, target: store/all, duration: 1s}")
		require.Equal(t, []fault.Phase{fault.PhaseCommit}, injector.GetPhases())
		for attemptID := range uint64(7) {
			injector.HandlePhase(fault.PhaseEvent{Phase: fault.PhasePrepare, AttemptID: attemptID})
			// A restarted agent may report an attempt twice.
			for range 2 {
				injector.HandlePhase(fault.PhaseEvent{Phase: fault.PhaseCommit, AttemptID: attemptID, Source: "host-0", Destination: "host-1"})
			}
			require.Len(t, injector.GetLog(), int(attemptID+1)/3)
			time.Sleep(10 * time.Second)
		}
		require.NoError(t, injector.Heal())
		require.Equal(t, map[string][]string{"host-1": {"20s KILL", "21s START", "50s KILL", "51s START"}}, cluster.actions)
		require.Equal(t, []int{2, 0}, injector.GetFiringCounts())
		require.Equal(t, []uint64{2, 5}, cluster.heldAttemptIDs)
	})
}

func TestAttemptThatMissesItsPhasePassesTheFaultOn(t *testing.T) {
	current := trigger{pending: map[string]candidate{}}
	newEvent := func(vmName string, attemptID uint64) fault.PhaseEvent {
		return fault.PhaseEvent{VMName: vmName, AttemptID: attemptID}
	}
	require.False(t, current.addAttempt(newEvent("a", 1), 2))
	require.True(t, current.addAttempt(newEvent("b", 2), 2))
	require.False(t, current.reachPhase(newEvent("a", 1)))
	require.True(t, current.addAttempt(newEvent("b", 3), 2), "attempt 2 has failed early")
	require.False(t, current.reachPhase(fault.PhaseEvent{VMName: "b", AttemptID: 3, IsNotification: true}))
	require.True(t, current.addAttempt(newEvent("c", 4), 2), "attempt 3 has not waited")
	require.True(t, current.reachPhase(newEvent("c", 4)))
}

func TestSaveDisksCoversEveryPossibleTargetOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, cluster := startInjector(t,
			"{at: 1h, action: rollback, target: controller/leader, duration: 1s}",
			"{at: 1h, action: rollback, target: controller/0, duration: 1s}")
		require.NoError(t, injector.SaveDisks())
		require.NoError(t, injector.Heal())
		saved := []string{"0s SAVE_DISK"}
		require.Equal(t, map[string][]string{"controller-0": saved, "controller-1": saved, "controller-2": saved}, cluster.actions)
	})
}

func TestFindOutages(t *testing.T) {
	getTime := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	newEntry := func(action scenario.Action, node Node, start, end int64, peers ...Node) Entry {
		return Entry{Action: action, Node: node, Peers: peers, Start: getTime(start), End: getTime(end)}
	}
	hosts, stores := ListNodes(scenario.Cluster{HostCount: 3}, pki.RoleHost), ListNodes(scenario.Cluster{StoreCount: 5}, pki.RoleStore)
	source, destination, other := hosts[0], hosts[1], hosts[2]
	reboot := newEntry(scenario.ActionPowerOff, source, 12, 15)
	reboot.FaultIndex = RebootIndex
	unhealed := Entry{Action: scenario.ActionKill, Node: source, Start: getTime(0)}

	// The attempt lasts from second 10 to second 20.
	exempt := map[string]Log{
		"source killed":        {newEntry(scenario.ActionKill, source, 19, 30)},
		"source still down":    {unhealed},
		"destination frozen":   {newEntry(scenario.ActionPause, destination, 0, 11)},
		"hosts partitioned":    {newEntry(scenario.ActionPartition, destination, 12, 13, source)},
		"two stores down":      {newEntry(scenario.ActionKill, stores[0], 0, 14), newEntry(scenario.ActionWipe, stores[1], 13, 30)},
		"stores cut off":       {newEntry(scenario.ActionPartition, destination, 12, 13, stores...)},
		"one down, one cutoff": {newEntry(scenario.ActionKill, stores[0], 0, 30), newEntry(scenario.ActionPartition, stores[1], 12, 13, source)},
	}
	notExempt := map[string]Log{
		"before and after":       {newEntry(scenario.ActionKill, source, 0, 9), newEntry(scenario.ActionKill, destination, 21, 30)},
		"stores of two segments": {newEntry(scenario.ActionKill, stores[0], 0, 30), newEntry(scenario.ActionKill, stores[3], 0, 30)},
		"unrelated store":        {newEntry(scenario.ActionKill, stores[1], 0, 30), newEntry(scenario.ActionKill, stores[4], 0, 30)},
		"reboot":                 {reboot},
		"other host":             {newEntry(scenario.ActionKill, other, 0, 30), newEntry(scenario.ActionPartition, other, 0, 30, slices.Concat(stores, hosts)...)},
		"controller":             {newEntry(scenario.ActionKill, NewNode(pki.RoleController, 0), 0, 30)},
		"delay":                  {newEntry(scenario.ActionDelay, source, 0, 30, slices.Concat(stores, hosts)...)},
		"one store, twice":       {newEntry(scenario.ActionKill, stores[0], 0, 30), newEntry(scenario.ActionPause, stores[0], 12, 13)},
		"stores one at a time":   {newEntry(scenario.ActionKill, stores[0], 0, 14), newEntry(scenario.ActionKill, stores[1], 15, 30)},
		"one store from a host":  {newEntry(scenario.ActionPartition, source, 0, 30, stores[0]), newEntry(scenario.ActionPartition, destination, 0, 30, stores[1])},
	}
	replicaSets := [][]string{{"store-0", "store-1", "store-2"}, {"store-1", "store-2", "store-3"}}
	for name, log := range exempt {
		require.NotEmpty(t, log.FindOutages(source.Name, destination.Name, replicaSets, getTime(10), getTime(20)), name)
	}
	for name, log := range notExempt {
		require.Empty(t, log.FindOutages(source.Name, destination.Name, replicaSets, getTime(10), getTime(20)), name)
	}
}
