package inject

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

// Node identifies one node of a scenario's cluster.
type Node struct {
	Role pki.Role
	Name string
}

// NewNode returns the node with an index among those of its role.
func NewNode(role pki.Role, index int) Node {
	return Node{Role: role, Name: cluster.FormatNodeName(role, index)}
}

// ListNodes returns all nodes of a role, by index.
func ListNodes(cluster scenario.Cluster, role pki.Role) []Node {
	nodes := make([]Node, cluster.GetNodeCount(role))
	for index := range nodes {
		nodes[index] = NewNode(role, index)
	}
	return nodes
}

// Driver performs one idempotent action on a node, on whichever machine runs it.
type Driver func(ctx context.Context, request *benchpb.NodeActionRequest) error

// nodeState combines the overlapping faults of one node: it is down while any
// of them has it down, and frozen while it is up and any of them has it frozen.
type nodeState struct {
	Node
	driver Driver

	// mutex is held across calls of the driver, which orders them.
	mutex       sync.Mutex
	downCount   int
	freezeCount int
	settings    fault.Settings
	// links holds the link faults of each firing, by firing id.
	links map[int][]fault.LinkFault
}

func (node *nodeState) runActions(ctx context.Context, actions ...benchpb.NodeAction) error {
	for _, action := range actions {
		request := &benchpb.NodeActionRequest{Node: node.Name, Action: action}
		if action == benchpb.NodeAction_NODE_ACTION_SET_FAULTS {
			settings := node.settings
			settings.Links = slices.Concat(slices.Collect(maps.Values(node.links))...)
			request.FaultSettings = settings.String()
		}
		if err := node.driver(ctx, request); err != nil {
			return fmt.Errorf("%s on %s: %w", action, node.Name, err)
		}
	}
	return nil
}

// takeDown performs an action that leaves the node down until a matching bringUp.
func (node *nodeState) takeDown(ctx context.Context, action benchpb.NodeAction) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.downCount++
	return node.runActions(ctx, action)
}

func (node *nodeState) bringUp(ctx context.Context) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.downCount--
	switch {
	case node.downCount > 0:
		return nil
	case node.freezeCount > 0:
		return node.runActions(ctx, benchpb.NodeAction_NODE_ACTION_SET_FAULTS, benchpb.NodeAction_NODE_ACTION_START, benchpb.NodeAction_NODE_ACTION_FREEZE)
	default:
		return node.runActions(ctx, benchpb.NodeAction_NODE_ACTION_START)
	}
}

func (node *nodeState) freeze(ctx context.Context) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.freezeCount++; node.freezeCount > 1 || node.downCount > 0 {
		return nil
	}
	return node.runActions(ctx, benchpb.NodeAction_NODE_ACTION_FREEZE)
}

func (node *nodeState) thaw(ctx context.Context) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.freezeCount--; node.freezeCount > 0 {
		return nil
	}
	actions := []benchpb.NodeAction{benchpb.NodeAction_NODE_ACTION_SET_FAULTS}
	if node.downCount == 0 {
		actions = slices.Insert(actions, 0, benchpb.NodeAction_NODE_ACTION_THAW)
	}
	return node.runActions(ctx, actions...)
}

// updateSettings calls update under the lock and sends the result. A frozen
// node cannot answer, so it receives its settings from thaw.
func (node *nodeState) updateSettings(ctx context.Context, update func()) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if update(); node.freezeCount > 0 {
		return nil
	}
	return node.runActions(ctx, benchpb.NodeAction_NODE_ACTION_SET_FAULTS)
}

// restore puts exactly the current faults on a node whose state is unknown.
func (node *nodeState) restore(ctx context.Context) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.downCount > 0 {
		return node.runActions(ctx, benchpb.NodeAction_NODE_ACTION_KILL, benchpb.NodeAction_NODE_ACTION_SET_FAULTS)
	}
	actions := []benchpb.NodeAction{benchpb.NodeAction_NODE_ACTION_THAW, benchpb.NodeAction_NODE_ACTION_SET_FAULTS, benchpb.NodeAction_NODE_ACTION_START}
	if node.freezeCount > 0 {
		actions = append(actions, benchpb.NodeAction_NODE_ACTION_FREEZE)
	}
	return node.runActions(ctx, actions...)
}
