package waves

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countSlowRequests returns how many disk requests of the agent at address have taken over 500 ms.
func countSlowRequests(address string) (slowCount int) {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	exposition, _ := io.ReadAll(response.Body)
	pattern := regexp.MustCompile(`drainless_host_disk_request_seconds_bucket\{.*le="(0\.5|\+Inf)"\} (\d+)`)
	for _, match := range pattern.FindAllStringSubmatch(string(exposition), -1) {
		count, _ := strconv.Atoi(match[2])
		if match[1] == "0.5" {
			count = -count
		}
		slowCount += count
	}
	return slowCount
}

func TestOutageOfAnAgentIsReported(t *testing.T) {
	c := startCluster(t, 1)
	controllerAddress, hostAddress := c.enableControllerMetrics(), findFreeAddress(t)
	c.configureHost("host-0", "metrics-listen="+hostAddress)
	c.createVM("db", "host-0", "")
	host := c.GetNode("host-0")

	host.Kill()
	waitForSample(t, controllerAddress, `drainless_vms{state="running"} 0`)
	waitForSample(t, controllerAddress, `drainless_vms{state="unreachable"} 1`)
	require.Regexp(t, `(?s)State: +unreachable.*if its agent is down, start it`, c.runCommand(0, "vm show db"))
	require.NoError(t, host.Start(t.Context()))
	waitForSample(t, controllerAddress, `drainless_vms{state="running"} 1`)
	c.WaitUntil("the requests that waited for an agent are counted", func() bool { return countSlowRequests(hostAddress) > 0 })

	c.WaitForRequests("db", 10)
	slowCount := countSlowRequests(hostAddress)
	require.NoError(t, host.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second) // This is the fault.
	require.NoError(t, host.Signal(syscall.SIGCONT))
	c.WaitUntil("the requests that waited for the frozen agent are counted", func() bool { return countSlowRequests(hostAddress) > slowCount })
}
