package server

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/wire"
)

// requireOldEvidence checks a heartbeat that n builds after the call, unless maxHostSilence has passed since startTime by then.
func (c *testCluster) requireOldEvidence(n *testNode, startTime time.Time) {
	var latest *nodepb.StoreHeartbeat
	for range 3 { // The first two may be older than the call.
		c.waitForView(n, "heartbeat", func(view *storeView) bool {
			previous := latest
			latest = view.heartbeat
			return latest != nil && latest != previous
		})
	}
	if time.Since(startTime) < maxHostSilence {
		require.Greater(c.t, latest.GetEvidenceAgeNs(), uint64(currentEvidenceAgeNs))
	}
}

// currentEvidenceAgeNs is what a node reports if it awaits nothing.
const currentEvidenceAgeNs = 1

func TestFailedConnectionIsNoEvidence(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	config, host, n := c.createDisk(1, testBlockCount), c.startHost("host-0"), c.nodes[0]
	host.transport = host.transport.WithSocketControl(func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
		})
	})
	startTime := time.Now()
	connection := dialRaw(t, host, n, config)
	connection.send(wire.KindPing, 0, 0)
	connection.receive(wire.KindPing)
	c.requireOldEvidence(n, startTime)
	require.NoError(t, connection.close())
	c.requireOldEvidence(n, startTime)
}

func TestRestartedNodeHasNoEvidenceBeforeItsOwnerReturns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	config, host, n := c.createDisk(1, testBlockCount), c.startHost("host-0"), c.nodes[0]
	connection := dialRaw(t, host, n, config)
	connection.send(wire.KindFence, 0, 0)
	require.Equal(t, wire.StatusOK, connection.receive(wire.KindFence).Status)
	n.stop()
	startTime := time.Now()
	c.startNodes(n)
	c.requireOldEvidence(n, startTime)

	release := &nodepb.OwnerRelease{DiskId: uint64(config.Disk), GrantNumber: 1}
	c.sendCommand(n, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: []*nodepb.OwnerRelease{release}}}})
	c.waitForView(n, "current evidence", func(view *storeView) bool { return view.heartbeat.GetEvidenceAgeNs() == currentEvidenceAgeNs })
}
