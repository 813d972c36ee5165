package core

import (
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/controller/record"
)

func loadSnapshots(c *Core, index *snapshots.Index, records []record.Record) *snapshots.Manager {
	return snapshots.Load(snapshots.Config{
		Environment: snapshotsEnvironment{storageEnvironment{c}}, Grants: c, Storage: c.storage, Writes: c.writes, Clock: c.clock,
		Dispatcher: c.dispatcher, Requests: c.requests, Random: c.config.Random, Signer: c.config.Signer, Limits: c.config.SnapshotLimits,
	}, index, records)
}

// snapshotsEnvironment implements snapshots.Environment.
type snapshotsEnvironment struct{ storageEnvironment }

func (e snapshotsEnvironment) Notify(topic Topic) { e.c.config.Sink.Notify(topic) }

func (e snapshotsEnvironment) FindDisks(vmName, diskName string) (found []*segments.Disk, err error) {
	var v *vm
	if vmName != "" {
		if v, err = e.c.findVM(vmName); err != nil {
			return nil, err
		}
		for _, d := range v.disks {
			found = append(found, d.Disk)
		}
	} else {
		d, err := apicall.FindByName(&e.c.disksByName, "disk", diskName)
		if err != nil {
			return nil, err
		}
		v, found = d.vm, []*segments.Disk{d.Disk}
	}
	if v != nil && v.Stop.GetDeleteVm() {
		return nil, apicall.NewStateError("VM %q is being deleted", v.Spec.Name)
	}
	if index := slices.IndexFunc(found, (*segments.Disk).IsDeleted); index >= 0 {
		return nil, apicall.NewStateError("%s", found[index].DescribeWait())
	}
	return found, nil
}

func (e snapshotsEnvironment) GetDisk(diskID uint64) *segments.Disk {
	if d := e.c.disks[diskID]; d != nil {
		return d.Disk
	}
	return nil
}

func (e snapshotsEnvironment) FindOwner(diskID uint64) (vmID uint64, link *calls.Link) {
	if d := e.c.disks[diskID]; d != nil && d.vm != nil {
		if owner := e.c.getOwner(d.vm); owner != nil && d.vm.IsActive {
			return d.vm.Spec.Id, &owner.link
		}
	}
	return 0, nil
}

func (e snapshotsEnvironment) AddIncompleteDisk(name string, sizeBytes, dataBytes uint64) (*segments.Disk, error) {
	if err := e.c.validateNewDisk(name, sizeBytes); err != nil {
		return nil, err
	}
	value, err := e.c.placeDisk(name, sizeBytes, segments.ImportSize{DataBytes: dataBytes}, e.c.storage.ChooseCell())
	if err != nil {
		return nil, err
	}
	value.IsIncomplete = true
	return e.c.addNewDisk(value).Disk, nil
}
