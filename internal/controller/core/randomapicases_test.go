package core_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

type generatorCase struct {
	weight int
	run    func(*generator)
}

// generatorCases is keyed by the names of the API's methods. An operator's confirmation is true unless its case says otherwise.
var generatorCases = map[string]generatorCase{
	"CreateVm":  {8, (*generator).createVM},
	"StartVm":   {24, (*generator).startVM},
	"StopVm":    {18, (*generator).stopVM},
	"DeleteVm":  {5, (*generator).deleteVM},
	"MigrateVm": {20, (*generator).migrateVM},
	"UpdateVm": {6, func(g *generator) {
		startCall(g, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{
			Name: g.drawVM().Spec.Name, MemoryBytes: new(uint64(1+g.random.IntN(2)) * coretest.VMMemoryBytes), VcpuCount: new(1 + g.random.Uint32N(2)), AutoRestart: new(g.drawBool()),
		}, nil)
	}},
	"AttachDisk": {36, (*generator).attachDisk},
	"DetachDisk": {32, (*generator).detachDisk},
	"ControlGuest": {1, func(g *generator) {
		startCall(g, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: g.drawVM().Spec.Name}, nil)
	}},

	"CreateDisk": {3, func(g *generator) {
		startCall(g, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: g.newName("disk"), SizeBytes: 64 * coretest.Mebibyte}, nil)
	}},
	"UpdateDisk": {8, (*generator).updateDisk},
	"DeleteDisk": {4, func(g *generator) {
		startCall(g, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: g.drawDisk().Name}, nil)
	}},
	"GrantDisk":      {2, func(g *generator) { g.grantDisk() }}, // Its holder is killed.
	"RenewDiskGrant": {2, (*generator).importDisk},
	"ReleaseDisk":    {8, (*generator).exportDisk},
	"RecoverDisk":    {1, (*generator).recoverDisk},
	"AdoptDisk": {3, func(g *generator) {
		orphan := drawItem(g, coretest.Read(g.Cluster, (*core.Core).ListOrphanDisks, &apiv1.ListOrphanDisksRequest{}).Disks)
		startCall(g, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: orphan.GetId(), Name: g.newName("adopted")}, nil)
	}},

	"CreateSnapshot": {6, (*generator).createSnapshot},
	"DeleteSnapshot": {4, func(g *generator) {
		startCall(g, coretest.AsQuery(func(leader *core.Core, request *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
			g.forgetSnapshot(request.Name)
			return leader.Snapshots.DeleteSnapshot(request)
		}), &apiv1.DeleteSnapshotRequest{Name: g.drawSnapshot().GetName()}, nil)
	}},
	"GrantSnapshot": {1, func(g *generator) {
		s := g.drawSnapshot()
		startCall(g, coretest.AsQuery(func(leader *core.Core, request *apiv1.GrantSnapshotRequest) (*apiv1.GrantSnapshotResponse, error) {
			return leader.Snapshots.GrantSnapshot(request, "operator")
		}), &apiv1.GrantSnapshotRequest{Name: s.GetName(), DiskName: drawItem(g, s.GetDiskNames())}, nil)
	}},
	"CloneDisk": {3, func(g *generator) {
		s := g.drawSnapshot()
		startCall(g, func(leader *core.Core, request *apiv1.CloneDiskRequest) (core.Query[*apiv1.DiskClone], error) {
			return leader.Snapshots.CloneDisk(request)
		}, &apiv1.CloneDiskRequest{Name: g.newName("clone"), SnapshotName: s.GetName(), SourceDiskName: drawItem(g, s.GetDiskNames())},
			func(created *apiv1.DiskClone) { g.unwrittenClones[created.DiskId] = true })
	}},

	"CancelMigration": {2, func(g *generator) {
		g.migrateVM()
		g.Sleep(drawDelay(g, 100*time.Millisecond))
		startCall(g, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: g.GetLastMigration().GetId()}, nil)
	}},
	"ResolveMigration": {1, func(g *generator) {
		v := g.drawVM()
		if startCall(g, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: v.MigrationId, Restart: g.drawBool()}, nil) {
			g.permitEnd(v)
		}
	}},

	"CordonHosts": {1, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: g.drawHostNames()}, nil)
	}},
	"UncordonHosts": {4, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: g.ListHostNames(len(g.Hosts)), Force: g.drawBool()}, nil)
	}},
	"DrainHosts": {2, func(g *generator) {
		startCall(g, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: g.drawHostNames(), Synchronized: g.drawBool()}, nil)
	}},
	"ConfirmHostDown": {2, func(g *generator) { g.confirmHostDown() }},
	"RemoveHost":      {1, (*generator).removeHost},
	"ApproveHosts": {1, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).ApproveHosts), &apiv1.ApproveHostsRequest{Names: g.drawHostNames()}, nil)
	}},

	"StartWave": {1, func(g *generator) {
		startCall(g, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: g.drawHostNames(), Policy: coretest.NewQuickPolicy(1)}, nil)
	}},
	"ControlWave": {1, func(g *generator) {
		startCall(g, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Action: apiv1.WaveAction(g.random.IntN(len(apiv1.WaveAction_name)))}, nil)
	}},
	"ClaimWaveHosts": {1, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{MaxCount: 1}, nil)
	}},
	"ExchangeWaveNotices": {1, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).ExchangeWaveNotices), &apiv1.ExchangeWaveNoticesRequest{MaxCount: 1}, nil)
	}},
	"AcknowledgePatch": {2, func(g *generator) {
		startCall(g, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: g.drawHostNames()}, nil)
	}},

	"AddStore": {1, func(g *generator) {
		startCall(g, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: drawItem(g, g.Stores).Name}, nil)
	}},
	"RemoveStore": {1, func(g *generator) {
		startCall(g, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: drawItem(g, g.Stores).Name}, nil)
	}},
	"SetStoreMaintenance": {1, func(g *generator) {
		startCall(g, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: drawItem(g, g.Stores).Name, DurationNs: int64(drawDelay(g, 5*time.Second))}, nil)
	}},
	"ConfirmStoreEmpty": {1, func(g *generator) {
		startCall(g, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: drawItem(g, g.Stores).Name}, nil)
	}},
	"AbandonStore": {1, func(g *generator) {
		startCall(g, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: drawItem(g, g.Stores).Name}, nil)
	}},
	"ConfirmStoreDown": {1, (*generator).confirmStoreDown},

	// Package leader implements these two. The cases have their effects on the core.
	"ReconcileCluster": {1, func(g *generator) { g.restoreWithLateNodes(g.TakeSnapshot()) }},
	"RevokeCertificates": {1, func(g *generator) {
		entry := pki.RevocationEntry{Identity: pki.Identity{Role: pki.RoleOperator, Name: g.newName("operator")}}
		entry.Revocation.MinNotBeforeUnix = g.World.Now().Unix()
		g.Term.Apply(func(leader *core.Core) { leader.Machines.GetRevocations().AddEntry(entry) })
	}},
}

// drawVM returns a VM that does not exist if there is none. So do drawDisk and drawSnapshot.
func (g *generator) drawVM() *apiv1.Vm {
	return cmp.Or(drawItem(g, g.ListVMs()), &apiv1.Vm{Spec: &apiv1.VmSpec{Name: "none"}})
}

func (g *generator) listDisks() []*apiv1.Disk {
	return coretest.Read(g.Cluster, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks
}

func (g *generator) drawDisk() *apiv1.Disk {
	return cmp.Or(drawItem(g, g.listDisks()), &apiv1.Disk{Name: "none"})
}

func (g *generator) drawDetachedDisk() *apiv1.Disk {
	return cmp.Or(drawItem(g, slices.DeleteFunc(g.listDisks(), func(d *apiv1.Disk) bool { return d.VmName != "" })), g.drawDisk())
}

func (g *generator) drawSnapshot() *apiv1.Snapshot {
	return drawItem(g, coretest.Read(g.Cluster, func(leader *core.Core, request *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
		return leader.Snapshots.ListSnapshots(request)
	}, &apiv1.ListSnapshotsRequest{}).Snapshots)
}

func (g *generator) drawHostNames() []string { return []string{drawItem(g, g.Hosts).Name} }

func (g *generator) drawSpec() *apiv1.VmSpec {
	spec := coretest.NewSpec(g.newName("vm"))
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}
	if g.drawBool() {
		spec.Disks[0].SizeBytes = 300 * coretest.Mebibyte // It has several segments.
	}
	if g.random.IntN(4) == 0 {
		spec.GetQemu().Firmware = apiv1.Firmware_FIRMWARE_UEFI
	}
	if g.drawBool() {
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 64 * coretest.Mebibyte})
	}
	return spec
}

func (g *generator) createVM() {
	spec := g.drawSpec()
	if g.drawBool() {
		spec.Disks[g.random.IntN(len(spec.Disks))] = &apiv1.DiskSpec{Name: g.drawDetachedDisk().Name}
	}
	startCall(g, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}, nil)
}

func (g *generator) startVM() {
	v := g.drawVM()
	if v.State == coretest.StateRunning {
		v = g.drawVM()
	}
	startCall(g, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: v.Spec.Name, Host: drawItem(g, append(g.drawHostNames(), "")), Wait: true}, nil)
}

func (g *generator) stopVM() {
	v := g.drawVM()
	if startCall(g, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: v.Spec.Name, Force: g.drawBool(), Restart: g.random.IntN(5) == 0, Wait: true}, nil) {
		g.permitEnd(v)
	}
}

func (g *generator) deleteVM() {
	v := g.drawVM()
	if startCall(g, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: v.Spec.Name, Force: g.drawBool(), DeleteDisks: g.drawBool()}, nil) {
		g.permitEnd(v)
	}
}

func (g *generator) migrateVM() {
	startCall(g, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: g.drawVM().Spec.Name, Destination: drawItem(g, append(g.drawHostNames(), "")), Wait: true}, nil)
}

func (g *generator) attachDisk() {
	d := g.drawDetachedDisk()
	startCall(g, (*core.Core).AttachDisk, &apiv1.AttachDiskRequest{Name: g.drawVM().Spec.Name, DiskName: d.Name, QueueCount: g.random.Uint32N(3)}, func(v *apiv1.Vm) {
		if index := v.Spec.FindDisk(d.Id); index < 0 || v.Spec.Disks[index].PlugState == apiv1.PlugState_PLUG_STATE_DETACHING {
			g.T.Errorf("the attachment of %s has succeeded, and the VM has %v", d.Name, v.Spec.Disks)
		}
	})
}

func (g *generator) detachDisk() {
	v := g.drawVM()
	d := drawItem(g, v.Spec.Disks)
	if len(v.Spec.Disks) > 1 && d == v.Spec.Disks[0] {
		d = drawItem(g, v.Spec.Disks)
	}
	startCall(g, (*core.Core).DetachDisk, &apiv1.DetachDiskRequest{Name: v.Spec.Name, DiskName: d.GetName()}, func(*apiv1.Vm) { g.checkDiskReleased(v.Spec.Id, d) })
}

func (g *generator) updateDisk() {
	d := g.drawDisk()
	request := &apiv1.UpdateDiskRequest{Name: d.Name, MaxIops: new(500 * g.random.Uint64N(3))}
	if g.drawBool() {
		request.MaxIops, request.SizeBytes = nil, new(d.SizeBytes+coretest.Mebibyte)
	}
	startCall(g, (*core.Core).UpdateDisk, request, g.recordDiskSize)
}

// grantDisk returns nil if the core or the replicas refuse.
func (g *generator) grantDisk() (grant *apiv1.GrantDiskResponse) {
	startCall(g, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: g.drawDisk().Name}, func(response *apiv1.GrantDiskResponse) {
		grant = response
		g.checkGrantedDisk(grant.Disk)
	})
	g.Sleep(10 * time.Millisecond) // The answer follows the commit.
	if grant == nil || !g.fenceDisk(grant, 1) {
		return nil
	}
	return grant
}

func (g *generator) fenceDisk(response *apiv1.GrantDiskResponse, startCount uint32) bool {
	grant, err := vdisk.VerifyToken[vdisk.Grant](coretest.VerifyInsecurely, response.Grant)
	if response.Disk.IsIncomplete {
		startCount = max(startCount, vdisk.IncompleteStartCount) // As in image.Attach.
	}
	if startCount > vdisk.IncompleteStartCount {
		delete(g.unwrittenClones, response.Disk.Id)
	}
	return err == nil && g.World.TryFenceDisk(grant, startCount)
}

func (g *generator) exportDisk() {
	if grant := g.grantDisk(); grant != nil {
		request := coretest.NewImportCompletion(grant)
		request.IsImportComplete = false
		startCall(g, coretest.AsQuery((*core.Core).ReleaseDisk), request, nil)
	}
}

func (g *generator) importDisk() {
	if grant := g.grantDisk(); grant != nil && startCall(g, coretest.AsQuery((*core.Core).RenewDiskGrant), coretest.NewImportRenewal(grant), nil) {
		g.fenceDisk(grant, vdisk.IncompleteStartCount+1)
		startCall(g, coretest.AsQuery((*core.Core).ReleaseDisk), coretest.NewImportCompletion(grant), nil)
	}
}

// recoverDisk asks for a plan. No case loses a quorum for good, so none confirms it.
func (g *generator) recoverDisk() {
	startCall(g, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: g.drawDisk().Name}, nil)
}

func (g *generator) createSnapshot() {
	request := &apiv1.CreateSnapshotRequest{Name: g.newName("snapshot"), VmName: g.drawVM().Spec.Name}
	if g.drawBool() {
		request.VmName, request.DiskName = "", g.drawDisk().Name
	}
	startCall(g, func(leader *core.Core, request *apiv1.CreateSnapshotRequest) (core.Query[*apiv1.Snapshot], error) {
		return leader.Snapshots.CreateSnapshot(request)
	}, request, g.newSnapshotCheck())
}

// finishStoreTasks ends each cut and each copy of a store node after a random time.
func (g *generator) finishStoreTasks() {
	for _, s := range g.Stores {
		if s.Task == nil || g.random.IntN(10) > 0 {
			continue
		}
		report := &nodepb.TaskReport{HasEnded: true}
		for _, grant := range s.Task.Disks {
			if !g.fenceDisk(grant, vdisk.IncompleteStartCount+1) {
				report.Error = "the replicas know a later grant"
			}
			report.StoreStates = append(report.StoreStates, coretest.NewImportCompletion(grant).StoreState)
		}
		s.ReportTask(report)
		s.Task = nil
	}
}

// confirmHostDown is wrong in one of four cases, in which the host is only cut off.
func (g *generator) confirmHostDown() *simhost.Host {
	h := drawItem(g, g.Hosts)
	if g.Unreachable[h.Name] || !h.IsUp() {
		return h
	}
	isWrong := g.random.IntN(4) == 0
	g.logEvent("%s fails, and keeps running: %t", h.Name, isWrong)
	if g.SetReachable(h, false); isWrong {
		g.recordWrongConfirmation(h)
	} else {
		h.Reboot(time.Second)
	}
	g.Sleep(10 * time.Second)
	startCall(g, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: h.Name}, nil)
	g.World.Schedule(time.Second+drawDelay(g, 10*time.Second), func() { g.Unreachable[h.Name] = false })
	return h
}

// removeHost removes a further host, which may have got VMs and is then replaced by none.
func (g *generator) removeHost() {
	h := g.World.AddHost(fmt.Sprint("spare-", g.newName("host")), 32*coretest.VMMemoryBytes, 8)
	g.Hosts = append(g.Hosts, h)
	g.Sleep(time.Second)
	g.Hosts = g.Hosts[:len(g.Hosts)-1]
	h.PowerOff()
	g.removedHosts = append(g.removedHosts, h.Name)
	g.Sleep(10 * time.Second)
	startCall(g, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: h.Name}, nil)
	startCall(g, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: h.Name}, nil)
}

func (g *generator) confirmStoreDown() {
	s := drawItem(g, g.Stores)
	if slices.ContainsFunc(g.Stores, func(other *simhost.Store) bool { return !other.IsUp() || g.Unreachable[other.Name] }) {
		return
	}
	s.Kill()
	g.Sleep(time.Second)
	startCall(g, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name}, nil)
	g.World.Schedule(drawDelay(g, 15*time.Second), s.Start)
}
