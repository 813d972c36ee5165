package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

func readFault(value field, cluster Cluster) Fault {
	fields := value.getMapping("at", "phase", "every", "action", "target", "peer", "latency", "duration")
	fault := Fault{
		Line:  value.line,
		At:    fields["at"].readDuration(0),
		Phase: readChoice(fields["phase"], "", PhasePrepare, PhasePrecopy, PhasePaused, PhaseCommit, PhaseReplay),
		Every: fields["every"].readInteger(1, 1, math.MaxInt32),
		Action: readChoice(fields["action"].require(), ActionKill,
			ActionKill, ActionPowerOff, ActionPause, ActionWipe, ActionRollback, ActionPartition, ActionDelay),
		Target:   readTarget(fields["target"].require(), cluster),
		Peer:     readTarget(fields["peer"], cluster),
		Latency:  fields["latency"].readPositiveDuration(),
		Duration: fields["duration"].require().readDuration(0),
	}

	switch hasTime := fields["at"].isPresent(); {
	case hasTime && fault.Phase != "":
		fields["at"].recordError("a fault has either at or phase, not both")
	case !hasTime && fault.Phase == "":
		value.recordError("a fault needs either at or phase")
	case hasTime && fields["every"].isPresent():
		fields["every"].recordError("this key needs phase instead of at")
	}
	for _, option := range []struct {
		value     field
		isApplied bool
	}{{fields["peer"], fault.Action.IsLinkAction()}, {fields["latency"], fault.Action == ActionDelay}} {
		if option.isApplied && !option.value.isPresent() {
			option.value.recordError("action %s requires this key", fault.Action)
		} else if !option.isApplied && option.value.isPresent() {
			option.value.recordError("this key does not apply to action %s", fault.Action)
		}
	}
	if fault.Phase == "" {
		rejectAttemptTarget(fields["target"], fault.Target)
		rejectAttemptTarget(fields["peer"], fault.Peer)
	}
	if fault.Peer == fault.Target && fault.Target.Selector != SelectAll {
		fields["peer"].recordError("%s is also the target", fault.Peer)
	}
	if (fault.Action == ActionWipe || fault.Action == ActionRollback) && fault.Target.Role == RoleHost {
		fields["target"].recordError("action %s needs a node with a disk, and %s is a host; use power_off", fault.Action, fault.Target)
	}
	return fault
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
		role := Role(prefix)
		switch text {
		case "source", "destination":
			return Target{Role: RoleHost, Selector: Selector(text)}, true
		case "store/all", "controller/all", "controller/leader":
			return Target{Role: role, Selector: Selector(suffix)}, true
		}
		index, err := strconv.Atoi(suffix)
		isRole := slices.Contains(Roles, role)
		return Target{Role: role, Selector: SelectIndex, Index: index}, isRole && err == nil && index >= 0 && index < cluster.GetNodeCount(role)
	})
}
