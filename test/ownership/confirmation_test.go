package ownership

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/testing/cluster"
)

// saveBackup returns the function that restores the records with --restore-from.
func (c *testCluster) saveBackup() (restore func()) {
	backupPath := filepath.Join(c.T.TempDir(), "backup")
	c.runLine("controller backup " + backupPath)
	return func() { c.restoreController(backupPath) }
}

// saveSnapshot returns the function that rolls the controller's data directory back.
func (c *testCluster) saveSnapshot() (restore func()) {
	controller, directory := c.GetNode("controller-0"), filepath.Join(c.T.TempDir(), "snapshot")
	controller.Kill()
	c.copyDirectory(controller.DataDirectory, directory)
	c.startNode(controller.Name)
	return func() {
		controller.Kill()
		require.NoError(c.T, os.RemoveAll(controller.DataDirectory))
		require.NoError(c.T, os.Rename(directory, controller.DataDirectory))
		c.startNode(controller.Name)
	}
}

// requireClosedRecords requires that the leader refuses each call that could use or release a host, and names the remedy.
func (c *testCluster) requireClosedRecords() {
	client, err := apiclient.New(c.Transport, c.Plan.GetControllerAddresses())
	require.NoError(c.T, err)
	defer client.Close()
	client.LeaderTimeout = 200 * time.Millisecond
	requireRefusal(c, client.MigrateVm, &apiv1.MigrateVmRequest{Name: "db"})
	requireRefusal(c, client.DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0"}})
	requireRefusal(c, client.GetHost, &apiv1.GetHostRequest{Name: "host-0"})
	requireRefusal(c, client.ControlWave, &apiv1.ControlWaveRequest{Action: apiv1.WaveAction_WAVE_ACTION_RESUME})
	requireRefusal(c, client.ClaimWaveHosts, &apiv1.ClaimWaveHostsRequest{MaxCount: 1})
}

func requireRefusal[Request, Response any](c *testCluster, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) {
	c.WaitUntil(fmt.Sprintf("the refusal of %T names its remedy", request), func() bool {
		_, err := call(c.T.Context(), request)
		require.Equal(c.T, codes.Unavailable, status.Code(err), err)
		return strings.Contains(err.Error(), "cluster reconcile")
	})
}

// No running node can tell the restored records that host-1 is about to reboot.
func TestRecordsThatLackAReleaseServeNothingUntilAConfirmation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		releaseLine  string
		save         func(*testCluster) func()
		afterRelease func(*testCluster)
		// isSavedInWave takes the backup after releaseLine, and before the release.
		isSavedInWave bool
	}{
		"drain and backup":     {releaseLine: "host drain host-1", save: (*testCluster).saveBackup},
		"drain and snapshot":   {releaseLine: "host drain host-1", save: (*testCluster).saveSnapshot},
		"wave without reboots": {releaseLine: "wave start --acknowledge --no-reboot", save: (*testCluster).saveSnapshot},
		"backup from the wave": {releaseLine: "wave start --acknowledge", save: (*testCluster).saveBackup, isSavedInWave: true},
		"agent is down and backup": {
			releaseLine: "wave start --acknowledge", save: (*testCluster).saveBackup,
			afterRelease: func(c *testCluster) { c.GetNode("host-1").Kill() },
		},
		"agent is down": {
			releaseLine: "wave start --acknowledge", save: (*testCluster).saveSnapshot,
			afterRelease: func(c *testCluster) { c.GetNode("host-1").Kill() },
		},
		"reboot during the patch": {
			releaseLine: "wave start --acknowledge", save: (*testCluster).saveBackup,
			afterRelease: func(c *testCluster) { c.powerOffHost("host-1"); c.startNode("host-1") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, cluster.Config{})
			c.StopConfirming()
			hostsPath, releaseLine := filepath.Join(t.TempDir(), "hosts"), test.releaseLine
			require.NoError(t, os.WriteFile(hostsPath, []byte("host-1\n"), 0o600))
			if releaseLine != "host drain host-1" {
				releaseLine += " --no-wait --hosts " + hostsPath
			}
			var restore func()
			if test.isSavedInWave {
				c.GetNode("host-1").Kill()
				c.waitForConnection("host-1", false)
				c.runLine(releaseLine)
				restore = test.save(c)
				c.startNode("host-1")
			} else {
				restore = test.save(c)
				c.waitForConnection("host-1", true)
				c.runLine(releaseLine)
			}
			c.WaitUntil("host-1 is safe", func() bool { return c.GetHost("host-1").IsSafeToReboot })
			if test.afterRelease != nil {
				test.afterRelease(c)
			}

			restore()
			c.WaitUntil("the leader asks for a confirmation", func() bool {
				records, err := c.Operator.ReconcileCluster(t.Context(), &apiv1.ReconcileClusterRequest{})
				return err == nil && records.State == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION
			})
			c.requireClosedRecords()
			require.Regexp(t, "(?s)no patch is running.*no machine that was reported safe will reboot", c.runLine("cluster reconcile"))

			require.NoError(t, c.GetNode("host-1").PowerOff())
			c.startNode("host-1")
			require.NoError(t, c.ConfirmRecords(t.Context()))
			c.waitForConnection("host-1", true)
			if test.isSavedInWave {
				c.requireFailure("wave resume --no-wait", "was aborted")
			}
			c.runLine("vm migrate db" + longPauseFlag)
			c.requireProgress("db")
		})
	}
}
