// Package metrics derives the fleet's Prometheus metrics from the leader's core.
// It reads the gauges at each scrape, and counts each attempt when its end is committed.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/leader"
	"drainless/internal/platform/telemetry"
)

// NewCollector returns the metrics of a controller. getLeader returns nil while it follows.
func NewCollector(getLeader func() *leader.Leader, attempts *AttemptObserver) prometheus.Collector {
	return telemetry.CollectorFunc(func(gauges telemetry.GaugeWriter) {
		current := getLeader()
		gauges.Write("controller_leader", "1 if this controller is the leader.", telemetry.ConvertBool(current != nil))
		if current != nil {
			var status *apiv1.ClusterStatus
			var drains []*apiv1.Drain
			var waves *apiv1.ListWavesResponse
			current.Inspect(func(c *core.Core, currentStatus *apiv1.ClusterStatus) {
				status, drains = currentStatus, c.ListOpenDrains()
				waves, _ = c.ListWaves(&apiv1.ListWavesRequest{})
			})
			gauges.Write("records_open", "1 if the leader's records are open, and a witness saves their position.",
				telemetry.ConvertBool(current.GetRecordsState() == apiv1.RecordsState_RECORDS_STATE_OPEN))
			if status != nil {
				writeInventory(gauges, status)
				writeWaves(gauges, drains, waves.GetWaves())
			}
		}
		attempts.collect(gauges)
	})
}

type stateCount struct {
	state string
	count uint32
}

func writeStates(gauges telemetry.GaugeWriter, name, help string, counts ...stateCount) {
	for _, entry := range counts {
		gauges.Write(name, help, float64(entry.count), "state", entry.state)
	}
}

func writeInventory(gauges telemetry.GaugeWriter, status *apiv1.ClusterStatus) {
	writeStates(gauges, "hosts", "Hosts in the inventory.",
		stateCount{"connected", status.ConnectedHostCount}, stateCount{"disconnected", status.HostCount - status.ConnectedHostCount})
	controllerCounts := map[bool]uint32{}
	for _, controller := range status.Controllers {
		controllerCounts[controller.IsConnected]++
	}
	writeStates(gauges, "controllers", "Controllers, by their link to the leader.",
		stateCount{"connected", controllerCounts[true]}, stateCount{"disconnected", controllerCounts[false]})
	gauges.Write("refused_nodes", "Nodes of which the leader refuses a process.", float64(status.RefusedNodeCount))
	gauges.Write("cordoned_hosts", "Hosts that take no VMs.", float64(status.CordonedHostCount))
	writeStates(gauges, "stores", "Store nodes in the inventory. Only a connected one can take replicas.",
		stateCount{"connected", status.ConnectedStoreCount}, stateCount{"other", status.StoreCount - status.ConnectedStoreCount})
	writeStates(gauges, "vms", "VMs. A paused one has a handoff that is in doubt or unresolvable.",
		stateCount{"running", status.RunningVmCount}, stateCount{"paused", status.PausedVmCount}, stateCount{"lost", status.LostVmCount},
		stateCount{"crashed", status.CrashedVmCount}, stateCount{"stalled", status.StalledVmCount}, stateCount{"disconnected", status.DisconnectedVmCount},
		stateCount{"unreachable", status.UnreachableVmCount},
		stateCount{"other", status.VmCount - status.RunningVmCount - status.PausedVmCount - status.LostVmCount - status.CrashedVmCount - status.StalledVmCount -
			status.DisconnectedVmCount - status.UnreachableVmCount})
	gauges.Write("open_migrations", "Attempts that are not final.", float64(status.OpenMigrationCount))
	gauges.Write("segments", "Segments of all disks.", float64(status.SegmentCount))
	gauges.Write("degraded_segments", "Segments that lack three complete, responsive replicas in three failure domains.", float64(status.DegradedSegmentCount-status.UnreportedSegmentCount))
	gauges.Write("unreported_segments", "Segments with no known problem, of which a store node has yet to report to a new leader.", float64(status.UnreportedSegmentCount))
	gauges.Write("waiting_segments", "Segments whose requests wait, because too few replicas can take them.", float64(status.WaitingSegmentCount))
}

// writeWaves reports sums, since an id as a label would add series without bound.
func writeWaves(gauges telemetry.GaugeWriter, drains []*apiv1.Drain, waves []*apiv1.Wave) {
	var emptiedHostCount, remainingHostCount, remainingVMCount uint32
	for _, drain := range drains {
		emptiedHostCount += drain.EmptiedHostCount
		remainingHostCount += drain.RemainingHostCount
		remainingVMCount += drain.RemainingVmCount
	}
	gauges.Write("open_waves", "Waves and drains that have not ended.", float64(len(drains)))
	var haltedCount, lostVMCount float64
	for _, wave := range waves {
		haltedCount += telemetry.ConvertBool(wave.State == apiv1.WaveState_WAVE_STATE_HALTED)
		lostVMCount += float64(wave.LostVmCount)
	}
	gauges.Write("halted_waves", "Waves that have halted and wait for an operator.", haltedCount)
	gauges.Write("wave_lost_vms", "VMs lost on hosts that a wave had touched, over the waves that `wave list` shows.", lostVMCount)
	writeStates(gauges, "wave_hosts", "Hosts of the open waves and drains.", stateCount{"emptied", emptiedHostCount}, stateCount{"remaining", remainingHostCount})
	gauges.Write("wave_remaining_vms", "VMs on the remaining hosts of the open waves and drains.", float64(remainingVMCount))
}
