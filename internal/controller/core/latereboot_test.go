package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/knownissue"
)

func TestGuestThatPowersOffAfterTheTimeoutOfARebootStartsAgain(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createRestartingVM("vm", "host-0")
	c.hosts[0].ShutdownDelay = 15 * time.Second
	request := &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true, TimeoutNs: int64(10 * time.Second)}
	requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "still runs")
	c.requireRunningHosts(created, "host-0")
	c.sleep(time.Minute)

	var violation error
	if vm := c.getVM("vm"); vm.State != stateRunning {
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, vm.State)
		violation = fmt.Errorf("the reboot has left the VM stopped: %s", vm.Reason)
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
	}
	c.requireRunningHosts(created, "host-0")
	knownissue.ExpectFailure(t, "late-power-off-ends-reboot", violation)
}
