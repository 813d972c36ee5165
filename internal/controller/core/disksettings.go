package core

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Lower limits would make a guest time its requests out.
const (
	minIOPSLimit       = 10
	minThroughputLimit = 1 << 20
)

// UpdateDisk implements the operator API.
func (c *Core) UpdateDisk(request *apiv1.UpdateDiskRequest) (Query[*apiv1.Disk], error) {
	diskID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		d, err := apicall.FindByName(&c.disksByName, "disk", request.Name)
		if err != nil {
			return 0, err
		}
		if err := cmp.Or(d.checkLimits(request), d.checkGrowth(c, request.SizeBytes), c.storage.CheckGrowthLayout(d.Disk, request.SizeBytes)); err != nil {
			return 0, err
		}
		if request.SizeBytes != nil && *request.SizeBytes != d.SizeBytes {
			if err := d.ensureNoImageTransfer(); err != nil {
				return 0, err
			}
		}
		if request.MaxIops != nil {
			writes.Set(c.writes, d.Disk.Disk, &d.MaxIops, *request.MaxIops)
		}
		if request.MaxBytesPerSecond != nil {
			writes.Set(c.writes, d.Disk.Disk, &d.MaxBytesPerSecond, *request.MaxBytesPerSecond)
		}
		if request.SizeBytes != nil {
			c.storage.RequestGrowth(d.Disk, *request.SizeBytes)
		}
		copySettingsToVM(c, d)
		return d.Id, nil
	})
	return Query[*apiv1.Disk]{Topics: []Topic{{DiskID: diskID}}, Poll: func() (*apiv1.Disk, bool, error) {
		d := c.disks[diskID]
		if d == nil {
			return nil, true, status.Errorf(codes.NotFound, "disk %q has been deleted", request.Name)
		}
		if isDone, err := checkSettingsApplied(c, d, request.GetSizeBytes()); !isDone || err != nil {
			return nil, false, err
		}
		return d.buildView(), true, nil
	}}, err
}

func (d *disk) checkLimits(request *apiv1.UpdateDiskRequest) error {
	switch iops, throughput := request.GetMaxIops(), request.GetMaxBytesPerSecond(); {
	case d.hasUEFIVariables():
		return apicall.NewStateError("disk %q has the UEFI variables of its VM, and no settings", d.Name)
	case iops != 0 && iops < minIOPSLimit:
		return apicall.NewInvalidError("max_iops is %d, expected at least %d, or zero for no limit", iops, minIOPSLimit)
	case throughput != 0 && throughput < minThroughputLimit:
		return apicall.NewInvalidError("max_bytes_per_second is %d, expected at least %d, or zero for no limit", throughput, minThroughputLimit)
	}
	return nil
}

// checkGrowth accepts a nil sizeBytes.
func (d *disk) checkGrowth(c *Core, sizeBytes *uint64) error {
	switch {
	case sizeBytes == nil || *sizeBytes == d.SizeBytes:
	case *sizeBytes%vdisk.BlockBytes != 0 || *sizeBytes > maxDiskBytes:
		return apicall.NewInvalidError("size_bytes is %d, expected a multiple of %d up to %d", *sizeBytes, vdisk.BlockBytes, uint64(maxDiskBytes))
	case *sizeBytes < max(d.SizeBytes, d.RequestedBytes):
		return apicall.NewStateError("disk %q has or is growing to %d bytes, and cannot shrink to %d", d.Name, max(d.SizeBytes, d.RequestedBytes), *sizeBytes)
	case d.IsIncomplete:
		return apicall.NewStateError("disk %q has an import or clone that has not completed", d.Name)
	case d.vm != nil && d.vm.Spec.GetLibvirt() != nil && d.vm.mayUseDisks():
		return apicall.NewStateError("libvirt runs VM %q; disk %q can grow once it has stopped", d.vm.Spec.Name, d.Name)
	case d.DescribeWait() != "" && !c.isInFirstVerification(d):
		return apicall.NewStateError("%s", d.DescribeWait())
	}
	return nil
}

// checkSettingsApplied reports whether d has sizeBytes, and its guest the settings. An error leaves them pending.
func checkSettingsApplied(c *Core, d *disk, sizeBytes uint64) (bool, error) {
	if d.SizeBytes < sizeBytes {
		if c.isInFirstVerification(d) {
			c.clock.Schedule(c.clock.Now().Add(firstVerificationTimeout), func() { c.config.Sink.Notify(Topic{DiskID: d.Id}) })
		} else if reason := d.DescribeWait(); reason != "" && c.isWarm {
			return false, status.Errorf(codes.Aborted, "%s; the disk grows once it has one", reason)
		}
		return false, nil
	}
	if user := c.findUnadoptedUser(d.Id); user != nil {
		return false, status.Errorf(codes.Aborted, "the guest that uses disk %q gets its settings once it is adopted: %s", d.Name, user.Reason)
	}
	v := d.vm
	switch {
	case v == nil || v.getDiskRevision() == 0:
		return true, nil
	case v.IsActive:
	case v.attempt != nil || v.Start.GetTarget() != nil:
		return false, nil // Its next copy may have been granted with the earlier settings.
	case v.grants.IsStale():
		reason, _ := c.explainStaleness(v)
		return false, status.Errorf(codes.Aborted, "VM %q gets the settings of disk %q once it is found or started: %s", v.Spec.Name, d.Name, reason)
	default:
		return true, c.checkNoClaimant(v)
	}
	owner := c.getOwner(v)
	if owner.IsUnreachable() {
		return false, status.Errorf(codes.Aborted, "host %s is disconnected; VM %q gets the settings of disk %q once it is back", owner.Name, v.Spec.Name, d.Name)
	}
	call := v.calls.Find(calls.Key{Link: &owner.link, Kind: calls.ConfigureDisks, Number: v.getDiskRevision()})
	if call != nil && call.Reply.GetError() != "" {
		return false, status.Errorf(codes.Aborted, "host %s has yet to apply the settings of disk %q, and keeps trying: %s", owner.Name, d.Name, call.Reply.Error)
	}
	return call != nil && call.HasSucceeded(), nil
}

// copySettingsToVM replaces the spec of the disk's VM, which commands and views share.
func copySettingsToVM(c *Core, d *disk) {
	if d.vm == nil {
		return
	}
	spec := proto.CloneOf(d.vm.Spec)
	index := spec.FindDisk(d.Id)
	if index < 0 {
		return
	}
	diskSpec := spec.Disks[index]
	diskSpec.GrowTo(d.SizeBytes)
	if diskSpec.MaxIops, diskSpec.MaxBytesPerSecond = d.MaxIops, d.MaxBytesPerSecond; !proto.Equal(spec, d.vm.Spec) {
		diskSpec.Revision++
		d.vm.edit().Spec = spec
		c.vmQueue.Push(d.vm)
	}
}

// fillDiskSpec gives the spec of an existing disk what its record says.
func (d *disk) fillDiskSpec(spec *apiv1.DiskSpec) {
	spec.Id, spec.SizeBytes, spec.MaxIops, spec.MaxBytesPerSecond = d.Id, d.SizeBytes, d.MaxIops, d.MaxBytesPerSecond
}

// applyDiskChange follows each new configuration, and each change of health, of a segment of d.
func applyDiskChange(c *Core, d *disk, hasNewConfiguration bool) {
	isGrowing := d.RequestedBytes > d.SizeBytes
	if hasNewConfiguration && c.storage.UpdateSize(d.Disk) {
		copySettingsToVM(c, d)
	}
	if isGrowing {
		c.config.Sink.Notify(Topic{DiskID: d.Id})
	}
}

// resumeGrowth continues the requests of earlier terms, once the disks are loaded.
func resumeGrowth(c *Core, diskID uint64) {
	c.clock.Schedule(c.clock.Now(), func() {
		if d := c.disks[diskID]; d != nil {
			c.storage.RequestGrowth(d.Disk, d.RequestedBytes)
		}
	})
}

func (v *vm) getDiskRevision() (revision uint64) {
	for _, spec := range v.Spec.Disks {
		revision += uint64(spec.Revision)
	}
	return revision
}

// needsDiskSettings also covers the settings of a copy that restored records lack.
func (c *Core) needsDiskSettings(v *vm) bool {
	return v.Spec.HasDiskSettings() || c.getOwnerReport(v).GetHasDiskSettings()
}

// ensureDiskSettingsSent waits for an open attempt, whose destination may have a smaller disk than the guest would then see.
func ensureDiskSettingsSent(c *Core, v *vm, h *host) {
	if !c.needsDiskSettings(v) || v.attempt != nil || h != c.getOwner(v) || v.calls.HasUnanswered(calls.AddDisk) || v.hasUnrecordedCopy(h) {
		return
	}
	v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.ConfigureDisks, Number: v.getDiskRevision()}).SendUntilSuccess(func() *nodepb.HostCommand {
		command := &nodepb.ConfigureDisks{VmId: v.Spec.Id}
		for index, spec := range v.Spec.Disks {
			if spec.Revision != 0 {
				command.Disks = append(command.Disks, &nodepb.DiskSettings{Spec: spec, Segments: c.storage.SignConfigurations(v.disks[index].Disk, 2)})
			} else if spec.PlugState == diskPlugged {
				command.Disks = append(command.Disks, &nodepb.DiskSettings{Spec: spec})
			}
		}
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_ConfigureDisks{ConfigureDisks: command}}
	})
}
