package core_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestStartOfARunningVMOnAnUnknownHostIsRefused(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	coretest.RequireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "unknown"}, codes.NotFound, "does not exist")
}
