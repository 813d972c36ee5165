package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

func readFault(value field, cluster Cluster) Fault {
	fields := value.getMapping("at", "phase", "every", "action", "target", "peer", "latency", "duration")
	planned := Fault{
		Line:  value.line,
		At:    fields["at"].readDuration(0),
		Phase: readChoice(fields["phase"], "", fault.Phases...),
		Every: fields["every"].readInteger(1, 1, math.MaxInt32),
		Action: readChoice(fields["action"].require(), ActionKill,
			ActionKill, ActionPowerOff, ActionPause, ActionWipe, ActionRollback, ActionPartition, ActionDelay, ActionRemove),
		Target:   readTarget(fields["target"].require(), cluster),
		Peer:     readTarget(fields["peer"], cluster),
		Latency:  fields["latency"].readPositiveDuration(),
		Duration: fields["duration"].require().readDuration(0),
	}

	switch hasTime := fields["at"].isPresent(); {
	case hasTime && planned.Phase != "":
		fields["at"].recordError("a fault has either at or phase, not both")
	case !hasTime && planned.Phase == "":
		value.recordError("a fault needs either at or phase")
	case hasTime && fields["every"].isPresent():
		fields["every"].recordError("this key needs phase instead of at")
	}
	for _, option := range []struct {
		value     field
		isApplied bool
	}{{fields["peer"], planned.Action.IsLinkAction()}, {fields["latency"], planned.Action == ActionDelay}} {
		if option.isApplied && !option.value.isPresent() {
			option.value.recordError("action %s requires this key", planned.Action)
		} else if !option.isApplied && option.value.isPresent() {
			option.value.recordError("this key does not apply to action %s", planned.Action)
		}
	}
	if planned.Phase == "" {
		rejectAttemptTarget(fields["target"], planned.Target)
		rejectAttemptTarget(fields["peer"], planned.Peer)
	}
	if planned.Peer == planned.Target && planned.Target.Selector != SelectAll {
		fields["peer"].recordError("%s is also the target", planned.Peer)
	}
	if (planned.Action == ActionWipe || planned.Action == ActionRollback) && planned.Target.Role == pki.RoleHost {
		fields["target"].recordError("action %s needs a node with a disk, and %s is a host; use power_off", planned.Action, planned.Target)
	}
	if planned.Action == ActionRemove && planned.Target.Role != pki.RoleStore {
		fields["target"].recordError("action remove needs a store node, and %s is not one", planned.Target)
	}
	return planned
}

func rejectAttemptTarget(value field, target Target) {
	if target.Selector == SelectSource || target.Selector == SelectDestination {
		value.recordError("%s refers to an attempt, so the fault needs phase instead of at", target)
	}
}

func readTarget(value field, cluster Cluster) Target {
	expectation := fmt.Sprintf(
		"one of source, destination, host/N (0 to %d), store/N (0 to %d), store/all, controller/N (0 to %d), controller/leader, controller/all",
		cluster.HostCount-1, cluster.StoreCount-1, cluster.ControllerCount-1)
	return readScalar(value, Target{}, expectation, func(text string) (Target, bool) {
		text = strings.ToLower(text)
		prefix, suffix, _ := strings.Cut(text, "/")
		role := pki.Role(prefix)
		switch text {
		case "source", "destination":
			return Target{Role: pki.RoleHost, Selector: Selector(text)}, true
		case "store/all", "controller/all", "controller/leader":
			return Target{Role: role, Selector: Selector(suffix)}, true
		}
		index, err := strconv.Atoi(suffix)
		isRole := slices.Contains(Roles, role)
		return Target{Role: role, Selector: SelectIndex, Index: index}, isRole && err == nil && index >= 0 && index < cluster.GetNodeCount(role)
	})
}
