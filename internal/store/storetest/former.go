package storetest

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func (d *Disk) updateFormerNodes(segmentIndex int, previousVoters []vdisk.Member) {
	names, config := d.formerNodes[segmentIndex], &d.Configs[segmentIndex]
	for _, voter := range previousVoters {
		if !slices.Contains(names, voter.Node) {
			names = append(names, voter.Node)
		}
	}
	d.formerNodes[segmentIndex] = slices.DeleteFunc(names, func(name string) bool {
		incarnation := d.FormerIncarnations[name]
		return config.RecoveryGrant != 0 || slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool {
			return member.Node == name && (incarnation == 0 || incarnation == member.Incarnation)
		})
	})
}

// AbandonFormerReplicas gives up the data of the disk's replaced voters.
func (a *Authority) AbandonFormerReplicas(d *Disk) {
	clear(d.formerNodes)
	a.scheduleReconcile()
}

// searchFormerNodes names the replaced voters to the members with damaged blocks, and reports whether all have asked them.
func (a *Authority) searchFormerNodes(d *Disk, segmentIndex int) (isDone bool) {
	config, names := &d.Configs[segmentIndex], d.formerNodes[segmentIndex]
	set := &nodepb.FormerReplicaSet{
		DiskId: uint64(d.ID), Index: uint32(segmentIndex), ConfigurationVersion: config.Version, Id: xxhash.Sum64String(fmt.Sprint(config.Version, names)) | 1,
	}
	for _, name := range names {
		former := &nodepb.FormerReplica{Store: name, Incarnation: d.FormerIncarnations[name]}
		if !slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool { return member.Node == name }) {
			former.Address = name
		}
		set.Replicas = append(set.Replicas, former)
	}
	isDone = true
	for _, member := range config.ListMembers() {
		n := a.cluster.GetNode(member.Node)
		if report := n.GetReport(d.GetKey(segmentIndex)); report.DamagedBlockCount > 0 && report.SearchedFormerSetID != set.Id {
			isDone = false
			search := &nodepb.SearchFormerReplicas{Sets: []*nodepb.FormerReplicaSet{set}}
			n.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_SearchFormerReplicas{SearchFormerReplicas: search}})
		}
	}
	return isDone
}
