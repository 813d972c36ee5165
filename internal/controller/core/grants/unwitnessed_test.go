package grants_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// During an upgrade the records have no witnesses, so a rollback starts no generation.
func TestUnwitnessedRecordsAreSurveyedInEveryTerm(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	earlier := &record.Controller{Name: "earlier", Features: []string{feature.SafetyRecords.Name}}
	snapshot := c.TakeSnapshot()
	snapshot[earlier.GetKey()] = record.Encode(earlier).Value
	delete(snapshot, (&record.Feature{Name: feature.Records4.Name}).GetKey())
	c.RollBackUndetected(snapshot)
	c.Sleep(time.Second)
	c.CreateEmptyDisk("data")
	snapshot = c.TakeSnapshot()

	spec := coretest.NewSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: "data"}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-1", Wait: true})
	require.NotContains(t, c.Etcd, (&record.Feature{Name: feature.Records4.Name}).GetKey())
	c.SetReachable(c.Hosts[1], false)
	c.RollBackUndetected(snapshot)
	coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, "host-1 has a grant of the disk")
}
