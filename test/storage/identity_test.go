package storage

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
)

// proxiedConnection holds the client's bytes, in order, while hold is locked.
type proxiedConnection struct {
	client net.Conn
	hold   sync.Mutex
	// done is closed once the server has been sent everything.
	done chan struct{}
}

func (p *proxiedConnection) forwardTo(server net.Conn) {
	defer close(p.done)
	go func() { _, _ = io.Copy(p.client, server) }()
	chunks := make(chan []byte, 4096)
	go func() {
		defer close(chunks)
		for {
			chunk := make([]byte, 4096)
			byteCount, err := p.client.Read(chunk)
			if chunks <- chunk[:byteCount]; err != nil {
				return
			}
		}
	}()
	for chunk := range chunks {
		p.hold.Lock()
		_, _ = server.Write(chunk)
		p.hold.Unlock()
	}
	time.Sleep(100 * time.Millisecond) // The server would drop what it has not handled yet.
	server.Close()
}

func startProxy(t *testing.T, target string) (address string, connections chan *proxiedConnection) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	connections = make(chan *proxiedConnection, 4096)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			connection := &proxiedConnection{client: client, done: make(chan struct{})}
			go connection.forwardTo(server)
			connections <- connection
		}
	}()
	return listener.Addr().String(), connections
}

func TestLateHelloIsNotEvidenceOfRollback(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	controllers, proxies := c.GetNodes(pki.RoleController), map[string]chan *proxiedConnection{}
	for _, controller := range controllers[:2] {
		var address string
		address, proxies[controller.Name] = startProxy(t, controller.Address)
		c.restartNode(controller, "--advertise="+address)
		c.WaitUntil(controller.Name+" has rejoined", func() bool {
			return slices.ContainsFunc(c.GetStatus().Controllers, func(other *apiv1.ControllerStatus) bool { return other.Address == address && other.IsConnected })
		})
	}
	controllers[2].Kill()
	status, err := c.Operator.GetClusterStatus(t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	follower, connections := controllers[0], proxies[status.Leader]
	if follower.Name == status.Leader {
		follower = controllers[1]
	}
	c.killStores(c.stores[:2]...)
	for _, node := range c.stores[:2] {
		c.restartNode(node, "--controllers="+follower.Address)
	}
	require.NoError(t, c.WaitUntilReady(t.Context()))
	expected, incarnation := c.importDisk("data", 2), c.GetStore(c.stores[0]).Incarnation
	c.createVM("vm", "--disk-size=4MiB")

	for range len(connections) {
		(<-connections).client.Close()
	}
	abandoned := <-connections
	time.Sleep(10 * time.Millisecond) // The link is up, and the store nodes have yet to reconnect.
	abandoned.hold.Lock()
	time.Sleep(2500 * time.Millisecond)
	abandoned.client.Close()
	time.Sleep(1500 * time.Millisecond)
	abandoned.hold.Unlock()
	<-abandoned.done
	time.Sleep(2 * time.Second)

	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Zero(t, c.countLogLines(c.GetNode(status.Leader), "rolled back"))
	require.Equal(t, incarnation, c.GetStore(c.stores[0]).Incarnation)
	c.WaitForRequests("vm", 20)
	c.RequireContents("data", expected)
}

func TestDataThatReturnsAfterEmptyStartVotesAgain(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected, affected := c.importDisk("data", 2), c.stores[:2]
	c.waitForRedundancy()
	c.killStores(affected...)
	for _, node := range affected {
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".saved"))
	}
	c.startStores(affected...)
	time.Sleep(2 * time.Second)
	c.killStores(affected...)
	for _, node := range affected {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".saved", node.DataDirectory))
	}
	c.startStores(affected...)
	c.RequireContents("data", expected)
	c.waitForRedundancy()
}

func TestNothingIsRebuiltUnderMissingMount(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected, node := c.importDisk("data", 2), c.stores[0]
	device := node.DataDirectory + ".device"
	c.killStores(node)
	require.NoError(t, os.Rename(node.DataDirectory, device))
	mountFileSystem(c.T, device, node.DataDirectory, unix.MS_BIND, "")
	c.startStores(node)
	incarnation := c.GetStore(node).Incarnation

	c.killStores(node)
	require.NoError(t, unix.Unmount(node.DataDirectory, unix.MNT_DETACH))
	require.NoError(t, node.Start(t.Context()))
	c.waitForLogLine(c.GetNode("controller-0"), "is not mounted")
	require.Contains(t, c.RunCommand("store", "list"), node.DataDirectory+" is not mounted")
	time.Sleep(2 * time.Second)
	require.Less(t, c.GetStore(node).UsedBytes, uint64(1<<20))

	node.Kill()
	mountFileSystem(c.T, device, node.DataDirectory, unix.MS_BIND, "")
	c.startStores(node)
	c.waitForRedundancy()
	require.Equal(t, incarnation, c.GetStore(node).Incarnation)
	c.killStores(c.stores[1])
	c.RequireContents("data", expected)
}
