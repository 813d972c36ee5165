package controller_test

import (
	"cmp"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// connectIdleHost runs a host that has no VMs. waitForAnswers returns once it has been told the log's current position.
func (c *cluster) connectIdleHost() (waitForAnswers func()) {
	counts := c.startIdleHost()
	return func() {
		expectedCount := counts.positionCount.Load() + 10
		c.waitUntil("the host has answers", func() bool { return counts.positionCount.Load() >= expectedCount })
	}
}

// commandCounts counts the commands that a host has received, and those of them with a position.
type commandCounts struct{ commandCount, positionCount atomic.Int64 }

func (c *cluster) startIdleHost() *commandCounts {
	config := nodelink.Config{Transport: transport.New(c.authority.Issue(pki.RoleHost, "idle"), nil), Addresses: c.addresses, PositionPath: c.getPositionPath("idle")}
	counts := &commandCounts{}
	open := func(ctx context.Context, connection grpc.ClientConnInterface) (nodelink.HostStream, error) {
		stream, err := nodelink.OpenHost(ctx, connection)
		return countingStream{stream, counts}, err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	var workers sync.WaitGroup
	c.t.Cleanup(workers.Wait)
	c.t.Cleanup(cancel)
	workers.Go(func() {
		_ = nodelink.Run(ctx, config, open, func(ctx context.Context, stream nodelink.HostStream) error {
			go sendIdleHostMessages(ctx, stream)
			for {
				if _, err := stream.Recv(); err != nil {
					return err
				}
			}
		})
	})
	return counts
}

func sendIdleHostMessages(ctx context.Context, stream nodelink.HostStream) {
	hello := &nodepb.HostHello{BootId: 1, HandoffAddress: "127.0.0.1:1", MemoryBytes: 1 << 30, CpuCount: 1, Features: feature.ListNames()}
	for err := stream.Send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}}); err == nil; {
		err = cmp.Or(clock.Sleep(ctx, 100*time.Millisecond), stream.Send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}))
	}
}

type countingStream struct {
	nodelink.HostStream
	counts *commandCounts
}

func (s countingStream) Recv() (*nodepb.HostCommand, error) {
	command, err := s.HostStream.Recv()
	if err == nil {
		s.counts.commandCount.Add(1)
	}
	if command.GetCommittedPosition() != nil {
		s.counts.positionCount.Add(1)
	}
	return command, err
}

// startClusterWithOutdatedMajority returns a cluster in which, after restartOutdated, only controller-0 has the disk "second".
func startClusterWithOutdatedMajority(t *testing.T) (c *cluster, restartOutdated func()) {
	c = startCluster(t, 3, 1)
	rolledBack, lagging := c.controllers[1], c.controllers[2]
	snapshot := rolledBack.dataDirectory + ".snapshot"
	c.waitForWitnesses(storeNames...)
	c.createDisk("first")
	rolledBack.kill()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(rolledBack.dataDirectory)))
	rolledBack.start()
	c.waitForNodes()
	lagging.kill()
	c.createDisk("second")
	return c, func() {
		rolledBack.kill()
		require.NoError(t, os.RemoveAll(rolledBack.dataDirectory))
		require.NoError(t, os.Rename(snapshot, rolledBack.dataDirectory))
		for _, p := range c.controllers[1:] {
			p.start()
		}
	}
}

func TestOutdatedMajorityWaitsForLateNodes(t *testing.T) {
	t.Parallel()
	c, restartOutdated := startClusterWithOutdatedMajority(t)
	c.controllers[0].kill()
	c.addresses = nil
	for _, p := range c.controllers[1:] {
		p.kill()
		p.address = reserveAddress(t) // No node knows it.
		p.setMembers(c.controllers...)
		c.addresses = append(c.addresses, p.address)
	}
	restartOutdated()
	c.waitForCallError("start controller-0,", func(client *apiclient.Client) error {
		disks, err := client.ListAllDisks(c.ctx, nil)
		require.Error(t, err, "the leader lists %d of 2 confirmed disks", len(disks))
		return err
	})
	// Even with an operator's override, the outdated records stay closed without their witnesses.
	c.restartWithOldRecords(c.controllers[1:])
	c.waitForCallError("store-0 is absent", func(client *apiclient.Client) error {
		disks, err := client.ListAllDisks(c.ctx, nil)
		require.Error(t, err, "the leader lists %d of 2 confirmed disks", len(disks))
		return err
	})
}

func (c *cluster) restartWithOldRecords(controllers []*process) {
	for _, p := range controllers {
		p.kill()
		p.arguments = append(p.arguments, "--accept-old-records")
		p.start()
	}
}

func TestRolledBackAndLaggingControllersWaitForTheIntactOne(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"returns", "is silent", "is given up"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			c, restartOutdated := startClusterWithOutdatedMajority(t)
			intact := c.controllers[0]
			c.connectIdleHost()()

			if fate == "is silent" {
				intact.signal(syscall.SIGSTOP) // The nodes wait for it, and so reach the others late.
			} else {
				intact.kill()
			}
			restartOutdated()
			for _, p := range c.controllers[1:] {
				c.waitForLog(p, "start controller-0,")
			}
			if fate != "is given up" {
				intact.kill()
				intact.start()
				require.Equal(t, []string{"first", "second"}, c.listDiskNames())
				return
			}
			c.restartWithOldRecords(c.controllers[1:])
			c.confirmRecords(awaitingConfirmation)
			require.Equal(t, []string{"first"}, c.listDiskNames())
			// Raft cannot overwrite the committed entries of the member that was given up.
			intact.start()
			c.waitForLog(intact, "has committed records that the others have given up")
			intact.kill()
			require.NoError(t, os.RemoveAll(intact.dataDirectory+"/etcd"))
			intact.start()
			c.waitForLog(intact, "joining the etcd cluster as a new member")
		})
	}
}
