package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/cells"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/text"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	defaultQueueCount = 8
	defaultQueueDepth = 128
	maxDisksPerVM     = apiv1.MaxDiskCount
	maxVCPUCount      = 1024
	maxMemoryBytes    = 1 << 46
	maxSpecBytes      = 16 << 10
	// guestCallTimeout bounds how long ControlGuest retries a VM that does not answer.
	guestCallTimeout    = 30 * time.Second
	guestCallRetryDelay = 100 * time.Millisecond
)

func (c *Core) findVM(name string) (*vm, error) { return apicall.FindByName(&c.vmsByName, "VM", name) }

// mutateVM applies mutate once to the VM with name, and returns the VM's id.
func (c *Core) mutateVM(requestID uint64, name string, mutate func(*vm) error) (uint64, error) {
	return c.requests.ApplyOnce(requestID, func() (uint64, error) {
		v, err := c.findVM(name)
		if err != nil {
			return 0, err
		}
		c.vmQueue.Push(v)
		return v.Spec.Id, mutate(v)
	})
}

// newVMQuery returns the VM, after checkDone has reported true or an error if wait is set.
func (c *Core) newVMQuery(vmID uint64, wait bool, checkDone func(*vm) (bool, error)) Query[*apiv1.Vm] {
	return Query[*apiv1.Vm]{Topics: []Topic{{VMID: vmID}}, Poll: func() (*apiv1.Vm, bool, error) {
		v := c.vms[vmID]
		if v == nil {
			return nil, true, status.Error(codes.NotFound, "the VM has been deleted")
		}
		if wait {
			if isDone, err := checkDone(v); !isDone || err != nil {
				return nil, false, err
			}
		}
		return c.buildVMView(v), true, nil
	}}
}

func checkStarted(v *vm) (bool, error) {
	if v.Start == nil && v.state != apiv1.VmState_VM_STATE_RUNNING && checkStartable(v.Spec) == nil {
		return false, status.Errorf(codes.Aborted, "VM %q did not start: %s", v.Spec.Name, cmp.Or(v.Reason, "it was stopped"))
	}
	return v.Start == nil, nil
}

// CreateVM implements the operator API.
func (c *Core) CreateVM(request *apiv1.CreateVmRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		spec, err := c.completeSpec(request.Spec)
		if err = cmp.Or(err, validateSettings(&nodepb.VmSettings{Labels: request.Labels, MaxPauseNs: request.MaxPauseNs, MaxThrottle: request.MaxThrottle})); err != nil {
			return 0, err
		}
		if h := c.hosts[request.Host]; h != nil && spec.Pool == "" {
			spec.Pool = h.Labels[machine.PoolLabel]
		}
		value := &record.Vm{Spec: spec, CreateUnixNs: c.clock.Now().UnixNano(), AutoRestart: request.AutoRestart, Labels: request.Labels, MaxPauseNs: request.MaxPauseNs, MaxThrottle: request.MaxThrottle}
		unplaced := c.newVM(value)
		startErr := checkStartable(spec)
		switch {
		case startErr == nil:
			err = c.checkPlacement(unplaced, request.Host)
		case request.AutoRestart || request.Host != "":
			err = startErr
		}
		if err != nil {
			return 0, err
		}
		var diskKey *cells.Key
		if index := slices.IndexFunc(spec.Disks, func(diskSpec *apiv1.DiskSpec) bool { return diskSpec.Id != 0 }); index >= 0 {
			diskKey = new(c.disks[spec.Disks[index].Id].GetCellKey())
		}
		spec.Id = c.scheduler.NewVMID(&unplaced.schedule, request.Host, diskKey)
		for _, diskSpec := range spec.Disks {
			if diskSpec.Id == 0 {
				diskSpec.Id = c.createDisk(0, diskSpec.Name, diskSpec.SizeBytes, spec.Id).Id
			}
		}
		v := c.addVM(value)
		c.attachDisks(v)
		v.grants.ContinueDiskCounters()
		c.ensureVariablesDisk(v)
		if startErr == nil {
			c.requestStart(v, request.Host)
		}
		return spec.Id, nil
	})
	return c.newVMQuery(vmID, request.Wait, checkStarted), err
}

// validateSpecLimits checks the part of a spec that names no other object than its group.
func (c *Core) validateSpecLimits(spec *apiv1.VmSpec) error {
	if err := apicall.ValidateName("VM", spec.GetName()); err != nil {
		return err
	}
	switch {
	case spec.MemoryBytes == 0 || spec.MemoryBytes > maxMemoryBytes:
		return apicall.NewInvalidError("memory_bytes is %d, expected 1 to %d", spec.MemoryBytes, uint64(maxMemoryBytes))
	case spec.VcpuCount > maxVCPUCount:
		return apicall.NewInvalidError("vcpu_count is %d, expected at most %d", spec.VcpuCount, maxVCPUCount)
	case len(spec.Disks) == 0 || len(spec.Disks) > maxDisksPerVM:
		return apicall.NewInvalidError("the VM has %d disks, expected 1 to %d", len(spec.Disks), maxDisksPerVM)
	case proto.Size(spec) > maxSpecBytes:
		return apicall.NewInvalidError("the spec has %d bytes, expected at most %d", proto.Size(spec), maxSpecBytes)
	}
	return c.scheduler.ValidateGroup(spec.Group)
}

// completeSpec validates a requested spec, and returns a copy with its defaults
// and with the ids and sizes of its existing disks.
func (c *Core) completeSpec(requested *apiv1.VmSpec) (*apiv1.VmSpec, error) {
	if _, exists := c.vmsByName.Get(requested.GetName()); exists {
		return nil, status.Errorf(codes.AlreadyExists, "VM %q already exists", requested.Name)
	}
	if err := c.validateSpecLimits(requested); err != nil {
		return nil, err
	}
	spec := proto.CloneOf(requested)
	spec.Id, spec.UefiVariablesDisk, spec.VcpuCount = 0, nil, cmp.Or(spec.VcpuCount, 1)
	spec.HasDiskBridge = false
	spec.GetQemu().SetDefaults()
	for index, diskSpec := range spec.Disks {
		diskSpec.Id, diskSpec.Name = 0, cmp.Or(diskSpec.Name, fmt.Sprintf("%s-%d", spec.Name, index))
		diskSpec.InitialSizeBytes, diskSpec.MaxIops, diskSpec.MaxBytesPerSecond, diskSpec.Revision = 0, 0, 0, 0
		diskSpec.BridgeSlot, diskSpec.PlugState = 0, diskPlugged
		diskSpec.QueueCount, diskSpec.QueueDepth = cmp.Or(diskSpec.QueueCount, defaultQueueCount), cmp.Or(diskSpec.QueueDepth, defaultQueueDepth)
		if slices.ContainsFunc(spec.Disks[:index], func(other *apiv1.DiskSpec) bool { return other.Name == diskSpec.Name }) {
			return nil, apicall.NewInvalidError("the VM names disk %q twice", diskSpec.Name)
		}
		if diskSpec.SizeBytes != 0 {
			if err := c.validateNewDisk(diskSpec.Name, diskSpec.SizeBytes); err != nil {
				return nil, err
			}
			continue
		}
		d, err := apicall.FindByName(&c.disksByName, "disk", diskSpec.Name)
		if err != nil {
			return nil, err
		}
		if d.vm != nil {
			return nil, apicall.NewStateError("disk %q is attached to VM %q", d.Name, d.vm.Spec.Name)
		}
		_, err = d.ledger.Authorize(grants.ForGrant)
		if err = cmp.Or(err, d.ledger.EnsureImportComplete()); err != nil {
			return nil, err
		}
		d.fillDiskSpec(diskSpec)
	}
	if err := c.config.ValidateSpec(spec); err != nil {
		return nil, apicall.NewInvalidError("VM %q: %v", spec.Name, err)
	}
	return spec, cmp.Or(c.checkVariablesDiskFits(spec), c.completeNICs(spec))
}

// checkPlacement refuses a request at once if no host, or not the requested one, can take the VM.
func (c *Core) checkPlacement(v *vm, requestedName string) error {
	if requestedName == "" {
		if _, err := c.scheduler.ChooseHost(&v.schedule, "", nil); err != nil {
			return status.Error(codes.ResourceExhausted, err.Error())
		}
		return nil
	}
	h, err := c.findHost(requestedName)
	switch {
	case err != nil:
		return err
	case h.IsUnreachable():
		return apicall.NewStateError("host %s is disconnected", h.Name)
	case h.IsOutOfService():
		return apicall.NewStateError("host %s is cordoned", h.Name)
	}
	if err := c.scheduler.CheckHostCapacity(h.schedule, &v.schedule); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return nil
}

// StartVM implements the operator API.
func (c *Core) StartVM(request *apiv1.StartVmRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) (err error) {
		if request.Host != "" {
			if _, err := c.findHost(request.Host); err != nil {
				return err
			}
		}
		switch a := v.attempt; {
		case checkStartable(v.Spec) != nil:
			return checkStartable(v.Spec)
		case v.Stop != nil:
			return apicall.NewStateError("VM %q is stopping", request.Name)
		case len(v.Spec.Disks) == 0: // Release 0.4.0 could leave such a VM.
			return apicall.NewStateError("VM %q has no disk; `vm attach %[1]s DISK` gives it one", request.Name)
		case v.Start != nil || c.getOwnerReport(v).GetState() == copyRunning:
			v.grants.AllowStart()
			return nil
		case a != nil && a.source.reports[v.Spec.Id].GetState() == copyReleased:
			return apicall.NewStateError("VM %q is paused by migration %s; `migration resolve %s --restart` discards that copy and starts it",
				request.Name, text.FormatID(a.Id), text.FormatID(a.Id))
		case !v.IsActive && a == nil:
			err = cmp.Or(v.grants.EnsureImportsComplete(), c.checkPlacement(v, request.Host))
		}
		if err == nil {
			c.requestStart(v, request.Host)
		}
		return err
	})
	return c.newVMQuery(vmID, request.Wait, checkStarted), err
}

// DeleteVM implements the operator API.
func (c *Core) DeleteVM(request *apiv1.DeleteVmRequest) (Query[*apiv1.DeleteVmResponse], error) {
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) error {
		// After a restore, another VM may use a disk. Only a deletion that keeps the disks then ends.
		isBlocked := !v.mayRun() && v.Stop.GetDeleteDisks() && v.wait.Reason == lifecycle.WaitForGrants
		if v.Stop.GetDeleteVm() && v.Stop.DeleteDisks != request.DeleteDisks && !isBlocked {
			return apicall.NewStateError("VM %q is already being deleted with delete_disks=%t, which cannot change", request.Name, v.Stop.DeleteDisks)
		}
		if !request.Force && (v.IsActive || v.Start != nil || v.attempt != nil) {
			return apicall.NewStateError("VM %q is not stopped; stop it first, or use force", request.Name)
		}
		if !request.Force && v.grants.IsStale() {
			reason, remedy := c.explainStaleness(v)
			return apicall.NewStateError("VM %q is not known to be stopped: %s; %s", request.Name, reason, remedy)
		}
		if err := c.checkDisksDeletable(v); err != nil && request.DeleteDisks {
			return err
		}
		if !request.Force {
			if _, err := v.grants.AuthorizeStop(request.DeleteDisks); err != nil {
				return err
			}
		}
		c.requestStop(v)
		stop := v.edit().Stop
		stop.Force, stop.Restart, stop.DeleteVm, stop.DeleteDisks = true, false, true, request.DeleteDisks
		return nil
	})
	var stop *record.StopRequest
	if v := c.vms[vmID]; v != nil {
		stop = v.Stop
	}
	return Query[*apiv1.DeleteVmResponse]{Topics: []Topic{{VMID: vmID}}, Poll: func() (*apiv1.DeleteVmResponse, bool, error) {
		if request.DeleteDisks && stop != nil && !stop.DeleteDisks {
			return nil, true, status.Errorf(codes.Aborted, "a later deletion of VM %q has kept its disks", request.Name)
		}
		if v := c.vms[vmID]; v != nil && !v.Stop.GetDeleteVm() {
			return nil, true, apicall.NewStateError("VM %q was stopped and not deleted: %s", request.Name, v.Reason)
		}
		return &apiv1.DeleteVmResponse{}, c.vms[vmID] == nil, nil
	}}, err
}

// checkDisksDeletable returns an error if a disk that would be deleted with v has a snapshot.
func (c *Core) checkDisksDeletable(v *vm) error {
	for _, d := range v.disks {
		if err := c.Snapshots.CheckDiskDeletion(d.Id, d.Name); err != nil && !d.isDetaching() {
			return err
		}
	}
	return nil
}

// GetVM implements the operator API.
func (c *Core) GetVM(request *apiv1.GetVmRequest) (*apiv1.Vm, error) {
	v, err := c.findVM(request.Name)
	if err != nil {
		return nil, err
	}
	return c.buildVMView(v), nil
}

// ListVMs implements the operator API.
func (c *Core) ListVMs(request *apiv1.ListVmsRequest) (*apiv1.ListVmsResponse, error) {
	index, err := c.selectListedVMs(request)
	if err != nil {
		return nil, err
	}
	views, token, err := apicall.ListPage(index, request.Page, request.NamePrefix, func(v *vm) *apiv1.Vm {
		switch {
		case len(request.States) > 0 && !slices.Contains(request.States, v.shownState):
		case request.Host != "" && c.getShownHost(v) != c.hosts[request.Host]:
		case request.LastHost != "" && request.LastHost != v.Owner.GetHost():
		case !apiv1.HasLabels(v.Labels, request.Labels):
		default:
			return c.buildVMView(v)
		}
		return nil
	})
	return &apiv1.ListVmsResponse{Vms: views, NextPageToken: token}, err
}

// selectListedVMs returns an index, by name, of a superset of the VMs that match request.
func (c *Core) selectListedVMs(request *apiv1.ListVmsRequest) (index *btree.Map[string, *vm], err error) {
	for _, name := range []string{request.Host, request.LastHost} {
		if name != "" && c.hosts[name] == nil {
			return nil, status.Errorf(codes.NotFound, "host %.100q does not exist", name)
		}
	}
	var vms []*vm
	switch {
	case request.LostInWaveId != 0:
		vms, err = c.listLostVMs(request.LostInWaveId)
	case request.Host != "":
		for _, bound := range c.hosts[request.Host].schedule.ListVMs() {
			vms = append(vms, c.vms[bound.Spec.Id])
		}
	default:
		return &c.vmsByName, nil
	}
	index = &btree.Map[string, *vm]{}
	for _, v := range vms {
		index.Set(v.Spec.Name, v)
	}
	return index, err
}

// ControlGuest implements the operator API. It repeats the command on each new
// owner or session, and after an error, since a migration may be the cause.
func (c *Core) ControlGuest(request *apiv1.ControlGuestRequest) (query Query[*apiv1.GuestStatus], err error) {
	v, err := c.findVM(request.Name)
	if err != nil {
		return query, err
	}
	if _, ok := apiv1.GuestAction_name[int32(request.Action)]; !ok {
		return query, apicall.NewInvalidError("action %d is unknown", request.Action)
	}
	if err := c.checkConsoleInput(v, request); err != nil {
		return query, err
	}
	deadline := c.clock.Now().Add(guestCallTimeout)
	k := v.calls.NewCall(calls.Key{})
	lastError := "its host has not answered"
	var consoleLogID uint64
	poll := func() (*apiv1.GuestStatus, bool, error) {
		if k.Reply != nil && k.Reply.Error == "" {
			result := cmp.Or(k.Reply.GuestStatus, &apiv1.GuestStatus{})
			c.saveConsoleResult(request, result)
			if request.Action == apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE {
				result.ConsoleLogId = consoleLogID
			}
			return result, true, nil
		}
		if result, err := c.findConsoleResult(v, request); result != nil || err != nil {
			return result, true, err
		}
		reason, _ := c.explainVM(v)
		c.scheduleReconcile(v, deadline)
		switch {
		case v.isDeleted || !v.IsActive && v.attempt == nil && v.Start == nil:
			return nil, true, apicall.NewStateError("VM %q is not running: %s", request.Name, cmp.Or(reason, "it is stopped"))
		case c.clock.IsDeadlineReached(deadline):
			return nil, true, apicall.NewStateError("VM %q has not answered within %s: %s", request.Name, guestCallTimeout, cmp.Or(reason, lastError))
		case k.Reply != nil:
			lastError = k.Reply.Error
			if retryTime := k.ReplyTime.Add(guestCallRetryDelay); !c.clock.IsDeadlineReached(retryTime) {
				c.scheduleReconcile(v, retryTime)
				return nil, false, nil
			}
			k = v.calls.NewCall(calls.Key{})
		}
		if owner := c.getOwner(v); owner != nil {
			if k.Link != &owner.link && k.WasEverSent() && len(request.ConsoleInput) > 0 {
				// Only the previous owner knows whether the guest has had this input.
				if k.IsSent() {
					return nil, false, nil
				}
				return nil, true, status.Errorf(codes.Aborted, "%s has disconnected, so VM %q may or may not have received the input", k.Link.HostName, request.Name)
			}
			if k.Link != &owner.link {
				k = v.calls.NewCall(calls.Key{Link: &owner.link, Kind: calls.ControlGuest})
			}
			k.SendRequest(func() *nodepb.HostCommand {
				c.saveConsoleRequest(v, request)
				consoleLogID = v.getConsoleLogID()
				return &nodepb.HostCommand{Body: &nodepb.HostCommand_ControlGuest{ControlGuest: &nodepb.ControlCopy{
					VmId: v.Spec.Id, Action: request.Action, RequestId: request.RequestId, ConsoleOffset: request.ConsoleOffset, ConsoleInput: request.ConsoleInput,
				}}}
			})
			c.writes.Flush()
		}
		return nil, false, nil
	}
	return Query[*apiv1.GuestStatus]{Topics: []Topic{{VMID: v.Spec.Id}}, Poll: poll}, nil
}

// listLostVMs returns the VMs that are lost now, and last ran on a host of the wave or one that it has touched.
func (c *Core) listLostVMs(waveID uint64) ([]*vm, error) {
	isSelected, err := c.scheduler.NewLossFilter(waveID)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(c.vmsByName.Values(), func(v *vm) bool {
		return v.state != apiv1.VmState_VM_STATE_LOST || v.Owner == nil || !isSelected(v.Owner.Host)
	}), nil
}
