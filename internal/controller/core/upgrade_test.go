package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// addEarlierController restarts the leader with a connected peer that lacks missing, which is then not enabled.
func (c *cluster) addEarlierController(missing ...feature.Feature) {
	names := feature.ListNames()
	for _, f := range missing {
		names = slices.DeleteFunc(names, func(name string) bool { return name == f.Name })
		delete(c.etcd, (&record.Feature{Name: f.Name}).GetKey())
	}
	peer := record.Encode(&record.Controller{Name: "peer", Features: names})
	c.etcd[peer.Key], c.term = peer.Value, nil
	c.startController()
	c.connectPeerController(names)
	c.waitUntil("the leader is warm", c.isWarm)
}

func (c *cluster) connectPeerController(features []string) {
	c.term.apply(func(leader *core.Core) {
		leader.RegisterController("peer", "peer:1", nil)
		leader.ConnectController("peer", features)
	})
}

func TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore(t *testing.T) {
	for name, test := range map[string]struct {
		missing feature.Feature
		request func(*cluster) error
	}{
		"wave": {feature.SafetyRecords, func(c *cluster) error {
			_, err := call(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-1"}, Policy: newHookPolicy(1)})
			return err
		}},
		"abandon": {feature.SafetyRecords, func(c *cluster) error {
			c.stores[0].Kill()
			c.sleep(time.Second)
			_, err := call(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
			return err
		}},
		"maintenance": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)})
			return err
		}},
		"import": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: mebibyte, ImportDataBytes: proto.Uint64(0)})
			return err
		}},
		"overwrite": {feature.Records3, func(c *cluster) error {
			grant := mustCall(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"})
			_, err := call(c, asQuery((*core.Core).RenewDiskGrant),
				&apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: proto.Uint64(0)})
			return err
		}},
		"reboot": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true})
			return err
		}},
		"create with auto_restart": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("other"), AutoRestart: true})
			return err
		}},
		"update of auto_restart": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: proto.Bool(true)})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			c.createEmptyDisk("data")
			c.addEarlierController(test.missing)
			require.ErrorContains(t, test.request(c), "upgrade the controllers first")
			c.connectPeerController(feature.ListNames())
			require.NoError(t, test.request(c))
		})
	}
}

func TestOperatorCordonOutlastsTheTermOfAnEarlierLeader(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.endHook(c.startHook(), "exit status 1")
	c.addEarlierController(feature.SafetyRecords)
	c.cordonHosts("host-0")
	// Release 1396873 rebuilds the record of a host that connects from the fields that it knows.
	for _, value := range c.decodeRecords() {
		if h, isHost := value.(*record.Host); isHost {
			h.HasOperatorCordon = false
			c.etcd[h.GetKey()] = record.Encode(h).Value
		}
	}
	c.restartController(0)
	c.hosts[0].Reboot(0)
	c.sleep(time.Second)
	c.acknowledgePatch("host-0")
	c.waitForPhase(hostDone)
	require.True(t, c.getHost("host-0").IsCordoned)
}

func TestRestoredStartWaitsForAHostThatWasConfirmedDownInTheBackup(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		c.hosts[0].PowerOff()
		c.sleep(reconnectDelay)
		c.confirmDown(c.hosts[0])
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		var backup map[string][]byte
		c.waitUntil("the start has a target", func() bool {
			backup = takeBackup()
			return slices.ContainsFunc(c.decodeRecords(), func(value record.Record) bool {
				v, _ := value.(*record.Vm)
				return v.GetStart().GetTarget() != nil
			})
		})
		c.waitForVMState("vm", stateRunning)
		c.hosts[0].Start()
		c.sleep(time.Second)
		c.migrateVM("vm", "host-0")
		c.setReachable(c.hosts[0], false)
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
		c.setReachable(c.hosts[0], true)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
	})
}
