package core

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
)

// operatorGrantTimeout is how long an import or export may fail to renew its grant
// before a replica that waits for it supersedes it.
const operatorGrantTimeout = 10 * time.Second

// GrantDisk implements the operator API. A repeated call issues another grant,
// which is harmless: only its last answer is used.
func (c *Core) GrantDisk(request *apiv1.GrantDiskRequest, operatorName string) (*apiv1.GrantDiskResponse, error) {
	d, err := findByName(&c.disksByName, "disk", request.Name)
	if err == nil {
		err = c.checkNotInUse(d)
	}
	if err == nil {
		err = c.checkGrants(checkForGrant, d)
	}
	if err != nil {
		return nil, err
	}
	grant := vdisk.Grant{Disk: vdisk.ID(d.Id), Number: c.reserveDiskGrant(d, 0), Host: vdisk.GetOperatorHolder(operatorName), Attempt: c.newID()}
	d.OperatorGrantNumber, d.renewalTime = grant.Number, c.clock.Now()
	c.skipUnusedGrant(grant.Number, d.listSiblings())
	c.endGroup()
	return &apiv1.GrantDiskResponse{
		Disk: d.buildView(), Grant: vdisk.SignToken(c.config.Signer, grant), GrantNumber: grant.Number,
		Segments:         c.storage.SignConfigurations(d.Disk, 0),
		MergedStoreState: d.StoreState, ExactStoreState: d.BuildExactState(grant.Number),
	}, nil
}

func (c *Core) checkNotInUse(d *disk) error {
	if d.vm != nil && d.vm.isStale() && !d.vm.IsActive {
		reason, remedy := c.explainStaleness(d.vm)
		return newStateError("disk %q may be in use by VM %q: %s; %s", d.Name, d.vm.Spec.Name, reason, remedy)
	}
	if d.vm != nil && d.vm.mayUseDisks() {
		return newStateError("disk %q is in use by VM %q; stop the VM first", d.Name, d.vm.Spec.Name)
	}
	if d.vm != nil {
		return c.checkNoClaimant(d.vm)
	}
	return nil
}

func (d *disk) getLastGrantNumber() uint32 {
	if d.vm != nil {
		return d.vm.LastGrantNumber
	}
	return d.LastGrantNumber
}

// reserveDiskGrant returns a grant number above knownNumber, and above all earlier ones, of a disk that is not in use.
func (c *Core) reserveDiskGrant(d *disk, knownNumber uint32) uint32 {
	grantNumber := max(d.getLastGrantNumber(), min(knownNumber, maxReportedGrantNumber)) + 1
	if v := d.vm; v != nil {
		// This grant may fence a copy on a host that was wrongly confirmed down, and nobody reports whether it did.
		v.edit().StoppedGrantNumber = max(v.StoppedGrantNumber, grantNumber-1)
		c.raiseGrantNumber(v, grantNumber)
	} else {
		d.LastGrantNumber = grantNumber
	}
	c.endOperatorGrant(d)
	return grantNumber
}

func (c *Core) endOperatorGrant(d *disk) {
	d.OperatorGrantNumber = 0
	d.EndImport()
	c.saveDisk(d)
}

// endOperatorGrants ends the imports and exports of the disks of a VM that has a higher grant.
func (c *Core) endOperatorGrants(v *vm) {
	for _, diskSpec := range v.Spec.ListStoreDisks() {
		if d := c.disks[diskSpec.Id]; d != nil && d.OperatorGrantNumber != 0 {
			c.endOperatorGrant(d)
		}
	}
}

// findGrantedDisk returns the disk of an import or export whose grant is still the latest.
func (c *Core) findGrantedDisk(diskID uint64, grantNumber uint32) (*disk, error) {
	d := c.disks[diskID]
	switch {
	case d == nil:
		return nil, status.Error(codes.NotFound, "the disk was deleted")
	case grantNumber == d.OperatorGrantNumber && grantNumber != 0:
		// The disks of a VM share their numbers, so a higher one may be that of another disk's copy.
		return d, nil
	case grantNumber != d.getLastGrantNumber():
		return nil, newStateError("grant %d has taken over the disk: a VM or another copy has started", d.getLastGrantNumber())
	}
	return nil, newStateError("grant %d has ended, or was not renewed within %s", grantNumber, operatorGrantTimeout)
}

// RenewDiskGrant implements the operator API.
func (c *Core) RenewDiskGrant(request *apiv1.RenewDiskGrantRequest) (*apiv1.RenewDiskGrantResponse, error) {
	defer c.endGroup()
	d, err := c.findGrantedDisk(request.DiskId, request.GrantNumber)
	if err != nil {
		return nil, err
	}
	d.renewalTime = c.clock.Now()
	if request.ImportDataBytes == nil {
		return &apiv1.RenewDiskGrantResponse{}, nil
	}
	if err := d.BeginImport(min(*request.ImportDataBytes, d.SizeBytes)); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	d.IsIncomplete = true
	c.saveDisk(d)
	c.expireImport(d)
	return &apiv1.RenewDiskGrantResponse{}, nil
}

// expireImport releases the space of an import once it no longer renews its grant.
func (c *Core) expireImport(d *disk) {
	if deadline := d.renewalTime.Add(operatorGrantTimeout); deadline.After(c.clock.Now()) {
		c.clock.Schedule(deadline, func() { c.expireImport(d) })
	} else {
		d.EndImport()
	}
}

// ReleaseDisk implements the operator API. The state is merged with the stored
// one, so a late or repeated call is harmless.
func (c *Core) ReleaseDisk(request *apiv1.ReleaseDiskRequest) (*apiv1.ReleaseDiskResponse, error) {
	defer c.endGroup()
	d := c.disks[request.DiskId]
	if d != nil {
		if err := c.saveStoreState(d, request.StoreState, d.getExactGrantNumber(request.GrantNumber)); err != nil {
			return nil, err
		}
	}
	if _, err := c.findGrantedDisk(request.DiskId, request.GrantNumber); err == nil {
		d.IsIncomplete = d.IsIncomplete && !request.IsImportComplete
		d.openSurvey = nil // Its answers may predate the end of the import.
		c.endOperatorGrant(d)
		storageEnvironment{c}.NotifyDisk(d.Id, false)
	} else if request.IsImportComplete && (d == nil || d.IsIncomplete) {
		return nil, err
	}
	return &apiv1.ReleaseDiskResponse{}, nil
}

// hasGrantEnded reports whether no holder of a grant of d up to grantNumber can have a position
// that the controller lacks. It supersedes an import or export that has stopped renewing its grant.
func (c *Core) hasGrantEnded(d *disk, grantNumber uint32) bool {
	if !c.isWarm || d.vm != nil && (d.vm.mayUseDisks() || c.findClaimant(d.vm) != nil) {
		return false
	}
	if d.OperatorGrantNumber != 0 {
		if !c.isOperatorGrantOverdue(d) {
			return false
		}
		c.endOperatorGrant(d)
	}
	// A grant that was issued after a restored backup may belong to any host.
	haveAllHostsReported := c.counts.connectedHosts+c.counts.confirmedDownHosts >= len(c.hosts) && len(c.unknownVMs) == 0
	return grantNumber <= d.getRecordedGrantNumber() || haveAllHostsReported
}

func (c *Core) isOperatorGrantOverdue(d *disk) bool {
	return c.clock.Now().Sub(cmp.Or(d.renewalTime, c.startTime)) >= operatorGrantTimeout
}

// saveStoreState keeps the latest positions that the users of a disk were acknowledged,
// in whatever order their states arrive. Nobody else may know them, so they go to the next user.
// exactGrantNumber is the argument of MergeStoreState.
func (c *Core) saveStoreState(d *disk, state []byte, exactGrantNumber uint32) error {
	const maxStoreStateBytes = 16 << 10
	if len(state) == 0 || len(state) > maxStoreStateBytes {
		return newInvalidError("the store state of disk %q has %d bytes, expected 1 to %d", d.Name, len(state), maxStoreStateBytes)
	}
	if err := d.MergeStoreState(state, exactGrantNumber); err != nil {
		return newInvalidError("disk %q: %v", d.Name, err)
	}
	c.saveDisk(d)
	return nil
}

// mayUseDisks reports whether, by the records, a copy of the VM runs, may run again or is about to.
func (v *vm) mayUseDisks() bool {
	return v.IsActive || v.Start != nil || v.attempt != nil || v.isStale()
}
