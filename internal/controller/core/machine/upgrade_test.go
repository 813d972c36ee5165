package machine_test

import (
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

// downgradeToFormat3 stores each permit in its holder's record, as a leader of release e5a5bb6 does.
func downgradeToFormat3(c *coretest.Cluster) {
	c.Sleep(time.Second)
	permits := map[string]*record.Permit{}
	for _, p := range record.Select[*record.Permit](c.DecodeRecords()) {
		permits[p.Holder] = p
		delete(c.Etcd, p.GetKey())
	}
	selectID := func(isSet bool, bootID, otherID uint64) uint64 {
		if isSet {
			return bootID
		}
		return otherID
	}
	c.Etcd = c.EditRecords(func(value record.Record) {
		if member, isMember := value.(*record.WaveHost); isMember && permits[member.Host.Name].GetIsHeldByWave() {
			p := permits[member.Host.Name]
			member.SafeBootId = selectID(p.IsRebootPending, p.BootId, ^p.BootId)
		}
		if h, isHost := value.(*record.Host); isHost && permits[h.Name] != nil {
			p, stored := permits[h.Name], h.Maintenance
			stored.ReleasedBootId, stored.ReleaseUnixNs = selectID(p.IsBootReleased, p.BootId, 0), p.IssueUnixNs
			stored.PendingBootId, stored.HookBootId = selectID(p.IsRebootPending, p.BootId, 0), selectID(p.IsSecondReboot, ^p.BootId, 0)
			stored.HookClaimId, stored.HookRunner, stored.AwaitsAcknowledgement = p.HookClaimId, p.HookRunner, p.AwaitsAcknowledgement && !p.IsHeldByWave
			stored.MayHaveOrderedReboot, stored.HookEndUnixNs, stored.IsPendingBootConfirmed = p.MayHaveOrderedReboot, p.HookEndUnixNs, p.IsPendingBootConfirmed
		}
	})
	for _, f := range []feature.Feature{feature.Records4, feature.Records5} {
		delete(c.Etcd, (&record.Feature{Name: f.Name}).GetKey())
	}
}

func restartLeader(c *coretest.Cluster) {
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
	for upgradeIndex := range steps {
		c := coretest.NewSharedCluster(t, 1, 4, 3)
		c.CreateVM("vm", "host-3")
		for index, runStep := range steps {
			runStep(c)
			if c.Sleep(time.Second); index == upgradeIndex {
				downgradeToFormat3(c)
			}
			restartLeader(c)
			coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
		}
		require.Contains(t, c.ListWaveHosts()[0].Reason, "rebooted before its hook ended")
		c.Hosts[0].Reboot(time.Second)
		require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
		c.Sleep(time.Second)
		restartLeader(c)
		require.False(t, c.GetHost("host-0").IsCordoned)
		require.Empty(t, record.Select[*record.Permit](c.DecodeRecords()))
	}
}

// downgradeHostRecords removes the fields of each host that release 1396873 does not have.
func downgradeHostRecords(c *coretest.Cluster) {
	downgradeToFormat3(c)
	c.Etcd = c.EditRecords(func(value record.Record) {
		if h, isHost := value.(*record.Host); isHost && h.Maintenance != nil {
			h.HasOperatorCordon, h.Maintenance.MayHaveOrderedReboot, h.Maintenance.HookEndUnixNs = false, false, 0
			h.Maintenance.IsPendingBootConfirmed = false
		}
	})
	delete(c.Etcd, (&record.Feature{Name: feature.SafetyRecords.Name}).GetKey())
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
	c.EndHook(c.StartHook(), "exit status 255")
	downgradeHostRecords(c)
	c.ControlWave(coretest.WaveRetry)
	c.Sleep(10 * time.Second)
	require.Empty(t, c.ClaimHosts(0))
	c.Hosts[0].Reboot(0)
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
}
