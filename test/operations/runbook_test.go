package operations

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

func TestRunbookPage(t *testing.T) {
	page := loadWalkthrough(t, "docs/operations.md")
	cluster, s := startCluster(t, cluster.Config{EnableFaults: true, Size: cluster.Size{HostCount: 2, StoreCount: 5, ControllerCount: 1}})
	source, destination := cluster.GetNode("host-0"), cluster.GetNode("host-1")
	s.runScript("drainless vm create database --host host-0 --memory 16MiB --disk-size 512MiB --iops 50")
	runProcedure := func(heading, expected string) {
		t.Helper()
		require.Contains(t, s.runScript(page.takeScript(heading)), expected)
		s.requireGuestProgress()
	}

	powerOffBeforeCommit(s, source, destination)
	require.NoError(t, destination.Start(t.Context()))
	s.waitForOutput("drainless migration list --open", "unresolvable")
	runProcedure("A paused VM", "unresolvable")

	s.runScript("drainless vm stop database; drainless vm start database --host host-0")
	require.NoError(t, source.PowerOff())
	s.waitForOutput("drainless host list --disconnected", "host-0")
	runProcedure("A dead host", "lost")

	require.NoError(t, cluster.GetNode("store-0").WipeData())
	runProcedure("A lost store node", "store-0")
	require.NotContains(t, s.runScript("drainless disk list"), "store-0")
	runProcedure("A full or failing store disk", "store-1")
	s.waitForOutput("drainless disk list --output json", `"degraded_segment_count": 0`)
	runProcedure("Rebooting a store node", "is in maintenance until")

	wipeNodes(t, cluster, "store-2", "store-3")
	s.waitForOutput("drainless disk list", "has lost its replica.*has lost its replica")
	runProcedure("A disk without a quorum", "Recovered disk database-0")

	// TestDeploymentPage performs the restore itself.
	runProcedure("Backing up the controllers", "Saved")
	runProcedure("Lost controller state", "database")
	runProcedure("Slow or failing migrations", "NAME")
	s.runScript(`ln -s "$CLUSTER/authority" ca; ln -s "$CLUSTER/pki/host-1" host-1`)
	runProcedure("A node that does not connect", `host "host-1" are valid`)
	runProcedure("An expiring certificate", "Wrote")
}

// powerOffBeforeCommit powers off the destination after the source has released the
// VM and before it sends Commit. The attempt's id selects the message that the commit
// phase precedes, so the VM moves back and forth until the source reaches that phase.
func powerOffBeforeCommit(s *shell, source, destination *cluster.Node) {
	subscription, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	powerErrors := make(chan error, 1)
	powerOff := sync.OnceFunc(func() { powerErrors <- destination.PowerOff() })
	require.NoError(s.t, source.SubscribePhases(subscription, []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
		if event.Source == source.Name {
			powerOff()
		}
	}))
	for {
		s.runScript("drainless vm migrate database --max-pause 1m --no-wait --to " + destination.Name)
		waitForMatch(s.t, "completed|powered off", func() string {
			if len(powerErrors) > 0 {
				return "powered off"
			}
			return s.runScript("drainless migration list --limit 1")
		})
		if len(powerErrors) > 0 {
			require.NoError(s.t, <-powerErrors)
			return
		}
		s.runScript("drainless vm migrate database --max-pause 1m --to " + source.Name)
	}
}
