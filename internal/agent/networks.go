package agent

import (
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/nodepb"
)

// setNetworkPeers also shows that the controller of session accepts a nodepb.NetworkReport.
func (a *agent) setNetworkPeers(session *controlSession, command *nodepb.NetworkPeers) {
	a.network.SetPeers(command.Peers)
	if !session.acceptsNetworkReports.Swap(true) {
		a.reportNetworks() // The statuses may have changed since the Hello.
	}
}

// listBriefNetworkStatuses omits the reasons, since a Hello's size is limited. The first report has them.
func (a *agent) listBriefNetworkStatuses() []*apiv1.NetworkStatus {
	statuses := a.network.ListStatuses()
	for _, status := range statuses {
		status.Reason = ""
	}
	return statuses
}

// reportNetworks holds the mutex, so that no older report follows a newer one.
func (a *agent) reportNetworks() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session != nil && a.session.acceptsNetworkReports.Load() {
		a.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Networks{Networks: &nodepb.NetworkReport{Statuses: a.network.ListStatuses()}}})
	}
}

func (a *agent) recordNetworkCheck(vmID uint64, grantNumber uint32, fault string, isPending bool) {
	v := a.findVM(vmID)
	if v == nil {
		return
	}
	v.RunCallback(func() {
		if grantNumber >= v.observations.networkGrantNumber {
			v.observations.networkFault, v.observations.isNetworkCheckPending, v.observations.networkGrantNumber = fault, isPending, grantNumber
			v.reportObservations()
		}
	})
}

func (a *agent) writeNetworkMetrics(gauges telemetry.GaugeWriter) {
	networkCounts := map[apiv1.NetworkState]float64{}
	for _, status := range a.network.ListStatuses() {
		networkCounts[status.State]++
	}
	for number, name := range apiv1.NetworkState_name {
		if state := apiv1.NetworkState(number); state != apiv1.NetworkState_NETWORK_STATE_UNSPECIFIED {
			gauges.Write("host_networks", "The guests' networks that this host declares.", networkCounts[state],
				"state", strings.ToLower(strings.TrimPrefix(name, "NETWORK_STATE_")))
		}
	}
}
