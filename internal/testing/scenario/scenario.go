// Package scenario reads and validates the benchmark's scenario files. The
// format is described in docs/development/benchmark.md.
package scenario

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// Scenario is a validated scenario file with its defaults filled in.
type Scenario struct {
	Seed    uint64
	Cluster Cluster
	Groups  []Group
	// Storage is the latency that every replica adds to every request.
	Storage fault.StorageLatency
	Wave    Wave
	Faults  []Fault
}

// Cluster is the number of nodes of each role.
type Cluster struct {
	HostCount       int
	StoreCount      int
	ControllerCount int
	// StoreDeadAfter is zero for the controller's default.
	StoreDeadAfter time.Duration
}

// Group is a set of VMs with the same size and workload.
type Group struct {
	Name  string
	Count int
	// Hosts are the indexes of the hosts on which the VMs start, round robin.
	Hosts               []int
	MemoryBytes         uint64
	DirtyBytesPerSecond uint64
	DiskCount           int
	DiskBytes           uint64
	Prefill             bool
	QueueCount          int
	QueueDepth          int
	// IOPS is zero for a closed loop.
	IOPS float64
	// Burst is nil for a constant rate.
	Burst         *Burst
	FlushRatio    float64
	ReadRatio     float64
	BlockSizes    []BlockSize
	AccessPattern apiv1.AccessPattern
	ZipfSkew      float64
	// Client is nil for stand-ins, to which the fields below do not apply.
	Client      *Client
	Accelerator apiv1.Accelerator
	// IsIdle is true if the guests issue no disk request.
	IsIdle bool
}

// Burst multiplies the arrival rate by Factor for Length, once in each Every.
type Burst struct {
	Every  time.Duration
	Length time.Duration
	Factor float64
}

// BlockSize is a request size and its relative frequency.
type BlockSize struct {
	SizeBytes uint32
	Weight    float64
}

// Wave is the sequence of evacuations.
type Wave struct {
	Warmup time.Duration
	// Evacuate holds the host indexes of the first round.
	Evacuate       []int
	RoundCount     int
	Concurrency    int
	IsSynchronized bool
	// HasReboot is true if each emptied host is powered off, for Reboot.
	HasReboot bool
	Reboot    time.Duration
	// MaxHostCount, if not zero, makes each round an unattended wave with at most
	// that many hosts out of service.
	MaxHostCount int
	// Interval is the time between two rounds.
	Interval time.Duration
	// MaxPause is zero for the product's default.
	MaxPause time.Duration
	// Deadline is zero if the wave has none.
	Deadline time.Duration
}

// GetRoundHosts returns the indexes of the hosts that a round, counted from
// zero, evacuates.
func (scenario *Scenario) GetRoundHosts(round int) []int {
	first := scenario.Wave.Evacuate
	hosts := make([]int, len(first))
	for position, index := range first {
		hosts[position] = (index + round*len(first)) % scenario.Cluster.HostCount
	}
	return hosts
}

// Roles lists the roles of a cluster's nodes.
var Roles = []pki.Role{pki.RoleController, pki.RoleStore, pki.RoleHost}

// GetNodeCount returns the number of nodes with the role.
func (cluster Cluster) GetNodeCount(role pki.Role) int {
	switch role {
	case pki.RoleHost:
		return cluster.HostCount
	case pki.RoleStore:
		return cluster.StoreCount
	default:
		return cluster.ControllerCount
	}
}

// Action is what a fault does to its target.
type Action string

// The actions.
const (
	ActionKill      Action = "kill"
	ActionPowerOff  Action = "power_off"
	ActionPause     Action = "pause"
	ActionWipe      Action = "wipe"
	ActionRollback  Action = "rollback"
	ActionRemove    Action = "remove"
	ActionPartition Action = "partition"
	ActionDelay     Action = "delay"
)

// IsLinkAction reports whether the action applies to the link between a target and a peer.
func (action Action) IsLinkAction() bool { return action == ActionPartition || action == ActionDelay }

// Selector chooses among the nodes of a role.
type Selector string

// The selectors.
const (
	SelectIndex       Selector = "index"
	SelectAll         Selector = "all"
	SelectLeader      Selector = "leader"
	SelectSource      Selector = "source"
	SelectDestination Selector = "destination"
)

// Target names the nodes that a fault affects.
type Target struct {
	Role     pki.Role
	Selector Selector
	// Index is meaningful only with SelectIndex.
	Index int
}

// String returns the target as a scenario file spells it.
func (target Target) String() string {
	switch target.Selector {
	case SelectSource, SelectDestination:
		return string(target.Selector)
	case SelectIndex:
		return fmt.Sprintf("%s/%d", target.Role, target.Index)
	default:
		return fmt.Sprintf("%s/%s", target.Role, target.Selector)
	}
}

// Fault is one entry of the faults list.
type Fault struct {
	// Line is the entry's line in the file.
	Line int
	// Phase is empty for a fault that fires once, At after the wave's start.
	// Otherwise the fault fires on each Every-th attempt that reaches Phase.
	Phase  fault.Phase
	Every  int
	At     time.Duration
	Action Action
	Target Target
	// Peer is set only for link actions, and Latency only for ActionDelay.
	Peer     Target
	Latency  time.Duration
	Duration time.Duration
}

// String describes the fault in one line.
func (fault Fault) String() string {
	description := fmt.Sprintf("%s %s", fault.Action, fault.Target)
	if fault.Action.IsLinkAction() {
		description += " with peer " + fault.Peer.String()
	}
	if fault.Phase == "" {
		return fmt.Sprintf("%s at %s", description, fault.At)
	}
	return fmt.Sprintf("%s in phase %s, every %d", description, fault.Phase, fault.Every)
}
