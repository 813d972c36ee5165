package controller_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/rpc/pki"
)

func (p *process) restartWithMembers(members ...*process) {
	p.kill()
	p.setMembers(members...)
	p.start()
}

func (c *cluster) waitForLog(p *process, text string) {
	c.t.Helper()
	c.waitUntil(p.name+" logs "+text, func() bool {
		log, err := os.ReadFile(p.log.Name())
		require.NoError(c.t, err)
		return strings.Contains(string(log), text)
	})
}

// createDisk waits for the store nodes, whose streams can time out on a busy machine.
func (c *cluster) createDisk(name string) {
	c.t.Helper()
	c.waitUntil("the store nodes are connected for disk "+name, func() bool {
		_, err := c.client.CreateDisk(c.ctx, &apiv1.CreateDiskRequest{Name: name, SizeBytes: 4096})
		if err != nil {
			require.ErrorContains(c.t, err, "a disk needs connected store nodes")
		}
		return err == nil
	})
}

func (c *cluster) listDiskNames() (names []string) {
	disks, err := c.client.ListAllDisks(c.ctx, nil)
	require.NoError(c.t, err)
	for _, disk := range disks {
		names = append(names, disk.Name)
	}
	return names
}

// requireQuorumWithout shows that the other controllers vote, and have the disk "first".
func (c *cluster) requireQuorumWithout(p *process) {
	c.t.Helper()
	c.waitForNodes()
	p.kill()
	c.waitUntil("another controller leads", func() bool { return c.getStatus().Leader != p.name })
	require.Contains(c.t, c.listDiskNames(), "first")
}

func TestControllerMovesToAnotherAddress(t *testing.T) {
	for name, isWiped := range map[string]bool{"replaced": true, "with its data": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 1)
			c.createDisk("first")
			moved := c.controllers[2]
			moved.kill()
			if moved.peerAddress = reserveAddress(t); isWiped {
				require.NoError(t, os.RemoveAll(moved.dataDirectory))
			}
			for _, p := range c.controllers[:2] {
				p.setMembers(c.controllers...)
			}
			c.restartWithOldRecords(c.controllers[:2])
			// Each answer is an entry of etcd's log, so the moved member needs a copy of the database.
			for range 2500 {
				c.getStatus()
			}
			moved.restartWithMembers(c.controllers...)
			c.requireQuorumWithout(c.controllers[0])
		})
	}
}

func TestSingleControllerGrowsToThree(t *testing.T) {
	t.Parallel()
	log := addTwoControllers(t)
	require.NotContains(t, log, "member count is unequal\nexited")
	require.NotContains(t, log, "cannot fetch cluster info from peer urls")
}

// addTwoControllers grows a new cluster from one controller to three, and returns the logs of the added ones.
func addTwoControllers(t *testing.T) string {
	c := startCluster(t, 1, 1)
	first := c.controllers[0]
	c.createDisk("first")
	second, third := c.addController(), c.addController()
	c.client = c.newClient()
	first.restartWithMembers(c.controllers...)
	second.restartWithMembers(c.controllers...)
	c.waitForLog(first, "start controller-2,")
	third.restartWithMembers(c.controllers...)
	c.requireQuorumWithout(first)
	var logs strings.Builder
	for _, p := range []*process{second, third} {
		log, err := os.ReadFile(p.log.Name())
		require.NoError(t, err)
		logs.Write(log)
	}
	return logs.String()
}

func TestControllersAreReducedByARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.createDisk("first")
	path, remaining := filepath.Join(t.TempDir(), "backup"), c.controllers[0]
	require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), path, false)))
	for _, p := range c.controllers {
		p.kill()
	}
	remaining.restartWithMembers()
	c.waitForLog(remaining, "restore a backup into an empty directory")
	remaining.kill()
	require.NoError(t, os.RemoveAll(remaining.dataDirectory))
	remaining.arguments = append(remaining.arguments, "--restore-from", path)
	remaining.start()
	c.confirmRecords(awaitingConfirmation)
	require.Equal(t, []string{"first"}, c.listDiskNames())
}

func TestControllerWithItsOwnEtcdIsNoSecondLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.createDisk("first")
	stray := c.controllers[2]
	stray.kill()
	require.NoError(t, os.RemoveAll(stray.dataDirectory))
	require.NoError(t, stray.log.Truncate(0))
	address := stray.address
	stray.address = reserveAddress(t)
	stray.restartWithMembers()
	c.waitForLog(stray, "this controller is the leader")
	stray.address = address
	stray.restartWithMembers(c.controllers...)
	c.waitForLog(stray, "belongs to another cluster")

	stray.kill()
	require.NoError(t, os.RemoveAll(filepath.Join(stray.dataDirectory, "etcd")))
	stray.start()
	c.requireQuorumWithout(c.controllers[0])
}

func TestBackupOfLostRecordsReplacesNoGoodOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	path, single := filepath.Join(t.TempDir(), "backup"), c.controllers[0]
	saveBackup := func(overwrite bool) error {
		return getError(backup.Save(c.ctx, c.client.GetBackupService(), path, overwrite))
	}
	c.createDisk("first")
	c.createDisk("deleted")
	require.NoError(t, saveBackup(false))
	require.NoError(t, getError(c.client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "deleted"})))
	require.NoError(t, saveBackup(false))

	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	single.start()
	require.ErrorContains(t, saveBackup(false), `1 disks, such as "first"`)
	require.ErrorContains(t, saveBackup(false), `1 disks, such as "first"`)
	require.NoError(t, saveBackup(true))
}

func TestCallNamesWhatAStartingControllerWaitsFor(t *testing.T) {
	t.Parallel()
	for expectedCause, hasWrongAddress := range map[string]bool{"ask controller-1": false, "does not lead to this process": true} {
		t.Run(expectedCause, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			first := c.addController()
			c.client = c.newClient()
			if first.setMembers(first, c.addController(), c.addController()); hasWrongAddress {
				first.arguments = append(first.arguments, "--etcd-peer-listen", reserveAddress(t))
			}
			first.start()
			c.client.LeaderTimeout = 2 * time.Second
			c.waitUntil("a call names the cause", func() bool {
				_, err := c.client.ListDisks(c.ctx, &apiv1.ListDisksRequest{})
				require.Error(t, err)
				return strings.Contains(err.Error(), expectedCause)
			})
			// c.client sends a change only to a leader.
			connection, err := c.client.GetTransport().NewClient([]string{first.address}, pki.RoleController)
			require.NoError(t, err)
			defer connection.Close()
			c.waitUntil("a refused change is audited", func() bool {
				require.Error(t, getError(apiv1.NewOperatorServiceClient(connection).DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "data"})))
				log, err := os.ReadFile(first.log.Name())
				require.NoError(t, err)
				return strings.Contains(string(log), "method=DeleteDisk outcome=Unavailable")
			})
		})
	}
}

func TestMembersThatOmitEachOtherAreAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.createDisk("first")
	for _, p := range c.controllers[:2] {
		p.kill()
		require.NoError(t, p.log.Truncate(0))
		p.restartWithMembers(p, c.controllers[2])
		c.waitForLog(p, "controller started")
	}
	c.requireQuorumWithout(c.controllers[2])
}
