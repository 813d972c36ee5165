// Package inject applies the faults of a scenario to a running cluster, and
// keeps the log that alone decides which attempts are exempt.
package inject

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

// phaseLeaderTimeout bounds how long an attempt is held for a fault on the leader.
const phaseLeaderTimeout = time.Second

// errNoLeader means that a fault on the leader has no target, and does not fire.
var errNoLeader = errors.New("no controller is the leader")

var outageActions = map[scenario.Action]benchpb.NodeAction{
	scenario.ActionKill:     benchpb.NodeAction_NODE_ACTION_KILL,
	scenario.ActionPowerOff: benchpb.NodeAction_NODE_ACTION_POWER_OFF,
	scenario.ActionWipe:     benchpb.NodeAction_NODE_ACTION_WIPE_DISK,
	scenario.ActionRollback: benchpb.NodeAction_NODE_ACTION_RESTORE_DISK,
}

// Config is what an Injector acts on.
type Config struct {
	Cluster scenario.Cluster
	Seed    uint64
	Faults  []scenario.Fault
	Driver  Driver
	// FindLeader returns the name of the leading controller.
	FindLeader func(ctx context.Context) (string, error)
	// SetStoreRemoved removes a store node, or returns it to service.
	SetStoreRemoved func(ctx context.Context, name string, isRemoved bool) error
	// HoldAttempt makes the hosts of the event's attempt wait at phases.
	HoldAttempt func(ctx context.Context, event fault.PhaseEvent, phases []fault.Phase)
	// OnFire is called after a fault has been applied to its targets.
	OnFire func(fired scenario.Fault, targets []Node)
}

// Injector fires faults and undoes them. It is safe for concurrent use.
type Injector struct {
	config Config
	// ctx bounds every action. healCtx also ends with Heal, and triggerCtx with StopTriggers too.
	ctx, healCtx, triggerCtx     context.Context
	cancelFaults, cancelTriggers context.CancelFunc
	nodes                        map[string]*nodeState
	firings                      sync.WaitGroup

	mutex        sync.Mutex
	log          Log
	firingCounts []int
	lastFiringID int
	// triggers has the phase faults, by index.
	triggers map[int]*trigger
	errs     []error
}

// New returns an Injector for a cluster whose nodes are all up and have no fault.
func New(ctx context.Context, config Config) *Injector {
	injector := &Injector{
		config: config, ctx: ctx, nodes: map[string]*nodeState{},
		firingCounts: make([]int, len(config.Faults)), triggers: map[int]*trigger{},
	}
	injector.healCtx, injector.cancelFaults = context.WithCancel(ctx)
	injector.triggerCtx, injector.cancelTriggers = context.WithCancel(injector.healCtx)
	for _, role := range scenario.Roles {
		for _, node := range ListNodes(config.Cluster, role) {
			injector.nodes[node.Name] = &nodeState{
				Node: node, driver: config.Driver, settings: fault.Settings{Seed: config.Seed}, links: map[int][]fault.LinkFault{},
			}
		}
	}
	for faultIndex, planned := range config.Faults {
		if planned.Phase != "" {
			injector.triggers[faultIndex] = &trigger{pending: map[string]candidate{}}
		}
	}
	return injector
}

// forEachNode calls action for all nodes concurrently.
func (injector *Injector) forEachNode(nodes []Node, action func(*nodeState) error) error {
	errs := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { errs[index] = action(injector.nodes[node.Name]) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// SetStorageLatency applies storage to every store node, also after its restarts.
func (injector *Injector) SetStorageLatency(storage fault.StorageLatency) error {
	return injector.forEachNode(ListNodes(injector.config.Cluster, pki.RoleStore), func(node *nodeState) error {
		return node.updateSettings(injector.ctx, func() { node.settings.Storage = storage })
	})
}

// RestoreNodes puts exactly the current faults on nodes whose state is unknown,
// because their machine or this process was restarted from outside.
func (injector *Injector) RestoreNodes(nodes []Node) error {
	return injector.forEachNode(nodes, func(node *nodeState) error { return node.restore(injector.ctx) })
}

// SaveDisks takes the copy that a later rollback restores, of every node that
// one may hit. It suspends those nodes, one at a time.
func (injector *Injector) SaveDisks() error {
	isSaved := map[Node]bool{}
	for _, planned := range injector.config.Faults {
		if planned.Action != scenario.ActionRollback {
			continue
		}
		for _, node := range ListCandidates(injector.config.Cluster, planned.Target) {
			if isSaved[node] {
				continue
			}
			isSaved[node] = true
			if err := injector.nodes[node.Name].runActions(injector.ctx, benchpb.NodeAction_NODE_ACTION_SAVE_DISK); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListCandidates returns every node that target can refer to.
func ListCandidates(cluster scenario.Cluster, target scenario.Target) []Node {
	if target.Selector == scenario.SelectIndex {
		return []Node{NewNode(target.Role, target.Index)}
	}
	return ListNodes(cluster, target.Role)
}

// RebootHost powers a host off for duration, and returns once it has started
// again, unless a fault still has it down.
func (injector *Injector) RebootHost(ctx context.Context, name string, duration time.Duration) error {
	node := injector.nodes[name]
	entryIndex := injector.openEntry(Entry{FaultIndex: RebootIndex, Action: scenario.ActionPowerOff, Node: node.Node})
	defer injector.closeEntry(entryIndex)
	err := node.takeDown(injector.ctx, benchpb.NodeAction_NODE_ACTION_POWER_OFF)
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return errors.Join(err, node.bringUp(injector.ctx))
}

// IsDown reports whether a fault or a reboot has the node down.
func (injector *Injector) IsDown(name string) bool {
	node := injector.nodes[name]
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return node.downCount > 0
}

// StartTimers schedules the faults that have a time, counted from start.
func (injector *Injector) StartTimers(start time.Time) {
	for faultIndex, planned := range injector.config.Faults {
		if planned.Phase != "" {
			continue
		}
		injector.firings.Go(func() {
			select {
			case <-time.After(time.Until(start.Add(planned.At))):
				injector.fire(faultIndex, fault.PhaseEvent{})
			case <-injector.triggerCtx.Done():
			}
		})
	}
}

// StopTriggers lets no further fault fire. Those in force keep their duration.
func (injector *Injector) StopTriggers() { injector.cancelTriggers() }

// Heal stops the triggers, undoes every fault that is still in force, and
// returns the errors of all firings.
func (injector *Injector) Heal() error {
	injector.mutex.Lock()
	injector.cancelFaults()
	injector.mutex.Unlock()
	injector.firings.Wait()
	return errors.Join(injector.errs...)
}

// GetLog returns a copy of the log.
func (injector *Injector) GetLog() Log {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return slices.Clone(injector.log)
}

// GetFiringCounts returns how often each fault has fired.
func (injector *Injector) GetFiringCounts() []int {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return slices.Clone(injector.firingCounts)
}

func (injector *Injector) openEntry(entry Entry) int {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	entry.Start = time.Now()
	injector.log = append(injector.log, entry)
	return len(injector.log) - 1
}

func (injector *Injector) closeEntry(entryIndex int) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	injector.log[entryIndex].End = time.Now()
}

func (injector *Injector) recordError(planned scenario.Fault, err error) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	if err != nil {
		injector.errs = append(injector.errs, fmt.Errorf("the fault on line %d (%s): %w", planned.Line, planned, err))
	}
}

func (injector *Injector) resolveTarget(target scenario.Target, event fault.PhaseEvent) ([]Node, error) {
	var name string
	switch target.Selector {
	case "":
		return nil, nil
	case scenario.SelectSource:
		name = event.Source
	case scenario.SelectDestination:
		name = event.Destination
	case scenario.SelectLeader:
		ctx := injector.triggerCtx
		if event.Phase != "" {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, phaseLeaderTimeout)
			defer cancel()
		}
		var err error
		if name, err = injector.config.FindLeader(ctx); err != nil {
			return nil, errNoLeader
		}
	default:
		return ListCandidates(injector.config.Cluster, target), nil
	}
	if node := injector.nodes[name]; node != nil {
		return []Node{node.Node}, nil
	}
	return nil, fmt.Errorf("%s is %q, which is not a node of the scenario", target, name)
}

// fire applies a fault and schedules its undoing.
func (injector *Injector) fire(faultIndex int, event fault.PhaseEvent) {
	planned := injector.config.Faults[faultIndex]
	targets, targetErr := injector.resolveTarget(planned.Target, event)
	peers, peerErr := injector.resolveTarget(planned.Peer, event)
	if err := errors.Join(targetErr, peerErr); err != nil {
		if !errors.Is(err, errNoLeader) {
			injector.recordError(planned, err)
		}
		return
	}
	// A target such as "source" may turn out to be its own peer, and then has no link.
	if len(targets) == 1 && slices.Equal(targets, peers) {
		return
	}

	injector.mutex.Lock()
	if injector.triggerCtx.Err() != nil {
		injector.mutex.Unlock()
		return
	}
	injector.firings.Add(1)
	injector.firingCounts[faultIndex]++
	injector.lastFiringID++
	current := firing{injector, planned, injector.lastFiringID, targets, peers}
	injector.mutex.Unlock()

	var entryIndexes []int
	for _, target := range targets {
		entryIndexes = append(entryIndexes, injector.openEntry(Entry{FaultIndex: faultIndex, Action: planned.Action, Node: target, Peers: peers}))
	}
	injector.recordError(planned, current.apply())
	injector.config.OnFire(planned, targets)
	go func() {
		defer injector.firings.Done()
		select {
		case <-time.After(planned.Duration):
		case <-injector.healCtx.Done():
		}
		injector.recordError(planned, current.undo())
		for _, entryIndex := range entryIndexes {
			injector.closeEntry(entryIndex)
		}
	}()
}

// firing is one occurrence of a fault, with its targets resolved.
type firing struct {
	injector       *Injector
	fault          scenario.Fault
	id             int
	targets, peers []Node
}

func (current firing) apply() error {
	injector := current.injector
	if current.fault.Action.IsLinkAction() {
		return injector.forEachNode(current.listLinkEnds(), func(node *nodeState) error {
			return node.updateSettings(injector.ctx, func() { node.links[current.id] = current.buildLinks(node.Node) })
		})
	}
	return injector.forEachNode(current.targets, func(node *nodeState) error {
		if current.fault.Action == scenario.ActionPause {
			return node.freeze(injector.ctx)
		}
		if current.fault.Action == scenario.ActionRemove {
			return injector.config.SetStoreRemoved(injector.ctx, node.Name, true)
		}
		return node.takeDown(injector.ctx, outageActions[current.fault.Action])
	})
}

func (current firing) undo() error {
	injector := current.injector
	if current.fault.Action.IsLinkAction() {
		return injector.forEachNode(current.listLinkEnds(), func(node *nodeState) error {
			return node.updateSettings(injector.ctx, func() { delete(node.links, current.id) })
		})
	}
	return injector.forEachNode(current.targets, func(node *nodeState) error {
		if current.fault.Action == scenario.ActionPause {
			return node.thaw(injector.ctx)
		}
		if current.fault.Action == scenario.ActionRemove {
			return injector.config.SetStoreRemoved(injector.ctx, node.Name, false)
		}
		return node.bringUp(injector.ctx)
	})
}

// listLinkEnds returns the nodes that hold part of a link fault. A node holds
// the faults of what it receives: a partition cuts both directions, and a delay
// applies to what the targets send to the peers.
func (current firing) listLinkEnds() []Node {
	ends := slices.Clone(current.peers)
	for _, target := range current.targets {
		if current.fault.Action == scenario.ActionPartition && !slices.Contains(ends, target) {
			ends = append(ends, target)
		}
	}
	return ends
}

func (current firing) buildLinks(receiver Node) []fault.LinkFault {
	isPartition := current.fault.Action == scenario.ActionPartition
	var senders []Node
	if slices.Contains(current.peers, receiver) {
		senders = append(senders, current.targets...)
	}
	if isPartition && slices.Contains(current.targets, receiver) {
		senders = append(senders, current.peers...)
	}
	var links []fault.LinkFault
	for _, sender := range senders {
		if sender != receiver {
			links = append(links, fault.LinkFault{Peer: sender.Name, Delay: current.fault.Latency, IsPartitioned: isPartition})
		}
	}
	return links
}
