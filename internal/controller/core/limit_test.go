package core_test

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestFullGroupRefusesAnotherVM(t *testing.T) {
	c := newCluster(t, 1, 257, 3)
	for index := range 256 {
		c.createGroupVM(fmt.Sprint("member-", index), "", "full")
	}
	spec := newSpec("extra")
	spec.Group = "full"
	requireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec}, codes.FailedPrecondition, "256 VMs, which is the maximum")
	c.createGroupVM("extra", "", "other")
}
