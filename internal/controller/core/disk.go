package core

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

const maxDiskBytes = 64 << 40

// firstVerificationTimeout is the age up to which a disk's unverified replicas are no outage.
const firstVerificationTimeout = 3 * time.Second

type disk struct {
	*segments.Disk
	// vm is nil while the disk is detached.
	vm     *vm
	ledger *grants.Ledger
	// fence is nil unless the disk waits for one to leave its VM.
	fence *diskFence
}

func (c *Core) indexDisk(stored *segments.Disk) *disk {
	d := &disk{Disk: stored, ledger: c.grants.NewLedger(stored)}
	d.ledger.QueueEarlySurvey()
	c.disks[d.Id] = d
	c.disksByName.Load(d.Name, d)
	return d
}

func (c *Core) validateNewDiskName(name string) error {
	if _, exists := c.disksByName.Get(name); exists {
		return status.Errorf(codes.AlreadyExists, "disk %q already exists", name)
	}
	return apicall.ValidateName("disk", name)
}

func (c *Core) validateNewDisk(name string, sizeBytes uint64) error {
	if sizeBytes == 0 || sizeBytes%vdisk.BlockBytes != 0 || sizeBytes > maxDiskBytes {
		return apicall.NewInvalidError("disk %.100q has size_bytes %d, expected a multiple of %d from %d to %d",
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
func (c *Core) placeDisk(name string, sizeBytes uint64, importSize segments.ImportSize, key cells.Key) (*record.Disk, error) {
	value := &record.Disk{Id: c.newID(), Name: name, SizeBytes: sizeBytes, CreateUnixNs: c.clock.Now().UnixNano()}
	if err := c.storage.PlaceSegments(value, importSize, key); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	return value, nil
}

// createDisk creates an empty disk that validateNewDisk has accepted, in the cell of the VM with vmID. A diskID of zero selects a random one.
func (c *Core) createDisk(diskID uint64, name string, sizeBytes, vmID uint64) *disk {
	value, err := c.placeDisk(name, sizeBytes, segments.ImportSize{}, cells.GetVMKey(vmID))
	if err != nil {
		panic(err) // An empty disk takes no space, so the result of CheckCapacity still holds.
	}
	value.Id = cmp.Or(diskID, value.Id)
	return c.addNewDisk(value)
}

// addNewDisk takes the result of placeDisk.
func (c *Core) addNewDisk(value *record.Disk) *disk {
	d := c.indexDisk(c.storage.AddDisk(value))
	d.ledger.MarkCreated()
	return d
}

func (c *Core) removeDisk(d *disk, permit grants.Permit) {
	delete(c.disks, d.Id)
	c.disksByName.Delete(d.Name)
	c.addTombstone(d.Id, d.ListAbsentStores()...)
	d.ledger.DeleteDisk(permit)
	c.Snapshots.RemoveDisk(d.Id)
	c.config.Sink.Notify(Topic{DiskID: d.Id})
}

// ensureNoImageTransfer returns an error while an import, an export or a store node's task has the disk. It ends one that is overdue.
func (d *disk) ensureNoImageTransfer() error {
	if d.ledger.EndOverdueOperatorGrant(); d.OperatorGrantNumber == 0 {
		return nil
	}
	return apicall.NewStateError("disk %q has an import or export that has not completed; repeat the command once that has ended, or 10s after it was killed", d.Name)
}

func (d *disk) buildView() *apiv1.Disk {
	view := d.BuildView()
	view.MaxIops, view.MaxBytesPerSecond = d.MaxIops, d.MaxBytesPerSecond
	if d.vm != nil {
		view.VmName = d.vm.Spec.Name
	}
	return view
}

// isInFirstVerification reports whether d is new, and waits only for the verification that a store node
// which has ever restarted needs for each new replica. The node may report the replica before that.
func (c *Core) isInFirstVerification(d *disk) bool {
	return c.clock.Now().Sub(time.Unix(0, d.CreateUnixNs)).Abs() < firstVerificationTimeout && d.IsVerifying()
}

// describeDiskWait returns why the requests of a running or starting VM wait, or "".
func (c *Core) describeDiskWait(v *vm) string {
	if !c.isWarm || !v.IsActive && v.Start == nil {
		return ""
	}
	for _, d := range v.disks {
		if reason := d.DescribeWait(); reason != "" && !c.isInFirstVerification(d) {
			return reason
		}
	}
	return ""
}
