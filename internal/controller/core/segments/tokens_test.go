package segments_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func TestNewLeaderRepeatsOldConfigurationsAtALimitedRate(t *testing.T) {
	// Together the disks have more segments than a leader signs at once.
	const vmCount, disksPerVM = 10, 16
	c := coretest.NewCluster(t, 1, 1, 16)
	for index := range vmCount {
		spec := coretest.NewSpec(fmt.Sprint("vm-", index))
		spec.Disks = nil
		for range disksPerVM {
			spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 4 << 40})
		}
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	}
	c.RestartController(time.Second)
	for _, disk := range record.Select[*record.Disk](c.DecodeRecords()) {
		for _, segment := range disk.Segments {
			segment.Version = 2
		}
		c.Etcd[disk.GetKey()] = record.Encode(disk).Value
	}
	h := c.Hosts[0]
	c.WaitUntil("the host has some configurations", func() bool { return len(h.SegmentVersions) > 0 })
	c.Sleep(coretest.TickInterval)
	require.Less(t, len(h.SegmentVersions), vmCount*disksPerVM)
	c.WaitUntil("the host has every configuration", func() bool { return len(h.SegmentVersions) == vmCount*disksPerVM })
}
