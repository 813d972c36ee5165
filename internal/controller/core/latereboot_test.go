package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestGuestThatPowersOffAfterTheTimeoutOfARebootStartsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		shutdownDelay time.Duration
		afterTimeout  func(*coretest.Cluster)
		expectedHosts []string
	}{
		"same leader": {15 * time.Second, func(*coretest.Cluster) {}, []string{"host-0"}},
		"next leader": {15 * time.Second, func(c *coretest.Cluster) { c.RestartController(10 * time.Second) }, []string{"host-0"}},
		"later stop": {40 * time.Second, func(c *coretest.Cluster) {
			coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true, TimeoutNs: int64(5 * time.Second)}, codes.Aborted, "still runs")
		}, nil},
		"restored records": {15 * time.Second, func(c *coretest.Cluster) { c.RestoreEtcd(c.TakeMarkedBackup()) }, nil},
		"an hour later":    {time.Hour, func(*coretest.Cluster) {}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			created := c.CreateRestartingVM("vm", "host-0")
			c.Hosts[0].ShutdownDelay = test.shutdownDelay
			request := &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true, TimeoutNs: int64(10 * time.Second)}
			coretest.RequireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "still runs")
			c.RequireRunningHosts(created, "host-0")
			test.afterTimeout(c)
			c.Sleep(test.shutdownDelay + time.Minute)
			c.RequireRunningHosts(created, test.expectedHosts...)
			require.Equal(t, test.expectedHosts != nil, c.GetVM("vm").GrantNumber > created.GrantNumber)
		})
	}
}
