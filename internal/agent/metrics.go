package agent

import (
	"strings"

	"drainless/internal/agent/lifecycle"
	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/client"
)

// writeMetrics takes each VM's mutex, so it first waits for the current pauses.
func (a *agent) writeMetrics(gauges telemetry.GaugeWriter) {
	a.priority.WaitForPauses()
	copyCounts := map[nodepb.CopyState]float64{}
	stallCounts := map[client.StallReason]float64{}
	var latencies []volume.Latencies
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			copyCounts[machine.GetReport().State]++
			if instance, exists := machine.GetCopy().(*lifecycle.Instance); exists {
				latencies = append(latencies, instance.ListLatencies()...)
				for _, reason := range instance.ListStallReasons() {
					stallCounts[reason]++
				}
			}
		})
	}
	writeDiskLatencies(gauges, latencies)
	for _, reason := range []client.StallReason{client.StallNoQuorum, client.StallNoSpace, client.StallDenied, client.StallSlow, client.StallRecovery} {
		gauges.Write("host_stalled_disks", "Disks on this host that have waited for the store for over a second.", stallCounts[reason], "reason", string(reason))
	}
	gauges.Write("host_orphans", "Copies that an earlier agent left without a record, and that are not destroyed yet.", float64(len(a.listOrphanVMs())))
	for number, name := range nodepb.CopyState_name {
		if state := nodepb.CopyState(number); state != nodepb.CopyState_COPY_STATE_UNSPECIFIED {
			gauges.Write("host_copies", "Copies of VMs on this host. A released copy is paused.", copyCounts[state],
				"state", strings.ToLower(strings.TrimPrefix(name, "COPY_STATE_")))
		}
	}
}
