package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestGuestThatPowersOffAfterTheTimeoutOfARebootStartsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		shutdownDelay time.Duration
		afterTimeout  func(*cluster)
		expectedHosts []string
	}{
		"same leader": {15 * time.Second, func(*cluster) {}, []string{"host-0"}},
		"next leader": {15 * time.Second, func(c *cluster) { c.restartController(10 * time.Second) }, []string{"host-0"}},
		"later stop": {40 * time.Second, func(c *cluster) {
			requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true, TimeoutNs: int64(5 * time.Second)}, codes.Aborted, "still runs")
		}, nil},
		"restored records": {15 * time.Second, func(c *cluster) { c.restoreEtcd(c.takeMarkedBackup()) }, nil},
		"an hour later":    {time.Hour, func(*cluster) {}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 3)
			created := c.createRestartingVM("vm", "host-0")
			c.hosts[0].ShutdownDelay = test.shutdownDelay
			request := &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true, TimeoutNs: int64(10 * time.Second)}
			requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "still runs")
			c.requireRunningHosts(created, "host-0")
			test.afterTimeout(c)
			c.sleep(test.shutdownDelay + time.Minute)
			c.requireRunningHosts(created, test.expectedHosts...)
			require.Equal(t, test.expectedHosts != nil, c.getVM("vm").GrantNumber > created.GrantNumber)
		})
	}
}
