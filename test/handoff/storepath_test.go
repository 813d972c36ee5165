package handoff

import (
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// startMTUProxy forwards connections to target. While isFaulty, a connection loses
// everything from its first message that needs a full-size packet.
func startMTUProxy(t *testing.T, target string, isFaulty *atomic.Bool) (address string) {
	const mtuBytes = 8950
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardBytes := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 64<<10); ; {
			count, err := from.Read(buffer)
			if count > mtuBytes && isFaulty.Load() {
				_, _ = io.Copy(io.Discard, from)
				return
			}
			if _, writeErr := to.Write(buffer[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go forwardBytes(client, server)
			go forwardBytes(server, client)
		}
	}()
	return listener.Addr().String()
}

func TestDestinationThatLosesFullSizePacketsToTheStoreIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	var isFaulty atomic.Bool
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(t, store.Restart(c.Context, cluster.Program{
			Binary: clustertest.Build(t, "testhooks"), UnknownFlags: []string{"advertise"},
			Environment: []string{"DRAINLESS_STORE_ADVERTISE=" + startMTUProxy(t, store.Address, &isFaulty)},
		}))
	}
	c.MigrateAndWait("host-1")
	c.RequireProgress()

	waitForLog := func(text string) {
		c.WaitUntil("host-1 has logged "+text, func() bool {
			log, err := os.ReadFile(c.GetNode("host-1").LogPath)
			require.NoError(t, err)
			return strings.Contains(string(log), text)
		})
	}
	isFaulty.Store(true)
	migration := c.WaitForMigration(c.StartMigration("host-0", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	clustertest.RequireTransientFailure(t, migration, handoff.SideDestination, "path MTU")
	require.Zero(t, migration.Result.Metrics.PauseNs)
	waitForLog("reason=no_quorum")

	isFaulty.Store(false)
	c.RequireProgress()
	waitForLog("the disk is no longer stalled")
	c.FinishAndCheck()
}
