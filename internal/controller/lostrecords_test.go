package controller_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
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

// checkDiskIsListed returns an error if a node follows a leader whose records lack the disk with name.
func (c *cluster) checkDiskIsListed(name string) error {
	c.waitUntil("a host is connected", func() bool { return c.getStatus().ConnectedHostCount > 0 })
	if names := c.listDiskNames(); !slices.Contains(names, name) {
		return fmt.Errorf("the nodes follow a leader that lists the disks %q, without the confirmed disk %q", names, name)
	}
	return nil
}

func TestNodesFollowNoWipedController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	c.createDisk("first")
	c.connectWitness()()
	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	single.start()
	knownissue.ExpectFailure(t, "nodes-follow-controller-with-lost-records", c.checkDiskIsListed("first"))
}

func TestRollbackOfEveryControllerIsDetected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	single := c.controllers[0]
	restore := c.saveSnapshot(single)
	c.createDisk("first")
	c.connectWitness()()
	single.kill()
	restore()
	single.start()
	knownissue.ExpectFailure(t, "nodes-follow-controller-with-lost-records", c.checkDiskIsListed("first"))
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
	c.createDisk("first")
	c.connectWitness()()

	stopNodes()
	intact.kill()
	rolledBack.kill()
	restore()
	restarted := *c
	restarted.ctx = testCtx
	restarted.connectWitness()
	rolledBack.start()
	lagging.start()
	knownissue.ExpectFailure(t, "node-restart-hides-controller-rollback", restarted.checkDiskIsListed("first"))
}
