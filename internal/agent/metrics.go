package agent

import (
	"strings"

	"drainless/internal/handoff"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/nodepb"
)

// writeMetrics takes each VM's mutex, so it first waits for the current pauses.
func (a *agent) writeMetrics(gauges telemetry.GaugeWriter) {
	a.priority.WaitForPauses()
	copyCounts := map[nodepb.CopyState]float64{}
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) { copyCounts[machine.GetReport().State]++ })
	}
	for number, name := range nodepb.CopyState_name {
		if state := nodepb.CopyState(number); state != nodepb.CopyState_COPY_STATE_UNSPECIFIED {
			gauges.Write("host_copies", "Copies of VMs on this host. A released copy is paused.", copyCounts[state],
				"state", strings.ToLower(strings.TrimPrefix(name, "COPY_STATE_")))
		}
	}
}
