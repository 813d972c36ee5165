package inject

import (
	"slices"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/scenario"
)

// Entry is one application of an action to one node.
type Entry struct {
	// FaultIndex is the position in the scenario's faults, or RebootIndex.
	FaultIndex int
	Action     scenario.Action
	Node       Node
	// Peers is set for a link action.
	Peers []Node
	// Start precedes the action, and End follows its undoing. End is zero while
	// the action is in force.
	Start, End time.Time
}

// RebootIndex is the FaultIndex of the reboot of an emptied host. A reboot is
// not a fault: it exempts no attempt and excuses no lost guest.
const RebootIndex = -1

// Log is the injector's record of what it did, in order of Start.
type Log []Entry

// OmitReboots returns the entries of faults.
func (log Log) OmitReboots() Log {
	return slices.DeleteFunc(slices.Clone(log), func(entry Entry) bool { return entry.FaultIndex == RebootIndex })
}

func (entry *Entry) overlaps(start, end time.Time) bool {
	return entry.FaultIndex != RebootIndex && !entry.Start.After(end) && (entry.End.IsZero() || !entry.End.Before(start))
}

// isOutage reports whether the entry takes its node down.
func (entry *Entry) isOutage() bool {
	return !entry.Action.IsLinkAction() && entry.Action != scenario.ActionRemove
}

// getUnreachableNodes returns the nodes that host cannot reach because of the entry.
func (entry *Entry) getUnreachableNodes(host string) []Node {
	isHost := func(node Node) bool { return node.Name == host }
	switch {
	case entry.isOutage():
		return []Node{entry.Node}
	case entry.Action != scenario.ActionPartition:
		return nil
	case isHost(entry.Node):
		return entry.Peers
	case slices.ContainsFunc(entry.Peers, isHost):
		return []Node{entry.Node}
	}
	return nil
}

// FindOutages returns the entries that, at some time from start to end, had source or
// destination down, the two cut off from each other, or two nodes of one of replicaSets
// unreachable from either.
func (log Log) FindOutages(source, destination string, replicaSets [][]string, start, end time.Time) []Entry {
	var outages []Entry
	type storeOutage struct {
		entry Entry
		store string
	}
	for _, host := range []string{source, destination} {
		var storeOutages []storeOutage
		for _, entry := range log {
			if !entry.overlaps(start, end) {
				continue
			}
			for _, node := range entry.getUnreachableNodes(host) {
				if node.Role == pki.RoleStore {
					storeOutages = append(storeOutages, storeOutage{entry, node.Name})
				} else if node.Name != host && (node.Name == source || node.Name == destination) {
					outages = append(outages, entry)
				}
			}
		}
		for _, first := range storeOutages {
			// Of two intervals that overlap, one contains the start of the other.
			if slices.ContainsFunc(storeOutages, func(second storeOutage) bool {
				return second.store != first.store &&
					slices.ContainsFunc(replicaSets, func(nodes []string) bool {
						return slices.Contains(nodes, first.store) && slices.Contains(nodes, second.store)
					}) &&
					(first.entry.overlaps(second.entry.Start, second.entry.Start) || second.entry.overlaps(first.entry.Start, first.entry.Start))
			}) {
				outages = append(outages, first.entry)
			}
		}
	}
	return outages
}

// HasPowerOff reports whether a power_off fault was in force on host at some
// time from start to end.
func (log Log) HasPowerOff(host string, start, end time.Time) bool {
	return slices.ContainsFunc(log, func(entry Entry) bool {
		return entry.Action == scenario.ActionPowerOff && entry.Node.Name == host && entry.overlaps(start, end)
	})
}
