package waves

import (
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

func TestMetricsShowLostAndStalledVMs(t *testing.T) {
	c := startCluster(t, 2)
	controllerAddress := findFreeAddress(t)
	require.NoError(t, c.GetNode("controller-0").Restart(t.Context(), cluster.Program{
		Binary: clustertest.Build(t), UnknownFlags: []string{"metrics-listen"}, Environment: []string{"DRAINLESS_CONTROLLER_METRICS_LISTEN=" + controllerAddress},
	}))
	hostAddress := findFreeAddress(t)
	c.configureHost("host-1", "metrics-listen="+hostAddress)
	c.fillHosts(2, 1)
	waitForSample(t, controllerAddress, "drainless_wave_lost_vms 0")
	waitForSample(t, controllerAddress, `drainless_controllers{state="connected"} 1`)
	c.serveHooks(c.startWave(2, "--health-period 3s"), c.rebootHost, func() {
		if host := c.getHost("host-0"); len(c.patchedHosts) > 0 && host.VmCount > host.IncomingCount {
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
