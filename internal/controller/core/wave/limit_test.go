package wave_test

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestFullGroupRefusesAnotherVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 257, 3)
	for index := range 256 {
		c.CreateGroupVM(fmt.Sprint("member-", index), "", "full")
	}
	spec := coretest.NewSpec("extra")
	spec.Group = "full"
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec}, codes.FailedPrecondition, "256 VMs, which is the maximum")
	c.CreateGroupVM("extra", "", "other")
}
