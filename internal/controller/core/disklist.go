package core

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/text"
	"drainless/internal/rpc/nodepb"
)

// detachTimeout is how long a DetachDisk call waits for a guest.
const detachTimeout = 30 * time.Second

const (
	diskPlugged   = apiv1.PlugState_PLUG_STATE_UNSPECIFIED
	diskAttaching = apiv1.PlugState_PLUG_STATE_ATTACHING
	diskDetaching = apiv1.PlugState_PLUG_STATE_DETACHING
)

// AttachDisk implements the operator API.
func (c *Core) AttachDisk(request *apiv1.AttachDiskRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) error {
		d, err := apicall.FindByName(&c.disksByName, "disk", request.DiskName)
		switch {
		case err != nil:
			return err
		case d.vm != nil:
			return apicall.NewStateError("disk %q is attached to VM %q", d.Name, d.vm.Spec.Name)
		case v.Spec.GetStandin() != nil && !request.Overwrite:
			return apicall.NewStateError("VM %q is a stand-in, whose test workload would destroy the data of disk %q; set overwrite to allow that", v.Spec.Name, d.Name)
		case !d.IsIncomplete:
			if err := d.ensureNoImageTransfer(); err != nil {
				return err
			}
		}
		vmPermit, err := authorizeDiskChange(c, v)
		if err != nil {
			return err
		}
		if v.IsActive && c.getOwnerReport(v).GetGuestState() == apiv1.GuestState_GUEST_STATE_SUSPENDED {
			return apicall.NewStateError("VM %q is suspended, and would not find the disk when it wakes; `vm migrate %[1]s` wakes it, or attach the disk after `vm stop %[1]s --force`", v.Spec.Name)
		}
		spec := newSpecWithDisk(v, d, request)
		if err := c.validateSpecLimits(withoutGroup(spec)); err != nil {
			return err
		}
		if err := c.config.ValidateSpec(spec); err != nil {
			return apicall.NewInvalidError("VM %q: %v", spec.Name, err)
		}
		diskPermit, err := d.ledger.Authorize(grants.ForGrant)
		if err = cmp.Or(err, d.ledger.EnsureImportComplete()); err != nil {
			return err
		}
		if !v.IsActive {
			v.grants.AdmitDisk(vmPermit, diskPermit, d.ledger)
		} else if reason := d.DescribeFenceWait(); reason != "" && !c.isInFirstVerification(d) {
			return apicall.NewStateError("%s", reason)
		} else if err := v.grants.AdmitDiskWhileRunning(vmPermit, diskPermit, d.ledger); err != nil {
			return err
		}
		replaceDisks(c, v, spec)
		return nil
	})
	return c.newVMQuery(vmID, true, func(v *vm) (bool, error) {
		index := v.findDiskByName(request.DiskName)
		if index < 0 || v.Spec.Disks[index].PlugState == diskDetaching && (!v.IsActive || v.Stop != nil) {
			return false, status.Errorf(codes.Aborted, "disk %q is not attached: %s", request.DiskName, cmp.Or(v.Reason, "the VM has ended, or the disk was detached meanwhile"))
		}
		if v.Spec.Disks[index].PlugState == diskPlugged || !v.mayRun() {
			return true, nil
		}
		return false, checkOwnerReachable(c, v)
	}), err
}

// withoutGroup is for the validation of a VM that needs no further room in its group.
func withoutGroup(spec *apiv1.VmSpec) *apiv1.VmSpec {
	spec = proto.CloneOf(spec)
	spec.Group = ""
	return spec
}

func newSpecWithDisk(v *vm, d *disk, request *apiv1.AttachDiskRequest) *apiv1.VmSpec {
	spec := proto.CloneOf(v.Spec)
	first := &apiv1.DiskSpec{QueueCount: defaultQueueCount, QueueDepth: defaultQueueDepth}
	if len(spec.Disks) > 0 { // Release 0.4.0 could leave a VM without a disk.
		first = spec.Disks[0]
	}
	added := &apiv1.DiskSpec{Name: d.Name, QueueCount: cmp.Or(request.QueueCount, first.QueueCount), QueueDepth: cmp.Or(request.QueueDepth, first.QueueDepth)}
	if d.fillDiskSpec(added); spec.GetQemu() != nil && len(spec.Disks) > 0 {
		spec.HasDiskBridge, added.BridgeSlot = true, 1
		for slices.ContainsFunc(spec.Disks, func(other *apiv1.DiskSpec) bool { return other.BridgeSlot == added.BridgeSlot }) {
			added.BridgeSlot++
		}
	}
	if v.IsActive {
		added.PlugState = diskAttaching
	}
	spec.Disks = append(spec.Disks, added)
	return spec
}

// DetachDisk implements the operator API.
func (c *Core) DetachDisk(request *apiv1.DetachDiskRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) error {
		index := v.findDiskByName(request.DiskName)
		switch {
		case index < 0:
			return status.Errorf(codes.NotFound, "VM %q has no disk %.100q", v.Spec.Name, request.DiskName)
		case v.IsActive && v.Spec.Disks[index].PlugState == diskDetaching:
			return nil
		case index == 0:
			// After a restore, only that disk's replicas know every host that may run the VM.
			return apicall.NewStateError("disk %q is the first one of VM %q, which keeps it for life; to replace it, run `vm stop %[2]s`, then `vm delete %[2]s`, which keeps the disks, "+
				"and then `vm create %[2]s` with `--attach` for each disk, the new one first", request.DiskName, v.Spec.Name)
		case v.IsActive && v.Spec.Disks[index].BridgeSlot == 0:
			return apicall.NewStateError("only a disk that `vm attach` has given to a QEMU VM can leave while that runs; detach disk %q after `vm stop %s`", request.DiskName, v.Spec.Name)
		}
		if _, err := authorizeDiskChange(c, v); err != nil {
			return err
		}
		switch changingIndex := v.findChangingDisk(); {
		case !v.IsActive && (!v.mayHaveUnfencedCopy() || !c.canFenceDisks(v)):
			dropDisk(c, v, index)
		case changingIndex >= 0 && changingIndex != index:
			return apicall.NewStateError("disk %q of VM %q is still being detached", v.Spec.Disks[changingIndex].Name, v.Spec.Name)
		default:
			v.setPlugState(index, diskDetaching)
		}
		return nil
	})
	deadline := c.clock.Now().Add(detachTimeout)
	return c.newVMQuery(vmID, true, func(v *vm) (bool, error) {
		switch index := v.findDiskByName(request.DiskName); {
		case index < 0:
			return true, nil
		case !v.disks[index].isDetaching():
			return false, status.Errorf(codes.Aborted, "the detachment of disk %q was cancelled, as by a start of VM %q", request.DiskName, v.Spec.Name)
		case c.canFenceDisks(v):
			if c.clock.IsDeadlineReached(deadline) {
				return false, status.Errorf(codes.Aborted, "a host that was confirmed down may still write to disk %q, which leaves once it is fenced, unless the VM is started first: %s; if it has no quorum, %s",
					request.DiskName, v.disks[index].fence.describeWait(), grants.QuorumRemedy)
			}
		case !v.mayRun() && v.Start == nil && v.Stop == nil:
			return false, status.Errorf(codes.Aborted, "VM %q is only presumed to have ended; disk %q leaves after its next start, or when the command is repeated after `vm stop %[1]s`", v.Spec.Name, request.DiskName)
		case c.clock.IsDeadlineReached(deadline):
			return false, status.Errorf(codes.Aborted, "VM %q has not released disk %q within %s; the disk leaves once it does", v.Spec.Name, request.DiskName, detachTimeout)
		}
		c.scheduleReconcile(v, deadline)
		return false, checkOwnerReachable(c, v)
	}), err
}

// checkOwnerReachable accepts a VM without an owner, as in a handoff.
func checkOwnerReachable(c *Core, v *vm) error {
	if owner := c.getOwner(v); owner != nil && owner.IsUnreachable() {
		return status.Errorf(codes.Aborted, "host %s is disconnected; it continues the change of VM %q once it is back", owner.Name, v.Spec.Name)
	}
	return nil
}

// authorizeDiskChange requires that v is known to be stopped, or runs and can change its disks.
func authorizeDiskChange(c *Core, v *vm) (permit grants.Permit, err error) {
	name := v.Spec.Name
	switch {
	case v.Spec.GetLibvirt() != nil:
		err = apicall.NewStateError("libvirt owns the definition of VM %q", name)
	case v.attempt != nil || v.Start != nil || v.Stop != nil:
		err = apicall.NewStateError("VM %q is starting, stopping or migrating; its disks can change afterwards", name)
	case !v.IsActive && !c.isKnownStopped(v):
		err = apicall.NewStateError("VM %q is not known to be stopped; its disks can change after `vm stop %[1]s`", name)
	case !v.IsActive:
	case v.Spec.GetQemu() == nil:
		err = apicall.NewStateError("VM %q is a stand-in VM; its disks can change after `vm stop %[1]s`", name)
	case !v.Spec.HasDiskBridge:
		err = apicall.NewStateError("VM %q has booted without a bridge for further disks; it gets one at `vm reboot %[1]s`", name)
	case c.getOwnerReport(v).GetState() != copyRunning:
		err = apicall.NewStateError("host %s does not report VM %q as running", v.Owner.Host, name)
	case v.findChangingDisk() >= 0:
		err = apicall.NewStateError("disk %q of VM %q is still being attached or detached", v.Spec.Disks[v.findChangingDisk()].Name, name)
	}
	if err != nil {
		return permit, err
	}
	return v.grants.Authorize(grants.ForGrant)
}

// isKnownStopped reports whether no copy of v may run, so that its hardware can change.
func (c *Core) isKnownStopped(v *vm) bool {
	return !v.mayUseDisks() && (!v.HasUnconfirmedCopy || !v.IsLost) && c.findClaimant(v) == nil && c.areCopiesRecorded(v)
}

func (v *vm) findDiskByName(name string) int {
	return slices.IndexFunc(v.Spec.Disks, func(spec *apiv1.DiskSpec) bool { return spec.Name == name })
}

// findChangingDisk returns the index of the one disk with a PlugState, or -1.
func (v *vm) findChangingDisk() int {
	return slices.IndexFunc(v.Spec.Disks, func(spec *apiv1.DiskSpec) bool { return spec.PlugState != diskPlugged })
}

// isDetaching requires that d has a VM.
func (d *disk) isDetaching() bool {
	index := d.vm.Spec.FindDisk(d.Id)
	return index >= 0 && d.vm.Spec.Disks[index].PlugState == diskDetaching
}

func (v *vm) setPlugState(index int, state apiv1.PlugState) {
	spec := proto.CloneOf(v.Spec)
	spec.Disks[index].PlugState = state
	v.edit().Spec = spec
}

func dropDisk(c *Core, v *vm, index int) {
	spec := proto.CloneOf(v.Spec)
	spec.Disks = slices.Delete(spec.Disks, index, index+1)
	replaceDisks(c, v, spec)
}

// replaceDisks gives v a spec whose disks all have records, and belong to no other VM.
func replaceDisks(c *Core, v *vm, spec *apiv1.VmSpec) {
	for _, d := range v.disks {
		d.vm, d.fence = nil, nil
		c.config.Sink.Notify(Topic{DiskID: d.Id})
	}
	v.disks = nil
	var ledgers []*grants.Ledger
	for _, diskSpec := range spec.ListStoreDisks() {
		d := c.disks[diskSpec.Id]
		d.vm, v.disks, ledgers = v, append(v.disks, d), append(ledgers, d.ledger)
	}
	v.grants.ReplaceDisks(ledgers)
	v.edit().Spec = spec
}

// finishDiskChange completes a change that the last copy of v has left open. A copy whose end is only presumed
// may still write to a detaching disk, so that one stays until the next copy, or a store node, has fenced it.
func finishDiskChange(c *Core, v *vm) {
	index := v.findChangingDisk()
	switch {
	case index < 0 || v.mayRun() || v.Start.GetTarget() != nil:
	case v.Spec.Disks[index].PlugState == diskAttaching:
		v.setPlugState(index, diskPlugged)
	case v.grants.IsStale() || c.findClaimant(v) != nil:
	case !v.mayHaveUnfencedCopy() || c.canFenceDisks(v) && c.ensureDiskFenced(v.disks[index]):
		dropDisk(c, v, index)
	}
}

// prepareDisksForBoot precedes the grant of a cold start.
func prepareDisksForBoot(v *vm) {
	// A running VM cannot release a disk on the root bus, and its detachment would block every other change of disks.
	if index := v.findChangingDisk(); index >= 0 && v.Spec.Disks[index].BridgeSlot == 0 {
		v.setPlugState(index, diskPlugged)
	}
	if v.Spec.GetQemu() != nil && !v.Spec.HasDiskBridge {
		spec := proto.CloneOf(v.Spec)
		spec.HasDiskBridge = true
		v.edit().Spec = spec
	}
}

// advanceDiskChange makes the owner's copy and the record of v agree on its disks.
func advanceDiskChange(c *Core, v *vm, h *host) {
	report := h.reports[v.Spec.Id]
	if h != c.getOwner(v) || report.GetState() != copyRunning || report.GrantNumber != v.Owner.GrantNumber {
		return
	}
	switch index := v.findChangingDisk(); {
	case !v.hasReportedDisks(report):
		// Only a restore makes them differ, and an open attempt is then one that has ended since.
		if reply := c.ensureDescription(v, h); c.verifyGrants(v, h, reply) {
			c.adoptHardware(v, h, reply.Assignment)
		}
	case index < 0 || v.attempt != nil:
	case v.Spec.Disks[index].PlugState == diskAttaching:
		advanceAttachment(c, v, h, index)
	case report.IsHeld || !v.HasUnconfirmedCopy: // An earlier boot may write to the disk until this one holds it.
		advanceDetachment(c, v, h, index)
	}
}

func advanceAttachment(c *Core, v *vm, h *host, index int) {
	permit, err := v.grants.Authorize(grants.ForGrant)
	if c.waitForGrants(v, err) {
		return
	}
	spec := v.Spec.Disks[index]
	call := v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.AddDisk, Number: spec.Id})
	call.SendRequest(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_AddDisk{AddDisk: &nodepb.AddDisk{
			VmId: v.Spec.Id, GrantNumber: v.Owner.GrantNumber, Spec: spec, Assignment: v.grants.SignOwnerGrant(permit, v.disks[index].ledger),
		}}}
	})
	switch {
	case call.HasSucceeded():
		v.setPlugState(index, diskPlugged)
	case call.Reply != nil:
		v.edit().Reason = text.TruncateReason("could not attach disk " + spec.Name + ": " + call.Reply.Error)
		v.setPlugState(index, diskDetaching)
		advanceDetachment(c, v, h, index)
	}
}

func advanceDetachment(c *Core, v *vm, h *host, index int) {
	d := v.disks[index]
	call := v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.RemoveDisk, Number: d.Id})
	call.SendUntilSuccess(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_RemoveDisk{RemoveDisk: &nodepb.RemoveDisk{VmId: v.Spec.Id, GrantNumber: v.Owner.GrantNumber, DiskId: d.Id}}}
	})
	if !call.HasSucceeded() {
		return
	}
	if err := v.grants.SaveDetachedState(d.ledger, call.Reply.StoreState); err != nil {
		c.config.Logger.Warn("ignoring a host's store state", "host", h.Name, "error", err)
	}
	v.grants.RecordDetachment(d.ledger)
	dropDisk(c, v, index)
}

// isChangingDisks reports whether a command that changes the disks of v awaits its reply, which takes a bounded time.
func (v *vm) isChangingDisks() bool {
	return v.calls.HasUnanswered(calls.AddDisk) || v.calls.HasUnanswered(calls.RemoveDisk)
}
