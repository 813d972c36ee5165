package waves

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func waitForSample(t *testing.T, address, sample string) {
	t.Helper()
	clustertest.WaitUntil(t, "the metrics have "+sample, func() bool {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		exposition, err := io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(exposition), "\n"+sample+"\n")
	})
}

func (c *testCluster) enableControllerMetrics() (address string) {
	address = findFreeAddress(c.T)
	require.NoError(c.T, c.GetNode("controller-0").Restart(c.T.Context(), cluster.Program{
		Binary: clustertest.Build(c.T), UnknownFlags: []string{"metrics-listen"}, Environment: []string{"DRAINLESS_CONTROLLER_METRICS_LISTEN=" + address},
	}))
	return address
}

func TestMetricsShowLostAndStalledVMs(t *testing.T) {
	c := startCluster(t, 2)
	controllerAddress := c.enableControllerMetrics()
	hostAddress := findFreeAddress(t)
	c.configureHost("host-1", "metrics-listen="+hostAddress)
	c.fillHosts(2, 1)
	waitForSample(t, controllerAddress, "drainless_wave_lost_vms 0")
	waitForSample(t, controllerAddress, `drainless_controllers{state="connected"} 1`)
	c.serveHooks(c.startWave(2, "--health-period 3s"), c.rebootHost, func() {
		if host := c.GetHost("host-0"); len(c.patchedHosts) > 0 && host.VmCount > host.IncomingCount {
			c.rebootHost("host-0")
		}
	})
	waitForSample(t, controllerAddress, "drainless_wave_lost_vms 1")

	c.GetNode("store-0").Kill()
	c.GetNode("store-1").Kill()
	waitForSample(t, hostAddress, `drainless_host_stalled_disks{reason="no_quorum"} 1`)
	waitForSample(t, controllerAddress, `drainless_vms{state="stalled"} 1`)
	require.Regexp(t, `(?s)State: +stalled.*quorum`, c.runCommand(0, "vm show %s", c.listVMs(apiv1.VmState_VM_STATE_STALLED)[0].Spec.Name))
}

// A single controller's counters cannot be split or lost by a change of the leader.
func TestMetricsCountEachMigrationOnce(t *testing.T) {
	c := startCluster(t, 2)
	address := c.enableControllerMetrics()
	c.createVM("db", "host-0", "")
	for count := 1; count <= 2; count++ {
		c.runCommand(0, "vm migrate db --max-pause 30s")
		for _, series := range []string{
			`drainless_migrations_total{outcome="completed"}`, `drainless_pause_phase_seconds_count{phase="commit"}`,
			"drainless_hold_seconds_count", "drainless_carried_requests_count", "drainless_pause_seconds_count",
		} {
			waitForSample(t, address, fmt.Sprint(series, " ", count))
		}
	}
	waitForSample(t, address, "drainless_controller_leader 1")
}
