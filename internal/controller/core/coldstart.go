package core

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"

	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/ownership"

	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	maxStartFailureCount = 8
	maxStartBackoff      = 4 * time.Second
	// blockedStartInterval is how often a start looks again at hosts that it waits for.
	blockedStartInterval = 200 * time.Millisecond
)

// requestStart is for an operator's order.
func (c *Core) requestStart(v *vm, requestedHost string) {
	v.grants.AllowStart()
	c.queueStart(v, requestedHost)
}

func (c *Core) queueStart(v *vm, requestedHost string) {
	if v.Move != nil {
		v.edit().Move, v.edit().Reason = nil, "a start has replaced the request to migrate"
	}
	v.edit().Start = &record.StartRequest{RequestedHost: requestedHost}
	v.retryTime = time.Time{}
	c.vmQueue.Push(v)
}

// advanceStart runs a cold start of a VM that has no active copy and no open attempt:
// a new grant, a binding answer from every host that might run the VM, then StartCopy.
func (c *Core) advanceStart(v *vm) {
	start := v.Start
	if index := slices.IndexFunc(v.disks, func(d *disk) bool { return d.IsDeleted() }); index >= 0 {
		// The command may be on its way, and the start must not be reported as failed if its copy runs.
		if c.revokeStartTarget(v) {
			v.edit().Reason = v.disks[index].DescribeWait()
			c.abandonStart(v)
		}
		return
	}
	if err := checkStartable(v.Spec); err != nil && start.RequestedHost == "" {
		v.edit().Reason = status.Convert(err).Message()
		c.abandonStart(v)
		return
	}
	permit, err := v.grants.Authorize(grants.ForGrant)
	if c.waitForGrants(v, err) {
		return
	}
	if v.grants.NeedsManualStart() {
		v.edit().Reason = "a start was cancelled: " + outdatedRecordReason
		c.abandonStart(v)
		return
	}
	if err := v.grants.EnsureImportsComplete(); err != nil {
		if v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, status.Convert(err).Message()); v.grants.HasImageTransfer() {
			c.schedulePoll(v, blockedStartInterval)
		} else {
			// A pending start would refuse the import that completes the disk.
			v.edit().Reason, v.wait = v.wait.Message, lifecycle.Wait{}
			c.abandonStart(v)
		}
		return
	}
	if start.Target == nil && (c.waitForUnreportedHosts(v) || c.waitForVariablesDisk(v) || !c.chooseStartTarget(v, permit)) {
		return
	}
	target := c.getOrAddHost(start.Target.Host)
	if target.hasLostBoot(start.Target.BootId) {
		v.edit().HasUnconfirmedCopy = v.HasUnconfirmedCopy || target.IsConfirmedDown
		c.failStart(v, target.Name+" rebooted or was confirmed down during the start")
		return
	}
	if !c.clearRequiredHosts(v, target) {
		return
	}
	if v.Owner == nil && slices.ContainsFunc(v.disks, func(d *disk) bool { return !d.IsInstalled() }) {
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, "waiting for the store nodes to create the disks")
		return
	}

	k := v.calls.Ensure(calls.Key{Link: &target.link, Kind: calls.Start, Number: start.Target.AttemptId + uint64(len(start.RequiredHosts))})
	k.SendRequest(func() *nodepb.HostCommand {
		for _, name := range start.RequiredHosts {
			if c.hosts[name].IsConfirmedDown {
				v.edit().Start.PresumedDownHosts = sliceset.Add(start.PresumedDownHosts, name)
				v.edit().HasUnconfirmedCopy = true
			}
		}
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_Start{
			Start: &nodepb.StartCopy{Assignment: v.buildAssignment(permit, start.Target, ""), ClearedHosts: slices.Clone(start.RequiredHosts)},
		}}
	})
	if k.Reply != nil {
		c.applyStartReply(v, k.Reply)
	}
}

func (c *Core) chooseStartTarget(v *vm, permit grants.Permit) bool {
	start := v.Start
	if !c.isSchedulingEnabled {
		c.scheduler.ParkUnplacedVM(&v.schedule, "the leader is waiting for the hosts to report")
		return false
	}
	if !c.clock.IsDeadlineReached(v.retryTime) {
		c.scheduleReconcile(v, v.retryTime)
		return false
	}
	target, err := c.scheduler.ChooseStartHost(&v.schedule)
	if err != nil && !c.isWarm {
		// A host that can take the VM may not have reported yet.
		v.wait = lifecycle.NewWait(lifecycle.WaitForPlacement, err.Error())
		c.schedulePoll(v, blockedStartInterval)
		return false
	} else if err != nil {
		c.failStart(v, err.Error())
		return false
	}
	prepareDisksForBoot(v)
	c.ensureVariablesDisk(v)
	v.edit().Start.Target = v.grants.IssueGrant(permit, target.GetRecord(), c.newID())
	v.edit().StartGrantNumber = start.Target.GrantNumber
	v.grants.ConfirmDisks()
	if v.Owner != nil && !v.grants.HasOwnerReportedEnd() {
		v.edit().Start.RequiredHosts = sliceset.Add(start.RequiredHosts, v.Owner.Host)
	}
	// The next VM must see this one's memory as used.
	c.updateIndexes(v)
	return true
}

// clearRequiredHosts reports whether no host but target can still run the VM.
func (c *Core) clearRequiredHosts(v *vm, target *host) bool {
	isCleared := true
	for _, name := range v.Start.RequiredHosts {
		h := c.getOrAddHost(name)
		if h == target || h.IsConfirmedDown || v.calls.EnsureRevocation(&h.link, v.Start.Target.GrantNumber, false, 0).HasSucceeded() {
			continue
		}
		isCleared = false
		v.wait = lifecycle.NewWait(lifecycle.WaitForHost, fmt.Sprintf("%s might run the VM and has given no binding answer", name))
		if !h.IsConnected() {
			// h is not bound to the VM, so its return or confirm-down does not queue it.
			c.schedulePoll(v, blockedStartInterval)
		}
	}
	return isCleared
}

// maxRequiredHostCount keeps the VM's record, with a new record for each of those hosts,
// within one request to etcd. A replica lists at most 256 holders.
const maxRequiredHostCount = 2048

func (c *Core) applyStartReply(v *vm, reply *nodepb.CommandReply) {
	start := v.Start
	v.grants.ApplyRefusal(start.Target.GrantNumber, reply.HighestGrantNumber)
	requiredCount := len(start.RequiredHosts)
	if count := requiredCount + len(reply.UnclearedHosts); len(reply.UnclearedHosts) > 0 && count > maxRequiredHostCount {
		c.failStart(v, fmt.Sprintf("the start on %s failed: it says that %d hosts might run the VM, expected at most %d", start.Target.Host, count, maxRequiredHostCount))
		return
	}
	for _, name := range reply.UnclearedHosts {
		if apicall.ValidateName("host", name) == nil {
			v.edit().Start.RequiredHosts = sliceset.Add(start.RequiredHosts, name)
		}
	}
	if len(start.RequiredHosts) > requiredCount {
		testhook.MarkBranch("controller.uncleared_hosts")
		c.vmQueue.Push(v)
		return
	}
	// A success would have followed a report that ended the start.
	if reply.HighestGrantNumber == 0 && v.Owner.GetGrantNumber() < start.Target.GrantNumber {
		// A repeated start whose copy has already run and ended is refused as stale.
		v.grants.SkipUnusedGrant(start.Target.GrantNumber)
	}
	c.failStart(v, fmt.Sprintf("the start on %s failed: %s", start.Target.Host, text.TruncateReason(reply.Error)))
}

// failStart gives up the current target. The next try takes a new grant.
func (c *Core) failStart(v *vm, reason string) {
	start := v.Start
	if start.Target != nil {
		v.edit().Start.RequiredHosts = sliceset.Add(start.RequiredHosts, start.Target.Host)
		v.edit().Start.FailedHost, v.edit().Start.Target = start.Target.Host, nil
	}
	v.edit().Reason = reason
	v.retryTime = c.clock.Now().Add(c.getBackoff(start.FailureCount, maxStartBackoff))
	if v.edit().Start.FailureCount++; start.FailureCount == maxStartFailureCount {
		c.config.Logger.Warn("a cold start has failed", "vm", v.Spec.Name, "reason", reason)
		c.abandonStart(v)
	}
	c.vmQueue.Push(v)
}

// revokeStartTarget reports whether no target of a pending start can use its grant any more.
func (c *Core) revokeStartTarget(v *vm) bool {
	target := v.Start.GetTarget()
	if target == nil {
		return true
	}
	h := c.getOrAddHost(target.Host)
	if !h.hasLostBoot(target.BootId) {
		k := v.calls.EnsureRevocation(&h.link, target.GrantNumber+1, false, 0)
		if !k.HasSucceeded() {
			return false
		}
		if k.Reply.IsGrantUnused {
			v.grants.SkipUnusedGrant(target.GrantNumber)
		}
	}
	v.edit().HasUnconfirmedCopy = v.HasUnconfirmedCopy || h.IsConfirmedDown
	return true
}

func (c *Core) abandonStart(v *vm) {
	if len(v.Start.PresumedDownHosts) > 0 {
		v.supersedePresumedDownCopies()
	}
	v.edit().Start = nil
	c.vmQueue.Push(v)
}

// supersedePresumedDownCopies keeps the copies on v.Start.PresumedDownHosts superseded once
// v.Start is gone. A copy under the last grant has no successor, so it can still become the owner.
func (v *vm) supersedePresumedDownCopies() {
	if ownership.GetStopScope(v.Vm) == nil {
		v.edit().StopScope = &record.StopScope{OtherHostsGrantNumber: v.StoppedGrantNumber}
	}
	for _, name := range v.Start.PresumedDownHosts {
		v.edit().StopScope.Hosts = sliceset.Add(v.StopScope.Hosts, name)
	}
	v.edit().StoppedGrantNumber = max(v.StoppedGrantNumber, v.LastGrantNumber-1)
	v.edit().StopScope.StoppedGrantNumber = v.StoppedGrantNumber
}
