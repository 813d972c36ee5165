package core_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func TestVMCreatedAfterTheBackupIsAdoptedDespiteACrashAtEachStep(t *testing.T) {
	for crashOffset, isCovered := 1, false; !isCovered; crashOffset++ {
		c := coretest.NewCluster(t, 1, 3, 4)
		backup := maps.Clone(c.Etcd)
		spec := coretest.NewSpec("late")
		spec.Group, spec.Disks = "replicas", []*apiv1.DiskSpec{{SizeBytes: 200 * coretest.Mebibyte}, {SizeBytes: 4096}}
		created := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
		// The host's configurations are then outdated.
		moved := c.MigrateVM("late", "host-1").Vm
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		c.WaitUntil("the node is empty", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
		expectedDisks := coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks

		c.CrashStep = c.StepCount + crashOffset
		c.RestoreEtcd(backup)
		c.WaitForVMCount(1)
		c.WaitForRedundancy()
		isCovered, c.CrashStep = c.StepCount < c.CrashStep, 0
		c.WaitForVMCount(1)
		c.WaitForRedundancy()
		require.Equal(t, created.Spec.String(), c.GetVM("late").Spec.String())
		for index, d := range coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks {
			d.CreateUnixNs = expectedDisks[index].CreateUnixNs
			require.Equal(t, expectedDisks[index].String(), d.String())
		}
		require.Zero(t, c.GetStore("store-1").OrphanSegmentCount)

		c.WaitForDrain(c.DrainHosts(1, "host-1"))
		require.Greater(t, c.GetVM("late").GrantNumber, moved.GrantNumber)
		c.WaitForAgreement()
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "late", Force: true, DeleteDisks: true})
		c.WaitUntil("the replicas are deleted", func() bool { return c.Stores[1].GetReplicaCount() == 0 })
	}
}

func TestAdoptedVMKeepsItsSettings(t *testing.T) {
	update := func(c *coretest.Cluster) {
		coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{
			Name: "late", Labels: map[string]string{"tier": "gold"}, RemovedLabels: []string{"tenant"}, MaxPauseNs: new(int64(time.Second)), MaxThrottle: new(0.25), AutoRestart: new(false),
		})
	}
	for name, change := range map[string]func(*coretest.Cluster){
		"no update": func(*coretest.Cluster) {},
		"update":    update,
		"pool and group": func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "late", Pool: new("fast"), Group: new("replicas")})
		},
		"update before a migration": func(c *coretest.Cluster) {
			update(c)
			c.MigrateVM("late", "host-1")
		},
		"update during a migration": func(c *coretest.Cluster) {
			c.StartMigration("late", "host-1")
			c.WaitUntil("the attempt is open", func() bool { return c.GetVM("late").MigrationId != 0 })
			update(c)
		},
		"update while the host is disconnected, and a failover": func(c *coretest.Cluster) {
			c.SetReachable(c.Hosts[0], false)
			update(c)
			c.RestartController(0)
			c.SetReachable(c.Hosts[0], true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			c.Hosts[2].Labels = map[string]string{"pool": "fast"}
			c.ReconnectHosts()
			backup := c.TakeSnapshot()
			coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{
				Spec: coretest.NewSpec("late"), Host: "host-0", Wait: true,
				Labels: map[string]string{"tenant": "a"}, MaxPauseNs: int64(time.Minute), MaxThrottle: new(0.5), AutoRestart: true,
			})
			change(c)
			c.Sleep(time.Second)
			getSettings := func() []any {
				view := c.GetVM("late")
				return []any{view.Spec.Pool, view.Spec.Group, view.Labels, view.MaxPauseNs, view.MaxThrottle, view.AutoRestart}
			}
			expected, stored := getSettings(), findOnlyVMRecord(c)
			require.Equal(t, stored.SettingsRevision, stored.SavedSettingsRevision, "a new leader must not send the settings again")
			c.RestoreEtcd(backup)
			c.WaitForVMCount(1)
			require.Equal(t, expected, getSettings())
		})
	}
}

func TestVMIsAdoptedDuringItsHandoff(t *testing.T) {
	for _, kind := range []handoff.Kind{handoff.Kind_KIND_PREPARE, handoff.Kind_KIND_STATE, handoff.Kind_KIND_COMMIT} {
		c := coretest.NewCluster(t, 1, 2, 3)
		backup := maps.Clone(c.Etcd)
		c.CreateVM("late", "host-0")
		c.Hosts[0].OnPhase = func(sent handoff.Kind) { c.Hosts[0].IsIsolated = c.Hosts[0].IsIsolated || sent == kind }
		c.StartMigration("late", "host-1")
		c.WaitUntil("the source is cut off", func() bool { return c.Hosts[0].IsIsolated })
		c.RestoreEtcd(backup)
		c.WaitForVMCount(1)
		c.Hosts[0].OnPhase, c.Hosts[0].IsIsolated = nil, false
		c.Sleep(10 * time.Second)
		c.WaitForAgreement()
		require.Equal(t, coretest.StateRunning, c.GetVM("late").State, kind)
		c.MigrateVM("late", "")
	}
}

func TestAdoptedVMKeepsApartFromTheDeletedVMOfItsName(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	backup := maps.Clone(c.Etcd)
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	successor := c.CreateVM("vm", "host-1").Spec
	c.RestoreEtcd(backup)
	c.WaitForVMCount(2)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_UNKNOWN)
	adopted := c.MigrateVM(fmt.Sprintf("vm-%016x", successor.Id), "host-0").Vm
	require.Equal(t, fmt.Sprintf("vm-0-%016x", successor.Disks[0].Id), adopted.Spec.Disks[0].Name)
}

func TestAdoptionWaitsUntilTheRecordReleasesItsDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("old", "host-0")
	backup := maps.Clone(c.Etcd)
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old", Force: true})
	spec := coretest.NewSpec("new")
	spec.Disks = []*apiv1.DiskSpec{{Name: "old-0"}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-1", Wait: true})
	c.RestoreEtcd(backup)
	drainID := c.DrainHosts(1, "host-1")
	c.Sleep(time.Minute)
	require.Contains(t, c.GetHost("host-1").UnsafeReason, `attaches disk "old-0" to VM "old"`)
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "old"})
	c.WaitForDrain(drainID)
	require.Equal(t, "host-0", c.GetVM("new").Host)
}

// commandSink keeps the last command to a host.
type commandSink struct {
	coretest.DiscardSink
	last *nodepb.HostCommand
}

func (s *commandSink) SendToHost(_ core.Session, command *nodepb.HostCommand) { s.last = command }

func TestAssignmentWithoutACurrentGrantIsNotAdopted(t *testing.T) {
	const vmID, diskID, grantNumber, attemptID = 1, 2, 3, 4
	segment := vdisk.SegmentConfig{Disk: diskID, DiskBytes: 4096, SegmentBytes: 64 * coretest.Mebibyte, Version: 1}
	stored := &record.Segment{Version: 1}
	for index := range segment.Members {
		segment.Members[index] = vdisk.Member{Node: fmt.Sprint("store-", index), Address: "store:1", Incarnation: 1, JoinedVersion: 1}
		stored.Members = append(stored.Members, &record.Member{Store: segment.Members[index].Node})
	}
	signGrant := func(host string) []byte {
		return vdisk.SignToken(coretest.SignInsecurely, vdisk.Grant{Disk: diskID, Number: grantNumber, Host: host, BootID: 1, Attempt: attemptID})
	}
	for expected, test := range map[string]struct {
		change   func(*nodepb.Assignment)
		stored   record.Record
		isForged bool
	}{
		"1 VMs are on the host":       {},
		"has no signed grant 3":       {isForged: true},
		"no signed grant 3 for this":  {change: func(a *nodepb.Assignment) { a.Disks[0].Grant = signGrant("other") }},
		"has been deleted":            {stored: &record.Tombstone{Id: diskID}},
		"has had grant 3":             {stored: &record.Disk{Id: diskID, Name: "disk", LastGrantNumber: grantNumber, Segments: []*record.Segment{stored}}},
		"grants for 0 of 0 disks":     {change: func(a *nodepb.Assignment) { a.Reset() }},
		"has no signed configuration": {change: func(a *nodepb.Assignment) { a.Spec.Disks[0].SizeBytes *= 2 }},
		"do not cover":                {change: func(a *nodepb.Assignment) { a.Disks[0].Segments = nil }},
		"must be 1 to 63 letters":     {change: func(a *nodepb.Assignment) { a.Spec.Name = "a/b" }},
		"max_pause_ns is -1":          {change: func(a *nodepb.Assignment) { a.Settings = &nodepb.VmSettings{MaxPauseNs: -1} }},
		"memory_bytes is 0":           {change: func(a *nodepb.Assignment) { a.Spec.MemoryBytes = 0 }},
		`names disk "disk" twice`: {change: func(a *nodepb.Assignment) {
			a.Spec.Disks, a.Disks = append(a.Spec.Disks, a.Spec.Disks[0]), append(a.Disks, a.Disks[0])
		}},
	} {
		assignment := &nodepb.Assignment{
			Spec:  &apiv1.VmSpec{Id: vmID, Name: "vm", MemoryBytes: coretest.Mebibyte, Disks: []*apiv1.DiskSpec{{Id: diskID, Name: "disk", SizeBytes: 4096}}},
			Disks: []*nodepb.DiskAssignment{{Grant: signGrant("host"), Segments: [][]byte{vdisk.SignToken(coretest.SignInsecurely, segment)}}},
		}
		if test.change != nil {
			test.change(assignment)
		}
		sink := &commandSink{}
		leader, err := core.New(core.Config{
			Sink: sink, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			Verifier: func(_, _ []byte) bool { return !test.isForged }, ValidateSpec: func(*apiv1.VmSpec) error { return nil },
		}, []record.Record{&record.Host{Name: "host", IsCordoned: true}, test.stored}, time.Unix(1, 0))
		require.NoError(t, err)
		leader.ConnectHost("host", "", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{
			{VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: grantNumber, AttemptId: attemptID},
		}})
		leader.Settle()
		leader.HandleHostMessage("host", &nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: &nodepb.CommandReply{CommandId: sink.last.CommandId, Assignment: assignment}}})
		leader.Settle()
		h, err := leader.GetHost(&apiv1.GetHostRequest{Name: "host"})
		require.NoError(t, err)
		require.Contains(t, h.UnsafeReason, expected)
		require.NotNil(t, sink.last.GetDescribe(), "the copy must be left alone")
	}
}
