package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/nodelink"
)

// saveSnapshot copies the data directory of p. restore puts it back, while p is not running.
func (c *cluster) saveSnapshot(p *process) (restore func()) {
	snapshot := p.dataDirectory + ".snapshot"
	p.kill()
	require.NoError(c.t, os.CopyFS(snapshot, os.DirFS(p.dataDirectory)))
	p.start()
	c.waitForNodes()
	return func() {
		require.NoError(c.t, os.RemoveAll(p.dataDirectory))
		require.NoError(c.t, os.Rename(snapshot, p.dataDirectory))
	}
}

func (c *cluster) getPositionPath(node string) string {
	return filepath.Join(c.positionDirectory, node)
}

// createWitnessedDisk returns once each store node has saved a position that covers the new disk.
func (c *cluster) createWitnessedDisk(name string) {
	c.createDisk(name)
	// Every position of a later term covers it.
	term := c.getStatus().Term
	c.waitUntil("another term has begun", func() bool {
		status := c.getStatus()
		if status.Term == term {
			leader := c.controllers[slices.IndexFunc(c.controllers, func(p *process) bool { return p.name == status.Leader })]
			leader.kill()
			leader.start()
		}
		return status.Term > term
	})
	for index := range storeCount {
		c.waitUntil("a store node has saved its position", func() bool {
			return nodelink.ReadPosition(c.getPositionPath(fmt.Sprint("store-", index))).GetLeaderTerm() > term
		})
	}
}

// waitForCallError repeats call with a short timeout until its error contains text.
func (c *cluster) waitForCallError(text string, call func(*apiclient.Client) error) {
	client := c.newClient()
	client.LeaderTimeout = 2 * time.Second
	c.waitUntil("a call fails with "+text, func() bool { return strings.Contains(fmt.Sprint(call(client)), text) })
}

func TestNodesFollowNoWipedController(t *testing.T) {
	t.Parallel()
	for remedy, expectedNames := range map[string][]string{"directory": {"first"}, "--restore-from": {"first"}, "--accept-old-records": nil} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1)
			single, backupPath := c.controllers[0], filepath.Join(t.TempDir(), "backup")
			c.createWitnessedDisk("first")
			require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath, false)))
			single.kill()
			require.NoError(t, os.Rename(single.dataDirectory, single.dataDirectory+".intact"))
			single.start()
			c.waitForCallError("records are empty", func(client *apiclient.Client) error { return getError(client.ListAllDisks(c.ctx, nil)) })

			single.kill()
			switch remedy {
			case "directory":
				require.NoError(t, os.RemoveAll(single.dataDirectory))
				require.NoError(t, os.Rename(single.dataDirectory+".intact", single.dataDirectory))
			case "--restore-from":
				require.NoError(t, os.RemoveAll(single.dataDirectory))
				single.arguments = append(single.arguments, remedy, backupPath)
			default:
				single.arguments = append(single.arguments, remedy)
			}
			single.start()
			c.waitForNodes()
			require.Equal(t, expectedNames, c.listDiskNames())
			single.restartWithMembers(single)
			c.waitForNodes()
		})
	}
}

func TestEmptyRecordsAnswerOnlyOnceTheStoreNodesCouldHaveReported(t *testing.T) {
	t.Parallel()
	c, startTime := newCluster(t), time.Now()
	c.startControllers(1)
	c.client = c.newClient()
	require.Empty(t, c.listDiskNames())
	require.GreaterOrEqual(t, time.Since(startTime), etcd.NodeReportDelay)
}

func TestRollbackOfEveryControllerIsDetected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	restore := c.saveSnapshot(single)
	c.createWitnessedDisk("first")
	single.kill()
	restore()
	for range 2 {
		single.start()
		c.waitForCallError("records were rolled back", func(client *apiclient.Client) error {
			return getError(client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "first"}))
		})
		require.Zero(t, c.getStatus().ConnectedStoreCount)
		single.kill()
	}
	single.arguments = append(single.arguments, "--accept-old-records")
	single.start()
	c.waitForNodes()
	c.createDisk("second")
}

func TestRolledBackControllerIsDetectedAfterARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	testCtx := c.ctx
	nodeCtx, stopNodes := context.WithCancel(testCtx)
	c.ctx = nodeCtx
	c.startNodes(3, 1)
	intact, rolledBack, lagging := c.controllers[0], c.controllers[1], c.controllers[2]
	restore := c.saveSnapshot(rolledBack)
	lagging.kill()
	c.createWitnessedDisk("first")

	stopNodes()
	intact.kill()
	rolledBack.kill()
	restore()
	restarted := *c
	restarted.ctx = testCtx
	require.NoError(t, os.Link(c.getPositionPath("store-0"), c.getPositionPath("witness")))
	restarted.connectWitness()
	rolledBack.start()
	lagging.start()
	for _, p := range c.controllers[1:] {
		restarted.waitForLog(p, "start controller-0,")
	}
	intact.start()
	require.Equal(t, []string{"first"}, restarted.listDiskNames())
}
