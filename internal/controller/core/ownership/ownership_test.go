package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	bootID   = 1
	starting = nodepb.CopyState_COPY_STATE_STARTING
	running  = nodepb.CopyState_COPY_STATE_RUNNING
	released = nodepb.CopyState_COPY_STATE_RELEASED
	loaded   = nodepb.CopyState_COPY_STATE_LOADED
)

// The attempt of each grant has ten times its number as its id.
func newHolder(name string, grantNumber uint32) *record.Holder {
	return &record.Holder{Host: name, BootId: bootID, GrantNumber: grantNumber, AttemptId: 10 * uint64(grantNumber)}
}

func newEmptyHost(name string) Host {
	return Host{Host: &record.Host{Name: name, BootId: bootID}, IsConnected: true}
}

func newHost(name string, state nodepb.CopyState, grantNumber uint32) Host {
	h := newEmptyHost(name)
	h.Report = &nodepb.CopyReport{State: state, GrantNumber: grantNumber, AttemptId: 10 * uint64(grantNumber)}
	return h
}

func disconnectHost(h Host) Host { return Host{Host: h.Host} }

func confirmHostDown(h Host) Host {
	h.IsConfirmedDown = true
	return disconnectHost(h)
}

func rebootHost(h Host) Host {
	h.BootId++
	return h
}

func addSignedGrants(h Host) Host {
	h.HasSignedGrants = true
	return h
}

// newVM returns a VM whose last copy was on host a under grant 4.
func newVM(fields *record.Vm) *record.Vm {
	vm := &record.Vm{Owner: newHolder("a", 4), LastGrantNumber: 4}
	proto.Merge(vm, fields)
	return vm
}

// newAttempt returns an attempt from host a to host b under grant 5.
func newAttempt(fields *record.Attempt, outcome apiv1.AttemptOutcome) *record.Attempt {
	fields.SourceBootId, fields.DestinationBootId = bootID, bootID
	fields.Migration = &apiv1.Migration{Id: 50, Source: "a", Destination: "b", GrantNumber: 5}
	if outcome != 0 {
		fields.Migration.Result = &apiv1.AttemptResult{Outcome: outcome, Reason: "reported"}
	}
	return fields
}

func TestDecide(t *testing.T) {
	var (
		active, lost  = newVM(&record.Vm{IsActive: true}), newVM(&record.Vm{IsLost: true})
		stopped       = newVM(&record.Vm{StoppedGrantNumber: 4})
		retained      = newVM(&record.Vm{IsActive: true, FailedGrants: &record.GrantRange{FirstNumber: 5, LastNumber: 7}})
		claimant      = addSignedGrants(newHost("b", running, 6))
		attempt       = newAttempt(&record.Attempt{}, 0)
		owner         = newHost("a", running, 4)
		ignored, kept = CopyDecision{}, CopyDecision{Action: Keep}
		accepted      = CopyDecision{AcceptedClaim, Keep}
		unproven      = CopyDecision{Claim: UnprovenClaim}
		newStartingVM = func(presumedDownHosts ...string) *record.Vm {
			return newVM(&record.Vm{LastGrantNumber: 5, Start: &record.StartRequest{Target: newHolder("b", 5), PresumedDownHosts: presumedDownHosts}})
		}
		newScopedVM = func(hosts ...string) *record.Vm {
			return newVM(&record.Vm{StoppedGrantNumber: 4, StopScope: &record.StopScope{StoppedGrantNumber: 4, Hosts: hosts}})
		}
	)
	for name, test := range map[string]struct {
		vm        *record.Vm
		attempt   *record.Attempt
		hosts     []Host
		endReason string
		copies    []CopyDecision
	}{
		"the owner runs it":             {active, nil, []Host{owner}, "", []CopyDecision{kept}},
		"the owner has released it":     {active, attempt, []Host{newHost("a", released, 4)}, "", []CopyDecision{kept}},
		"the owner is disconnected":     {active, nil, []Host{disconnectHost(owner)}, "", []CopyDecision{ignored}},
		"the owner is confirmed down":   {active, nil, []Host{confirmHostDown(newEmptyHost("a"))}, "a was confirmed down", []CopyDecision{ignored}},
		"the owner has a new boot":      {active, nil, []Host{rebootHost(newEmptyHost("a"))}, "a has rebooted", []CopyDecision{ignored}},
		"the owner reports no copy":     {active, nil, []Host{newEmptyHost("a")}, "a no longer has the VM", []CopyDecision{ignored}},
		"the destination awaits Commit": {active, attempt, []Host{owner, newHost("b", loaded, 5)}, "", []CopyDecision{kept, kept}},
		"the destination runs it": {
			active, attempt, []Host{newHost("a", released, 4), newHost("b", running, 5)}, "", []CopyDecision{kept, accepted},
		},
		"the destination reports after the source": {
			active, attempt, []Host{newEmptyHost("a"), newHost("b", running, 5)}, "a no longer has the VM", []CopyDecision{ignored, accepted},
		},
		"another boot claims the attempt's grant": {
			active, attempt, []Host{owner, rebootHost(newHost("b", running, 5))}, "", []CopyDecision{kept, {UnprovenClaim, Keep}},
		},
		"an unrecorded grant has no proof": {active, nil, []Host{owner, newHost("b", running, 9)}, "", []CopyDecision{kept, unproven}},
		"an unrecorded grant has proof": {
			active, nil, []Host{owner, addSignedGrants(newHost("b", running, 9))}, "", []CopyDecision{{Action: Stop}, accepted},
		},
		"the higher of two proven grants comes first": {
			lost, nil, []Host{addSignedGrants(newHost("c", running, 9)), addSignedGrants(newHost("b", running, 8))}, "", []CopyDecision{accepted, {Action: Stop}},
		},
		"the higher of two proven grants comes last": {
			lost, nil, []Host{addSignedGrants(newHost("b", running, 8)), addSignedGrants(newHost("c", running, 9))}, "", []CopyDecision{{AcceptedClaim, Stop}, accepted},
		},
		"an earlier copy still runs":        {active, nil, []Host{owner, newHost("b", running, 3)}, "", []CopyDecision{kept, {Action: Stop}}},
		"an earlier copy is still released": {active, nil, []Host{owner, newHost("b", released, 3)}, "", []CopyDecision{kept, {Action: Discard}}},
		"a closed attempt has left a copy":  {active, nil, []Host{owner, newHost("b", loaded, 5)}, "", []CopyDecision{kept, {Action: Revoke}}},
		"a lost copy returns unreplaced":    {lost, nil, []Host{owner}, "", []CopyDecision{accepted}},
		"a copy returns after a stop":       {stopped, nil, []Host{owner}, "", []CopyDecision{{Action: Stop}}},
		"a copy returns in a stop's scope":  {newScopedVM("a"), nil, []Host{owner}, "", []CopyDecision{{Action: Stop}}},
		"a copy returns outside that scope": {newScopedVM("c"), nil, []Host{owner}, "", []CopyDecision{accepted}},
		"a start is in progress":            {newStartingVM(), nil, []Host{newHost("b", starting, 5)}, "", []CopyDecision{ignored}},
		"a start has succeeded":             {newStartingVM(), nil, []Host{newHost("b", running, 5)}, "", []CopyDecision{accepted}},
		"a failed grant beside the owner":   {retained, nil, []Host{owner, claimant}, "", []CopyDecision{kept, {Action: Stop}}},
		"a failed grant without the owner's report": {
			retained, nil, []Host{disconnectHost(owner), claimant}, "", []CopyDecision{ignored, ignored},
		},
		"other records have reused failed grants": {
			retained, nil, []Host{rebootHost(newEmptyHost("a")), addSignedGrants(newHost("c", released, 5)), claimant},
			"a has rebooted", []CopyDecision{ignored, {AcceptedClaim, Discard}, accepted},
		},
		"a copy returns before a start is sent": {
			newStartingVM(), nil, []Host{owner, newHost("b", starting, 5)}, "", []CopyDecision{accepted, {Action: Revoke}},
		},
		"a copy returns after a start presumed it down": {
			newStartingVM("a"), nil, []Host{owner, newHost("b", starting, 5)}, "", []CopyDecision{{Action: Stop}, ignored},
		},
	} {
		t.Run(name, func(t *testing.T) {
			vm, attempt := proto.CloneOf(test.vm), proto.CloneOf(test.attempt)
			require.Equal(t, Decision{test.endReason, test.copies}, Decide(vm, attempt, test.hosts))
			require.True(t, proto.Equal(test.vm, vm) && proto.Equal(test.attempt, attempt), "Decide has changed a record")
		})
	}
}

func TestFindOutcome(t *testing.T) {
	const (
		handedOver = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED
		discarded  = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED
	)
	newMovedVM := func(name string, grantNumber uint32) *record.Vm {
		return newVM(&record.Vm{IsActive: true, Owner: newHolder(name, grantNumber)})
	}
	lost, destination := newVM(&record.Vm{Reason: "it ended"}), newEmptyHost("b")
	for name, test := range map[string]struct {
		vm          *record.Vm
		attempt     *record.Attempt
		destination Host
		expected    Outcome
	}{
		"the disks are held": {
			newMovedVM("b", 5), newAttempt(&record.Attempt{HasArrived: true, IsHeld: true}, handedOver), destination,
			Outcome{State: apiv1.MigrationState_MIGRATION_STATE_COMPLETED},
		},
		"the disks are not held yet": {newMovedVM("b", 5), newAttempt(&record.Attempt{HasArrived: true}, handedOver), destination, Outcome{}},
		"the copy ended before it held the disks": {
			lost, newAttempt(&record.Attempt{HasArrived: true}, handedOver), destination,
			Outcome{State: abandoned, Reason: "it ended before its disks were held"},
		},
		"the source rolled back": {
			newMovedVM("a", 4), newAttempt(&record.Attempt{}, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK), destination,
			Outcome{State: apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, Reason: "reported"},
		},
		"a later grant has run": {
			newMovedVM("c", 6), newAttempt(&record.Attempt{}, 0), destination,
			Outcome{State: abandoned, Reason: "the VM has since run on c under grant 6"},
		},
		"the destination runs an earlier grant": {
			newMovedVM("b", 4), newAttempt(&record.Attempt{}, discarded), destination,
			Outcome{State: abandoned, Reason: "the VM has since run on b under grant 4"},
		},
		"the destination may run it unreported": {
			lost, newAttempt(&record.Attempt{}, handedOver), destination,
			Outcome{State: abandoned, Reason: "b lost the VM after the handoff", IsUndelivered: true, NeedsRevocation: true},
		},
		"the destination has rebooted": {
			lost, newAttempt(&record.Attempt{}, discarded), rebootHost(newEmptyHost("b")),
			Outcome{State: abandoned, Reason: "reported", IsUndelivered: true},
		},
		"the destination is confirmed down": {
			lost, newAttempt(&record.Attempt{}, 0), confirmHostDown(newEmptyHost("b")),
			Outcome{State: abandoned, Reason: "it ended", IsUndelivered: true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, FindOutcome(test.vm, test.attempt, test.destination.Host))
		})
	}
}
