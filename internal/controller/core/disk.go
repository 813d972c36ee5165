package core

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

const maxDiskBytes = 64 << 40

type disk struct {
	*segments.Disk
	// vm is nil while the disk is detached.
	vm *vm
	// renewalTime is when the holder of OperatorGrantNumber last called in this term.
	renewalTime time.Time
	grantAccount
	stopMarkState
	workqueue.Entry
	// wakeTime is the deadline of the timer that queues it.
	wakeTime time.Time
}

func (c *Core) indexDisk(stored *segments.Disk) *disk {
	d := &disk{Disk: stored}
	c.disks[d.Id] = d
	c.disksByName.Load(d.Name, d)
	if d.NeedsStopMark || d.needsEarlySurvey() {
		c.diskQueue.Push(d)
	}
	return d
}

// addDisk saves the record of a disk that has had no grant.
func (c *Core) addDisk(value *record.Disk) *disk {
	d := c.indexDisk(c.storage.AddDisk(value))
	d.accountedCoverage = segments.AllQuorums
	return d
}

// addAdoptedDisk saves the record of a disk whose grants only its replicas know.
func (c *Core) addAdoptedDisk(value *record.Disk) *disk {
	value.IsRestored, value.MayLackRecoveries = true, true
	return c.indexDisk(c.storage.AddDisk(value))
}

func (c *Core) saveDisk(d *disk) { c.save(d.Disk.Disk) }

func (c *Core) validateNewDiskName(name string) error {
	if _, exists := c.disksByName.Get(name); exists {
		return status.Errorf(codes.AlreadyExists, "disk %q already exists", name)
	}
	return validateName("disk", name)
}

func (c *Core) validateNewDisk(name string, sizeBytes uint64) error {
	if sizeBytes == 0 || sizeBytes%vdisk.BlockBytes != 0 || sizeBytes > maxDiskBytes {
		return newInvalidError("disk %.100q has size_bytes %d, expected a multiple of %d from %d to %d",
			name, sizeBytes, vdisk.BlockBytes, vdisk.BlockBytes, uint64(maxDiskBytes))
	}
	if err := c.validateNewDiskName(name); err != nil {
		return err
	}
	return c.checkDiskCapacity()
}

func (c *Core) checkDiskCapacity() error {
	if c.config.CheckRecordSpace != nil {
		if err := c.config.CheckRecordSpace(); err != nil {
			return status.Error(codes.ResourceExhausted, err.Error())
		}
	}
	if err := c.storage.CheckCapacity(); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return nil
}

// placeDisk returns the record of a new disk that has space for dataBytes.
func (c *Core) placeDisk(name string, sizeBytes, dataBytes uint64) (*record.Disk, error) {
	value := &record.Disk{Id: c.newID(), Name: name, SizeBytes: sizeBytes, CreateUnixNs: c.clock.Now().UnixNano()}
	if err := c.storage.PlaceSegments(value, min(dataBytes, sizeBytes)); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	return value, nil
}

// createDisk creates an empty disk that validateNewDisk has accepted.
func (c *Core) createDisk(name string, sizeBytes uint64) *disk {
	value, err := c.placeDisk(name, sizeBytes, 0)
	if err != nil {
		panic(err) // An empty disk takes no space, so the result of CheckCapacity still holds.
	}
	return c.addDisk(value)
}

func (c *Core) removeDisk(d *disk) {
	delete(c.disks, d.Id)
	c.disksByName.Delete(d.Name)
	c.writes.Delete(d.Disk.Disk)
	c.addTombstone(d.Id)
	c.storage.RemoveDisk(d.Disk)
}

// checkImportsComplete returns an error if one of disks has only a part of its image.
func (c *Core) checkImportsComplete(disks ...*disk) error {
	for _, d := range disks {
		if !d.IsIncomplete {
			continue
		}
		// The import may have completed under records that are lost.
		if err := c.checkGrants(checkForGrant, d); err != nil {
			return err
		}
		if d.IsIncomplete {
			return newStateError("the import of disk %q has not completed; wait for it, or repeat it with --overwrite", d.Name)
		}
	}
	return nil
}

// markImportsComplete is for a VM that runs. Only a backup from during an import can call its disks incomplete.
func (c *Core) markImportsComplete(v *vm) {
	for _, d := range v.disks {
		if d.IsIncomplete {
			d.IsIncomplete = false
			c.endOperatorGrant(d)
		}
	}
}

func (d *disk) buildView() *apiv1.Disk {
	view := d.BuildView()
	if d.vm != nil {
		view.VmName = d.vm.Spec.Name
	}
	return view
}

const diskWaitRemedy = "restore those store nodes, or add space if they are full; if their data is gone, stop the VM and run `disk recover`"

// describeDiskWait returns why the requests of a running or starting VM wait, or "".
func (c *Core) describeDiskWait(v *vm) string {
	if !c.isWarm || !v.IsActive && v.Start == nil {
		return ""
	}
	for _, d := range v.disks {
		if reason := d.DescribeWait(); reason != "" {
			return reason
		}
	}
	return ""
}
