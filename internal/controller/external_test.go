package controller_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/testing/tcpproxy"
)

func TestFollowersTakeOverAfterTheirEtcdMemberFails(t *testing.T) {
	for _, failure := range []string{"partitioned", "frozen"} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := etcdtest.StartCluster(t, c.authority, reserveAddress(t), reserveAddress(t), reserveAddress(t))
			proxies := []*tcpproxy.Proxy{tcpproxy.Start(t), tcpproxy.Start(t), tcpproxy.Start(t)}
			c.etcd, c.otherEndpoints = &etcdtest.Server{Address: proxies[0].Address}, []string{proxies[1].Address, proxies[2].Address}
			// Every watch starts on the only member that can be reached.
			proxies[0].SetTarget(members[0].Address)
			c.startNodes(3, 1)
			for index := 1; index < len(members); index++ {
				proxies[index].SetTarget(members[index].Address)
				c.waitUntil("each controller has a connection to each member", func() bool { return len(proxies[index].ListConnections()) >= 3 })
			}

			members[0].Partition(members[1:])
			if failure == "frozen" {
				proxies[0].SetTarget("")
				for _, connection := range proxies[0].ListConnections() {
					defer connection.DelayRequests()()
				}
			}
			// The failed member misses the writes of this call.
			c.createVMs(1, 1)
			leader := c.findLeader()
			leader.kill()
			startTime := time.Now()
			require.NotEqual(t, leader.name, c.getStatus().Leader)
			t.Log("the takeover took", time.Since(startTime))
			c.waitUntil("the nodes are connected", func() bool {
				status := c.getStatus()
				return status.ConnectedHostCount == 1 && status.ConnectedStoreCount == storeCount
			})
			c.requireAgreement(1)
		})
	}
}

func TestSecondControllerProcessOnAnExternalEtcdIsRefused(t *testing.T) {
	c := newCluster(t)
	c.etcd = etcdtest.Start(t, c.authority, "127.0.0.1:0")
	c.startNodes(1, 1)
	term := c.getStatus().Term

	second := exec.CommandContext(c.ctx, os.Args[0], "--listen", reserveAddress(t), "--etcd-endpoints", c.etcd.Address)
	second.Env = append(os.Environ(), pkiVariable+"="+c.controllers[0].pkiDirectory)
	output, err := second.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "controller controller-0 is already connected from another process")
	require.Equal(t, term, c.getStatus().Term)
}
