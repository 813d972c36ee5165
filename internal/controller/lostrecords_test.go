package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/simhost"
)

// saveSnapshot copies the data directory of p. restore puts it back, while p is not running.
func (c *cluster) saveSnapshot(p *process) (restore func()) {
	p.kill()
	restore = c.copyDataDirectory(p)
	p.start()
	c.waitForNodes()
	return restore
}

func (c *cluster) copyDataDirectory(p *process) (restore func()) {
	snapshot := p.dataDirectory + ".snapshot"
	require.NoError(c.t, os.CopyFS(snapshot, os.DirFS(p.dataDirectory)))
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

// saveLiveSnapshot is saveSnapshot without the end of the term.
func (c *cluster) saveLiveSnapshot(p *process) (restore func()) {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	var info unix.Siginfo
	c.waitUntil("the controller is stopped", func() bool { return unix.Waitid(unix.P_PID, p.running.Process.Pid, &info, unix.WSTOPPED, nil) == nil })
	return c.copyDataDirectory(p)
}

// waitForSavedPositions returns once each store node has saved a position that covers every write so far.
func (c *cluster) waitForSavedPositions() {
	page, err := c.client.GetBackupService().ExportRecords(c.ctx, &apiv1.ExportRecordsRequest{})
	require.NoError(c.t, err)
	leadership, err := record.DecodeLeadership(page.Leadership)
	require.NoError(c.t, err)
	for index := range storeCount {
		c.waitUntil("a store node has saved its position", func() bool {
			return nodelink.ReadPosition(c.getPositionPath(fmt.Sprint("store-", index))).GetWriteCount() >= leadership.Lineage.WriteCount
		})
	}
}

func (c *cluster) waitForRollbackError() {
	c.waitForCallError("records were rolled back", func(client *apiclient.Client) error {
		return getError(client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "absent"}))
	})
}

func TestRollbackWithinOneTermIsDetected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single, backupPath := c.controllers[0], filepath.Join(t.TempDir(), "backup")
	c.createDisk("first")
	restore := c.saveLiveSnapshot(single)
	require.NoError(t, getError(c.client.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{Names: listHostNames(1)})))
	require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath, false)))
	c.waitForSavedPositions()
	single.kill()
	restore()
	single.start()
	c.waitForRollbackError()
	require.Zero(t, c.getStatus().ConnectedStoreCount)
	require.ErrorContains(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath, false)), "it has writes")
	require.ErrorContains(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath+".new", false)), "rolled back")
}

func TestEmptyStoreHidesNoLostRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	c.createDisk("first")
	c.waitForSavedPositions()
	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	config := nodelink.Config{Transport: transport.New(c.authority.Issue(pki.RoleStore, "empty"), nil), Addresses: c.addresses}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	c.fleet.Update(func(world *simhost.World) {
		store := world.AddStore("empty", "")
		workers.Go(func() { _ = c.fleet.ConnectStore(c.ctx, config, store) })
	})
	single.start()
	c.waitUntil("the empty store node is admitted", func() bool {
		page, err := c.client.GetBackupService().ExportRecords(c.ctx, &apiv1.ExportRecordsRequest{})
		require.NoError(t, err)
		return slices.ContainsFunc(page.Records, func(entry *apiv1.ExportedRecord) bool { return entry.Key == (&record.Store{Name: "empty"}).GetKey() })
	})
	c.waitForCallError("records are empty", func(client *apiclient.Client) error { return getError(client.ListAllDisks(c.ctx, nil)) })
}

func TestCurrentRecordsAdmitHostThatOutdatedOnesAdmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	c.createDisk("first")
	restoreOutdated := c.saveSnapshot(single)
	c.createDisk("second")
	c.waitForSavedPositions()
	single.kill()
	require.NoError(t, os.Rename(single.dataDirectory, single.dataDirectory+".intact"))
	restoreOutdated()
	single.start()
	c.waitForRollbackError()

	witness := c.startWitness()
	c.waitUntil("the witness is admitted", func() bool {
		hosts, err := c.client.ListAllHosts(c.ctx, nil)
		require.NoError(t, err)
		return len(hosts) == 2
	})
	expectedCount := witness.commandCount.Load() + 10
	c.waitUntil("the witness has answers", func() bool { return witness.commandCount.Load() >= expectedCount })
	require.Zero(t, witness.positionCount.Load())

	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	require.NoError(t, os.Rename(single.dataDirectory+".intact", single.dataDirectory))
	single.start()
	c.hostCount++
	c.waitForNodes()
}

func TestOnlyOutdatedRecordsAreMarkedWhenAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	single := c.controllers[0]
	requireWaveState := func(expected apiv1.WaveState) {
		c.waitForNodes()
		wave, err := c.client.GetWave(c.ctx, &apiv1.GetWaveRequest{})
		require.NoError(t, err)
		require.Equal(t, expected, wave.State, wave.Reason)
	}
	c.createDisk("first")
	require.NoError(t, getError(c.client.StartWave(c.ctx, &apiv1.StartWaveRequest{Names: listHostNames(1), Policy: &apiv1.WavePolicy{}})))
	c.waitForSavedPositions()
	single.arguments = append(single.arguments, "--accept-old-records")
	restore := c.saveSnapshot(single)
	requireWaveState(apiv1.WaveState_WAVE_STATE_RUNNING)

	c.createDisk("second")
	c.waitForSavedPositions()
	single.kill()
	restore()
	single.start()
	requireWaveState(apiv1.WaveState_WAVE_STATE_HALTED)
	single.restartWithMembers(single)
	requireWaveState(apiv1.WaveState_WAVE_STATE_HALTED)
}

func TestEmptyRecordsAreSavedOnlyOnceTheStoreNodesCouldHaveReported(t *testing.T) {
	t.Parallel()
	c, startTime := newCluster(t), time.Now()
	c.startControllers(1)
	c.client = c.newClient()
	c.waitForLog(c.controllers[0], "this controller is the leader")
	require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), filepath.Join(t.TempDir(), "backup"), false)))
	require.GreaterOrEqual(t, time.Since(startTime), etcd.NodeReportDelay)
}
