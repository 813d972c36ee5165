package cluster

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"drainless/internal/rpc/pki"
)

func TestPlanGivesEveryAddressOnce(t *testing.T) {
	size := Size{HostCount: 268, StoreCount: 12, ControllerCount: 3}
	plan, err := NewPlan(size, 9000, func(_ pki.Role, index int) string { return fmt.Sprintf("machine-%d", index%2) })
	require.NoError(t, err)
	require.Len(t, plan.Nodes, 283)
	ports := map[string]bool{}
	for _, node := range plan.Nodes {
		for _, address := range []string{node.Address, node.FaultAddress, node.EtcdPeerAddress} {
			if _, port, err := net.SplitHostPort(address); err == nil {
				ports[port] = true
			}
		}
	}
	require.Len(t, ports, size.GetPortCount())
	require.Equal(t, []string{"machine-0:9000", "machine-1:9003", "machine-0:9006"}, plan.GetControllerAddresses())
	require.Equal(t, NodePlan{Name: "host-267", Role: pki.RoleHost, Index: 267, Address: "machine-1:9567", FaultAddress: "machine-1:9568"}, plan.Nodes[282])
}

func TestInvalidConfigIsRefused(t *testing.T) {
	size := Size{HostCount: 1, StoreCount: 3, ControllerCount: 1}
	for expected, config := range map[string]Config{
		"host count is 0":               {},
		"store node count is 2":         {Size: Size{HostCount: 1, StoreCount: 2, ControllerCount: 1}},
		"controller count is 8":         {Size: Size{HostCount: 1, StoreCount: 3, ControllerCount: 8}},
		"base port is 65530":            {Size: size, BasePort: 65530},
		"store CPU -1 is not available": {Size: size, StoreCPUs: []int{-1}},
		"start the cluster watchdog":    {Size: size, Binary: filepath.Join(t.TempDir(), "missing")},
	} {
		config.Directory = t.TempDir()
		_, err := Start(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	const portCount = 40
	basePorts := make([]int, 8)
	var group errgroup.Group
	for index := range basePorts {
		group.Go(func() error {
			basePort, reservation, err := reserveFreePorts(portCount)
			basePorts[index] = basePort
			t.Cleanup(reservation.release)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index, basePort := range basePorts {
		for _, other := range basePorts[:index] {
			require.GreaterOrEqual(t, max(basePort-other, other-basePort), portCount)
		}
	}
	_, err := reservePorts(basePorts[0], 1)
	require.ErrorContains(t, err, "belongs to another local cluster")
}

func TestReservationRefusesPortInUse(t *testing.T) {
	listener, err := net.Listen("tcp", LoopbackIP+":0")
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	_, err = reservePorts(port, 1)
	require.ErrorContains(t, err, strconv.Itoa(port)+": bind: address already in use")
}
