package agent

import (
	"errors"
	"fmt"
	"math"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm/drivers"
)

// verifyAssignment checks that a controller has signed a grant of this
// assignment for each disk. source is the host that has sent it, whose word alone
// must not create a copy or raise a grant floor, or empty for a controller.
func (a *agent) verifyAssignment(assignment *nodepb.Assignment, source string) error {
	spec := assignment.GetSpec()
	if spec.GetId() == 0 || assignment.GrantNumber == 0 || assignment.GrantNumber == math.MaxUint32 {
		return errors.New("the assignment has no VM id or no valid grant number")
	}
	if err := drivers.ValidateSpec(spec); err != nil {
		return err
	}
	diskSpecs := spec.ListStoreDisks()
	if len(assignment.Disks) != len(diskSpecs) {
		return fmt.Errorf("the assignment has grants for %d disks, expected %d", len(assignment.Disks), len(diskSpecs))
	}
	for index, disk := range assignment.Disks {
		grant, err := vdisk.VerifyToken[vdisk.Grant](a.config.Credentials.GrantVerifier(), disk.Grant)
		if err != nil {
			return fmt.Errorf("grant of disk %d: %w", index, err)
		}
		expected := vdisk.Grant{
			Disk:    vdisk.ID(diskSpecs[index].Id),
			Number:  assignment.GrantNumber,
			Host:    a.machineConfig.Host,
			BootID:  assignment.BootId,
			Attempt: assignment.AttemptId,
		}
		if grant.Scope != (vdisk.GrantScope{}) {
			expected.Scope = vdisk.GrantScope{VM: spec.Id, Source: source}
		}
		if grant != expected {
			return fmt.Errorf("the grant of disk %d is %+v, expected %+v", index, grant, expected)
		}
	}
	return a.checkRecordIntact(spec.Id)
}
