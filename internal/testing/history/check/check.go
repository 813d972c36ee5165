// Package check verifies a history against the promises. It imports none of
// the code that it checks. docs/development/history.md defines each violation.
package check

import (
	"slices"

	"drainless/internal/testing/history/catalog"
)

// Run checks the history files in directory and its subdirectories. It returns
// an error only if it cannot list them or there are none; unreadable files are
// in Report.Damage. The guests should have finished or ended, since a running
// one counts as lost.
func Run(directory string) (*Report, error) {
	files, err := catalog.Load(directory)
	if err != nil {
		return nil, err
	}
	report := newReport()
	report.VMCount = uint64(len(files.VMs))
	for _, damage := range files.Damage {
		report.addDamage(damage)
	}
	groups := groupByDisk(files.VMs)
	replicas := make([]*replicaSummary, len(files.ReplicaPaths))
	partialReports := make([]*Report, len(replicas)+len(groups))
	// The replica files are the longest tasks, so they start first.
	catalog.RunParallel(len(partialReports), func(_, index int) {
		partialReports[index] = newReport()
		if index < len(replicas) {
			replicas[index] = checkReplicaFile(files.ReplicaPaths[index], partialReports[index])
		} else {
			checkVMs(groups[index-len(replicas)], partialReports[index])
		}
	})
	for _, partialReport := range partialReports {
		report.merge(partialReport)
	}
	checkQuorums(replicas, report)
	report.VotersByDisk = collectVoters(replicas)
	return report, nil
}

// groupByDisk partitions vms so that the VMs that used the same disk, one after
// the other, are in the same group.
func groupByDisk(vms []*catalog.VM) [][]*catalog.VM {
	parents := make([]int, len(vms))
	findRoot := func(index int) int {
		for parents[index] != index {
			index = parents[index]
		}
		return index
	}
	userIndexes := map[uint64]int{}
	for index, vm := range vms {
		parents[index] = index
		for _, boot := range vm.Boots {
			for _, disk := range boot[0].Disks {
				if userIndex, isUsed := userIndexes[disk.ID]; isUsed {
					parents[findRoot(userIndex)] = index
				}
				userIndexes[disk.ID] = index
			}
		}
	}
	groups := make([][]*catalog.VM, len(vms))
	for index, vm := range vms {
		root := findRoot(index)
		groups[root] = append(groups[root], vm)
	}
	return slices.DeleteFunc(groups, func(group []*catalog.VM) bool { return len(group) == 0 })
}
