package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/feature"
)

func getCallError[Request, Response any](
	method func(*core.Core, Request) (core.Query[Response], error), request Request,
) func(*coretest.Cluster) error {
	return func(c *coretest.Cluster) error {
		_, err := coretest.Call(c, method, request)
		return err
	}
}

func TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore(t *testing.T) {
	createSnapshot := func(leader *core.Core, request *apiv1.CreateSnapshotRequest) (core.Query[*apiv1.Snapshot], error) {
		return leader.Snapshots.CreateSnapshot(request)
	}
	for name, test := range map[string]struct {
		missing feature.Feature
		request func(*coretest.Cluster) error
	}{
		"label": {feature.Records4, getCallError((*core.Core).UpdateVM,
			&apiv1.UpdateVmRequest{Name: "vm", Labels: map[string]string{"tier": "gold"}})},
		"maximum pause": {feature.Records4, getCallError((*core.Core).UpdateVM,
			&apiv1.UpdateVmRequest{Name: "vm", MaxPauseNs: new(int64(time.Second))})},
		"maximum throttle": {feature.MaxThrottle, getCallError((*core.Core).UpdateVM,
			&apiv1.UpdateVmRequest{Name: "vm", MaxThrottle: new(0.25)})},
		"disk limit": {feature.DiskSettings, getCallError((*core.Core).UpdateDisk,
			&apiv1.UpdateDiskRequest{Name: "spare", MaxIops: new(uint64(100))})},
		"snapshot": {feature.Snapshots, getCallError(createSnapshot,
			&apiv1.CreateSnapshotRequest{Name: "monday", VmName: "vm"})},
		"host removal": {feature.Records4, func(c *coretest.Cluster) error {
			c.Hosts[1].PowerOff()
			c.Sleep(coretest.ReconnectDelay)
			c.ConfirmDown(c.Hosts[1])
			_, err := coretest.Call(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-1"})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSpareDisk(t)
			addEarlierController(c, test.missing)
			require.ErrorContains(t, test.request(c), "upgrade the controllers first")
			connectPeerController(c, feature.ListNames())
			require.NoError(t, test.request(c))
		})
	}
}
