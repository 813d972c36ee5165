package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	"drainless/internal/controller/leader"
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
	c.waitForSavedPositions()
}

// waitForCallError repeats call with a short timeout until its error contains text.
func (c *cluster) waitForCallError(text string, call func(*apiclient.Client) error) {
	client := c.newClient()
	client.LeaderTimeout = 2 * time.Second
	c.waitUntil("a call fails with "+text, func() bool { return strings.Contains(fmt.Sprint(call(client)), text) })
}

func (c *cluster) getRecords() *apiv1.Reconciliation {
	c.t.Helper()
	records, err := c.client.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{})
	require.NoError(c.t, err)
	return records
}

// confirmRecords acts as the operator once the records have the expected state.
func (c *cluster) confirmRecords(expected apiv1.RecordsState) {
	c.t.Helper()
	c.waitUntil("the records are confirmed", func() bool {
		records := c.getRecords()
		if records.State != expected || records.ConfirmationCode == "" {
			return false
		}
		require.Contains(c.t, records.Cause, "drainless cluster reconcile")
		// A change of leader replaces the code.
		confirmed, err := c.client.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: records.ConfirmationCode})
		require.NotEqual(c.t, records.Generation, confirmed.GetGeneration())
		return err == nil
	})
}

const awaitingConfirmation = apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION

func TestNodesFollowNoWipedController(t *testing.T) {
	t.Parallel()
	for remedy, expectedNames := range map[string][]string{"directory": {"first"}, "--restore-from": {"first"}, "confirmation": nil} {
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
			}
			single.start()
			if remedy != "directory" {
				c.confirmRecords(awaitingConfirmation)
			}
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
	require.GreaterOrEqual(t, time.Since(startTime), leader.EmptyRecordsDelay)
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
	single.start()
	c.confirmRecords(awaitingConfirmation)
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
	require.NoError(t, os.Link(c.getPositionPath("store-0"), c.getPositionPath("idle")))
	restarted.connectIdleHost()
	rolledBack.start()
	lagging.start()
	for _, p := range c.controllers[1:] {
		restarted.waitForLog(p, "start controller-0,")
	}
	intact.start()
	restarted.connectEmptyStore("empty") // The others stay down.
	restarted.confirmRecords(apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES)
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
	c.waitForWitnesses(storeNames...)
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

// connectEmptyStore uses a fleet of its own, so it outlasts the other nodes.
func (c *cluster) connectEmptyStore(name string) {
	config := nodelink.Config{Transport: transport.New(c.authority.Issue(pki.RoleStore, name), nil), Addresses: c.addresses}
	fleet := simhost.NewFleet(simhost.Config{Seed: rand.Uint64(), Verifier: c.authority.Issue(pki.RoleOperator, "verifier").GrantVerifier()})
	var workers sync.WaitGroup
	c.t.Cleanup(workers.Wait)
	workers.Go(func() { fleet.Run(c.ctx) })
	fleet.Update(func(world *simhost.World) {
		store := world.AddStore(name, "")
		workers.Go(func() { _ = fleet.ConnectStore(c.ctx, config, store) })
	})
}

func TestEmptyStoreHidesNoLostRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	c.createDisk("first")
	c.waitForSavedPositions()
	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	// Only the empty store nodes know the new address, so they become the witnesses.
	knownAddress := single.address
	single.address = reserveAddress(t)
	single.setMembers(single)
	c.addresses = []string{single.address, knownAddress}
	c.client = c.newClient()
	emptyNames := []string{"empty-0", "empty-1"}
	for _, name := range emptyNames {
		c.connectEmptyStore(name)
	}
	single.start()
	c.waitForWitnesses(emptyNames...)
	single.kill()
	single.address = knownAddress
	single.restartWithMembers(single)
	c.waitForCallError("records are empty", func(client *apiclient.Client) error { return getError(client.ListAllDisks(c.ctx, nil)) })
}

func TestCurrentRecordsAdmitHostThatOutdatedOnesAnswered(t *testing.T) {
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

	counts := c.startIdleHost()
	expectedCount := counts.commandCount.Load() + 10
	c.waitUntil("the host has answers", func() bool { return counts.commandCount.Load() >= expectedCount })
	require.Zero(t, counts.positionCount.Load())

	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	require.NoError(t, os.Rename(single.dataDirectory+".intact", single.dataDirectory))
	single.start()
	c.hostCount++
	c.waitForNodes()
}

func TestOnlyOutdatedRecordsAreMarkedWhenConfirmed(t *testing.T) {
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
	restore := c.saveSnapshot(single)
	requireWaveState(apiv1.WaveState_WAVE_STATE_RUNNING)

	c.createDisk("second")
	c.waitForSavedPositions()
	single.kill()
	restore()
	single.start()
	c.confirmRecords(awaitingConfirmation)
	requireWaveState(apiv1.WaveState_WAVE_STATE_ABORTED)
	single.restartWithMembers(single)
	requireWaveState(apiv1.WaveState_WAVE_STATE_ABORTED)
}

func TestEmptyRecordsAreSavedOnlyOnceTheStoreNodesCouldHaveReported(t *testing.T) {
	t.Parallel()
	c, startTime := newCluster(t), time.Now()
	c.startControllers(1)
	c.client = c.newClient()
	c.waitForLog(c.controllers[0], "this controller is the leader")
	require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), filepath.Join(t.TempDir(), "backup"), false)))
	require.GreaterOrEqual(t, time.Since(startTime), leader.EmptyRecordsDelay)
}

var storeNames = []string{"store-0", "store-1", "store-2"}

// waitForWitnesses takes the names in sorted order.
func (c *cluster) waitForWitnesses(expectedNames ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the witnesses are ", expectedNames), func() bool {
		var names []string
		for _, witness := range c.getRecords().Witnesses {
			names = append(names, witness.Name)
		}
		slices.Sort(names)
		return slices.Equal(names, expectedNames)
	})
}
