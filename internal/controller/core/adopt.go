package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/text"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// A VM that was created after a backup has no record once etcd is restored. Until the record is rebuilt
// from its host's assignment, it has a placeholder in Core.unknownVMs with only its id and its reporters.

const (
	// adoptionRetryDelay is how often a refused assignment is checked against the records again.
	adoptionRetryDelay = 5 * time.Second
	// maxRenamedPrefixLength leaves room for an id in a name of the maximum length.
	maxRenamedPrefixLength = 46
)

func (c *Core) getOrAddUnknownVM(vmID uint64) *vm {
	if c.unknownVMs[vmID] == nil {
		v := &vm{Vm: &record.Vm{Spec: &apiv1.VmSpec{Id: vmID}}, isUnknown: true}
		c.unknownVMs[vmID], v.calls = v, c.dispatcher.NewSet(vmID, waveVM{c, v})
	}
	return c.unknownVMs[vmID]
}

// findUnknownVM returns the placeholder whose id is name, unless a VM has that name, or nil.
func (c *Core) findUnknownVM(name string) *vm {
	vmID, err := strconv.ParseUint(name, 16, 64)
	if v, _ := c.vmsByName.Get(name); v != nil || err != nil {
		return nil
	}
	return c.unknownVMs[vmID]
}

func (v *vm) hasHeldCopy() bool {
	return slices.ContainsFunc(v.reporters, func(h *host) bool { return ownership.IsHeldAfterDamage(h.reports[v.Spec.Id]) })
}

// stopHeldCopies ends the copies of an unknown VM whose hosts have a damaged record. They cannot be adopted, and only
// an operator can tell that nobody needs them.
func (c *Core) stopHeldCopies(placeholder *vm, wait bool) Query[*apiv1.Vm] {
	placeholder.stopsHeldCopies = true
	c.vmQueue.Push(placeholder)
	sessions := map[*host]Session{}
	holders := slices.Clone(placeholder.reporters)
	for _, h := range holders {
		sessions[h] = h.link.GetSession()
	}
	return Query[*apiv1.Vm]{Topics: []Topic{{VMID: placeholder.Spec.Id}}, Poll: func() (*apiv1.Vm, bool, error) {
		view := &apiv1.Vm{Spec: &apiv1.VmSpec{Id: placeholder.Spec.Id, Name: text.FormatID(placeholder.Spec.Id)}, State: apiv1.VmState_VM_STATE_STOPPED}
		for _, h := range holders {
			if h.link.GetSession() != sessions[h] {
				return nil, true, status.Errorf(codes.Aborted, "%s has disconnected, so its copy may remain; repeat the command once it has connected", h.Name)
			}
		}
		if placeholder.hasHeldCopy() {
			view.State = apiv1.VmState_VM_STATE_STOPPING
			return view, !wait, nil
		}
		if adopted := c.vms[placeholder.Spec.Id]; adopted != nil {
			return nil, true, status.Errorf(codes.Aborted, "another copy of the VM was adopted as %q; `vm stop %[1]s --force` ends it", adopted.Spec.Name)
		}
		if index := slices.IndexFunc(placeholder.reporters, func(h *host) bool { return hasRightToRun(h.reports[placeholder.Spec.Id]) }); index >= 0 {
			return nil, true, status.Errorf(codes.Aborted, "the copies with a damaged record have ended, but %s still runs %s", placeholder.reporters[index].Name, c.describeVM(placeholder.Spec.Id))
		}
		return view, true, nil
	}}
}

// reconcileUnknownVM adopts the VM from the first host that has the right to run it and a valid assignment.
func (c *Core) reconcileUnknownVM(placeholder *vm) {
	vmID := placeholder.Spec.Id
	defer placeholder.calls.DropUnrequired()
	if placeholder.stopsHeldCopies {
		c.config.Sink.Notify(Topic{VMID: vmID})
	}
	for _, h := range placeholder.reporters {
		report := h.reports[vmID]
		if c.hasTombstone(vmID) && hasCopy(report) && c.ensureDeletedCopyEnds(placeholder, h) {
			continue
		}
		if report.GetState() == nodepb.CopyState_COPY_STATE_STARTING {
			// Nothing will complete this start, and its disks wait for it.
			placeholder.calls.EnsureRevocation(&h.link, report.GrantNumber+1, false, orphanCleanupDelay)
		}
		if placeholder.stopsHeldCopies && ownership.IsHeldAfterDamage(report) {
			placeholder.calls.EnsureStop(&h.link, report.GrantNumber, &record.StopRequest{Force: true})
		}
		if !hasRightToRun(report) {
			continue
		}
		reply := c.ensureDescription(placeholder, h)
		if reply == nil {
			continue
		}
		err := c.adoptVM(placeholder, h, reply.Assignment)
		if err == nil {
			break
		}
		c.protectGrantedDisks(placeholder, h, reply.Assignment)
		if reason := text.TruncateReason(err.Error()); reason != placeholder.Reason {
			placeholder.Reason = reason
			c.config.Logger.Warn("a VM that has no record cannot be adopted", "host", h.Name, "vm_id", text.FormatID(vmID), "reason", reason)
			c.surveyEarlierUsers(placeholder, h)
		}
		c.scheduleReconcile(placeholder, c.clock.Now().Add(adoptionRetryDelay))
	}
	if len(placeholder.reporters) == 0 {
		placeholder.isDeleted = true
		delete(c.unknownVMs, vmID)
	}
}

// ensureDeletedCopyEnds stops the copy of a deleted VM on h, and reports whether it does. It spares one whose grant
// its first disk has not had: records from before the deletion have started that copy, and later ones were restored since.
func (c *Core) ensureDeletedCopyEnds(placeholder *vm, h *host) bool {
	report := h.reports[placeholder.Spec.Id]
	if hasRightToRun(report) {
		reply := c.ensureDescription(placeholder, h)
		if reply == nil {
			return false
		}
		if specs, assignments := reply.Assignment.GetSpec().GetDisks(), reply.Assignment.GetDisks(); len(specs) > 0 && len(assignments) > 0 {
			firstID := specs[0].Id
			first := c.disks[firstID]
			mayBeLater := first != nil && first.ledger.GetRecordedNumber() < report.GrantNumber || first == nil && c.mayBeRevived(firstID)
			if mayBeLater && c.isGrantOfCopy(assignments[0].Grant, firstID, h, report) {
				return false
			}
		}
	}
	placeholder.calls.EnsureRevocation(&h.link, report.GrantNumber+1, true, 0)
	placeholder.calls.EnsureStop(&h.link, report.GrantNumber, &record.StopRequest{Force: true})
	return true
}

// mayBeRevived reports whether a deleted disk may have had a user under the records of an earlier backup.
func (c *Core) mayBeRevived(diskID uint64) bool {
	if !c.hasRestoredTombstone(diskID) {
		return c.tombstones.Get(diskID).GetIsWithdrawn()
	}
	exists, absentNames := c.storage.FindOrphanDisk(diskID)
	return exists || absentNames != nil
}

// ensureDescription asks h for the assignment of its copy. It returns nil until h has replied with success.
func (c *Core) ensureDescription(v *vm, h *host) *nodepb.CommandReply {
	k := v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.Describe, Number: getDescriptionNumber(h.reports[v.Spec.Id])})
	k.SendUntilSuccess(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_Describe{Describe: &nodepb.DescribeCopy{VmId: v.Spec.Id}}}
	})
	if !k.HasSucceeded() {
		c.scheduleReconcile(v, k.CreateTime.Add(arrivalDelay))
		return nil
	}
	return k.Reply
}

// waitForDescription makes v wait, and reports that it does, while a copy may yet become the owner, so that no
// stop, start or attempt may take the VM to have none. A host that does not answer delays them by arrivalDelay.
func (c *Core) waitForDescription(v *vm) bool {
	for k := range v.calls.ScanRequired {
		if k.Kind == calls.Describe && k.Reply == nil && !c.clock.IsDeadlineReached(k.CreateTime.Add(arrivalDelay)) && !c.isClaimOverdue(v, c.hosts[k.Link.HostName]) {
			v.wait = lifecycle.NewWait(lifecycle.WaitForHost, k.Link.HostName+" reports a copy of the VM, and has yet to show its grant")
			c.schedulePoll(v, blockedStartInterval)
			return true
		}
	}
	return false
}

// isGrantOfCopy reports whether token is a signed grant of diskID for the copy in report, on this boot of h.
func (c *Core) isGrantOfCopy(token []byte, diskID uint64, h *host, report *nodepb.CopyReport) bool {
	expected := vdisk.Grant{Disk: vdisk.ID(diskID), Number: report.GrantNumber, Host: h.Name, BootID: h.BootId, Attempt: report.AttemptId}
	grant, err := vdisk.VerifyToken[vdisk.Grant](c.config.Verifier, token)
	expected.Scope = grant.Scope
	return err == nil && grant == expected && (grant.Scope.VM == 0 || grant.Scope.VM == report.VmId)
}

// adoptVM writes the records of a VM and its disks in one group, and moves the placeholder's reporters to it.
func (c *Core) adoptVM(placeholder *vm, h *host, assignment *nodepb.Assignment) error {
	report := h.reports[placeholder.Spec.Id]
	spec, settings := proto.CloneOf(cmp.Or(assignment.GetSpec(), &apiv1.VmSpec{})), extractSettings(assignment)
	spec.Pool, spec.Group = settings.Pool, settings.Group
	if spec.Id != report.VmId {
		return fmt.Errorf("the assignment has VM id %s and grants for %d of %d disks", text.FormatID(spec.Id), len(assignment.GetDisks()), len(spec.ListStoreDisks()))
	}
	if err := c.validateSpecLimits(spec); err != nil {
		return err
	}
	missing, err := c.verifyDisks(placeholder, h, spec, assignment.GetDisks())
	if err = cmp.Or(err, c.config.ValidateSpec(spec), validateSettings(settings)); err != nil {
		return err
	}
	if !c.ensureProofOfRelease(placeholder, h, assignment) {
		return errors.New("another host may still run it, and no replica has the fence of this copy")
	}
	testhook.MarkBranch("controller.adopted_vm")
	if _, isTaken := c.vmsByName.Get(spec.Name); isTaken {
		spec.Name = formatUniqueName(spec.Name, spec.Id)
	}
	highestNumber := c.acquireDisks(spec, missing, report.GrantNumber)
	v := c.addVM(writes.Edit(c.writes, &record.Vm{
		Spec: spec, CreateUnixNs: c.clock.Now().UnixNano(), IsActive: true, Owner: h.getFacts(placeholder).GetHolder(),
		Labels: settings.Labels, MaxPauseNs: settings.MaxPauseNs, MaxThrottle: settings.MaxThrottle, AutoRestart: settings.AutoRestart,
	}))
	c.attachDisks(v)
	v.grants.ApplyReportedNumber(highestNumber)
	for _, d := range v.disks {
		copySettingsToVM(c, d)
	}
	c.config.Logger.Warn("a host runs a VM that had no record; adopting it", "vm", spec.Name, "host", h.Name, "grant", report.GrantNumber)
	v.reporters, placeholder.reporters = placeholder.reporters, nil
	for _, reporter := range v.reporters {
		c.recordCopyReport(v, reporter, reporter.reports[spec.Id])
	}
	return nil
}

func formatUniqueName(name string, id uint64) string {
	return name[:min(len(name), maxRenamedPrefixLength)] + "-" + text.FormatID(id)
}
