package network

import (
	"fmt"

	apiv1 "drainless/api/v1"
)

// The states from stateConverging on are faults, in order of severity.
const (
	stateUnverified = apiv1.NetworkState_NETWORK_STATE_UNVERIFIED
	stateVerified   = apiv1.NetworkState_NETWORK_STATE_VERIFIED
	stateConverging = apiv1.NetworkState_NETWORK_STATE_CONVERGING
	stateSuspect    = apiv1.NetworkState_NETWORK_STATE_SUSPECT
	stateBroken     = apiv1.NetworkState_NETWORK_STATE_BROKEN
)

// checkResult is the result of one check of a port or a network.
type checkResult struct {
	State  apiv1.NetworkState `json:"state"`
	Reason string             `json:"reason"`
}

func newCheckResult(state apiv1.NetworkState, format string, arguments ...any) checkResult {
	return checkResult{State: state, Reason: fmt.Sprintf(format, arguments...)}
}

func (v checkResult) isFault() bool { return v.State >= stateConverging }

// pathQuality says which probes cross between two hosts. A higher value is better.
type pathQuality uint8

const (
	// pathUnknown means that no probe was sent.
	pathUnknown pathQuality = iota
	pathBlocked
	pathOneWay
	pathSmallFrames
	pathUnicast
	pathComplete
)

func (q pathQuality) String() string {
	return map[pathQuality]string{
		pathUnknown:     "no probe can be sent",
		pathBlocked:     "no probe crosses",
		pathOneWay:      "probes cross in only one direction",
		pathSmallFrames: "probes of the size of the bridges' MTU do not cross",
		pathUnicast:     "broadcast probes do not cross",
		pathComplete:    "all probes cross",
	}[q]
}

// endpoint is what one host knows about its own connection to a network without asking another.
type endpoint struct {
	checkResult
	// MTU is zero if it is unknown.
	MTU int `json:"mtu"`
	// IsIsolated is true for a bridge without any uplink, and HasUplink if one forwards.
	IsIsolated bool `json:"is_isolated"`
	HasUplink  bool `json:"has_uplink"`
	// BestPath is the best that the agent has had to any host.
	BestPath pathQuality `json:"best_path"`
	// ProbeAddress is zero unless the host can exchange probes.
	ProbeAddress [6]byte `json:"probe_address"`
}

// side is one host's part of the evidence about a path.
type side struct {
	endpoint
	host string
	// otherPath is its best path to a third host. It is measured only if the path is not complete.
	otherPath pathQuality
}

// classifySide returns what the path between subject and reference proves about the network of subject.
func classifySide(subject, reference side, path pathQuality) checkResult {
	symptom := fmt.Sprintf("%s between %s and %s", path, subject.host, reference.host)
	isPartial := path == pathOneWay || path == pathSmallFrames
	switch {
	case subject.isFault() || subject.State == stateVerified:
		return subject.checkResult
	case path == pathComplete:
		return checkResult{State: stateVerified}
	case subject.IsIsolated && reference.HasUplink && path <= pathBlocked:
		return newCheckResult(stateBroken, "the bridge has no uplink, while that of %s has one", reference.host)
	case path != pathUnknown && reference.otherPath > path && subject.otherPath > reference.otherPath:
		// They are on two sides of a cut, and the side of reference works less well.
		return newCheckResult(stateSuspect, "%s, while each has a better path to another host", symptom)
	case path != pathUnknown && reference.otherPath > path:
		return newCheckResult(stateBroken, "%s, while %s has a better path to another host", symptom, reference.host)
	case subject.otherPath == pathComplete && (path == pathUnknown || reference.otherPath != pathUnknown):
		return checkResult{State: stateVerified}
	case path == pathUnknown && subject.otherPath != pathUnknown && subject.otherPath < subject.BestPath:
		return newCheckResult(stateSuspect, "%s between %s and its peers, unlike earlier", subject.otherPath, subject.host)
	case path == pathUnknown || reference.IsIsolated:
	case path < max(subject.BestPath, reference.BestPath):
		return newCheckResult(stateSuspect, "%s, unlike earlier", symptom)
	case isPartial && (subject.otherPath != path || reference.otherPath != path):
		return checkResult{State: stateSuspect, Reason: symptom}
	}
	return checkResult{State: stateUnverified, Reason: symptom}
}
