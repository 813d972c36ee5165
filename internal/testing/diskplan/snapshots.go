package diskplan

import (
	"fmt"
	"math/rand/v2"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// BuildSnapshots returns the records of count ready snapshots of all disks of a VM. Their names sort by day, not by VM.
func BuildSnapshots(random *rand.Rand, spec *apiv1.VmSpec, count int) (snapshots []*record.Snapshot) {
	for index := range count {
		snapshot := &record.Snapshot{
			Id: random.Uint64(), CutId: random.Uint64(), Name: FormatSnapshotName(spec.Name, index), VmName: spec.Name, CreateUnixNs: 1 << 60, IsReady: true,
		}
		for _, disk := range spec.Disks {
			snapshot.Disks = append(snapshot.Disks, &record.SnapshotDisk{Id: disk.Id, Name: disk.Name, SizeBytes: disk.SizeBytes})
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

// FormatSnapshotName returns the name that BuildSnapshots gives the VM's snapshot at index.
func FormatSnapshotName(vmName string, index int) string {
	return fmt.Sprintf("nightly-%04d-%s", index, vmName)
}

// BuildSnapshotReport returns the report of a replica in which each of cutIDs holds up to 4 GiB.
func BuildSnapshotReport(random *rand.Rand, diskID uint64, index uint32, cutIDs []uint64) *nodepb.SnapshotReport {
	drawBytes := func() uint64 { return random.Uint64N(1<<20) * vdisk.BlockBytes }
	report := &nodepb.SnapshotReport{DiskId: diskID, Index: index, CurrentBytes: 16 * drawBytes()}
	for _, cutID := range cutIDs {
		space := &nodepb.SnapshotSpace{Id: cutID, ExclusiveBytes: drawBytes(), HasManifest: index == 0}
		report.Snapshots, report.RetainedBytes = append(report.Snapshots, space), report.RetainedBytes+space.ExclusiveBytes
	}
	return report
}
