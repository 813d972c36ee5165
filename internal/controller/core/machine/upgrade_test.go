package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// restartWithFormat keeps format version 4 off, as a controller of release e5a5bb6 does, unless isUpgraded.
func restartWithFormat(c *coretest.Cluster, isUpgraded bool) {
	c.Sleep(time.Second)
	if c.Config.Features = feature.List(); !isUpgraded {
		c.Config.Features = slices.DeleteFunc(slices.Clone(c.Config.Features), func(f feature.Feature) bool { return f.Name == feature.Records4.Name })
		delete(c.Etcd, (&record.Feature{Name: feature.Records4.Name}).GetKey())
	}
	c.RestartController(0)
	c.Sleep(time.Second)
}

func TestPermitOutlastsAnUpgradeAtEachStepOfItsPatch(t *testing.T) {
	var claimID uint64
	steps := []func(c *coretest.Cluster){
		func(c *coretest.Cluster) { claimID = c.StartHook() },
		func(c *coretest.Cluster) { c.Hosts[0].Reboot(0) },
		func(c *coretest.Cluster) { c.EndHook(claimID, "") },
	}
	for upgradeIndex := range len(steps) + 1 {
		c := coretest.NewSharedCluster(t, 1, 4, 3)
		c.CreateVM("vm", "host-3")
		restartWithFormat(c, false)
		for index, runStep := range steps {
			runStep(c)
			restartWithFormat(c, index >= upgradeIndex)
			if index < upgradeIndex {
				require.Empty(t, record.Select[*record.Permit](c.DecodeRecords()))
			}
			coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
		}
		require.Contains(t, c.ListWaveHosts()[0].Reason, "rebooted before its hook ended")
		c.Hosts[0].Reboot(time.Second)
		require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
		restartWithFormat(c, true)
		require.False(t, c.GetHost("host-0").IsCordoned)
		require.Empty(t, record.Select[*record.Permit](c.DecodeRecords()))
	}
}

// downgradeHostRecords removes the fields of each host that release 1396873 does not have.
func downgradeHostRecords(c *coretest.Cluster) {
	c.Sleep(time.Second)
	c.Etcd = c.EditRecords(func(value record.Record) {
		if h, isHost := value.(*record.Host); isHost && h.Maintenance != nil {
			h.HasOperatorCordon, h.Maintenance.MayHaveOrderedReboot, h.Maintenance.HookEndUnixNs = false, false, 0
			h.Maintenance.IsPendingBootConfirmed = false
		}
	})
	delete(c.Etcd, (&record.Feature{Name: feature.SafetyRecords.Name}).GetKey())
	c.Config.Features = feature.List()
	// The first leader enables the feature, so the second has only what that one has stored.
	for range 2 {
		c.RestartController(0)
		c.Sleep(10 * time.Second)
	}
}

func TestOperatorCordonFromBeforeAnUpgradeOutlastsARetry(t *testing.T) {
	for name, isCordoned := range map[string]bool{"cordoned": true, "uncordoned since": false} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			restartWithFormat(c, false)
			c.EndHook(c.StartHook(), "exit status 1")
			c.CordonHosts("host-0")
			c.Hosts[0].Reboot(0)
			if downgradeHostRecords(c); !isCordoned {
				c.UncordonHosts("host-0")
			}
			c.ControlWave(coretest.WaveRetry)
			require.EqualValues(t, 1, c.RebootClaimedHosts(time.Second, nil).DoneCount)
			require.Equal(t, isCordoned, c.GetHost("host-0").IsCordoned)
		})
	}
}

func TestHookThatFailedBeforeAnUpgradeMayHaveOrderedAReboot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	restartWithFormat(c, false)
	c.EndHook(c.StartHook(), "exit status 255")
	downgradeHostRecords(c)
	c.ControlWave(coretest.WaveRetry)
	c.Sleep(10 * time.Second)
	require.Empty(t, c.ClaimHosts(0))
	c.Hosts[0].Reboot(0)
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
}
