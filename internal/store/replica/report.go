package replica

import "drainless/internal/store/engine"

// Report is the durable state of one replica.
type Report struct {
	Key           engine.SegmentKey
	ConfigVersion uint32
	IsVoting      bool
	// Config is the replica's token if the controller sent an older or a
	// conflicting one, and nil otherwise.
	Config []byte
}

// ListReports returns a Report for every replica that the node has.
func (n *Node) ListReports() []Report {
	var reports []Report
	for _, s := range n.listSegments() {
		s.mutex.Lock()
		reports = s.appendDurableReport(reports)
		s.mutex.Unlock()
	}
	return reports
}

// TakeChangedReports returns the reports that changed since the previous call.
func (n *Node) TakeChangedReports() []Report {
	var reports []Report
	for _, s := range n.changedReports.takeAll() {
		s.mutex.Lock()
		if n.isDurable(s.reportPosition) {
			s.isReportQueued = false
			reports = s.appendDurableReport(reports)
		} else {
			n.changedReports.add(s)
		}
		s.mutex.Unlock()
	}
	return reports
}

func (s *segment) buildReport() Report {
	return Report{Key: s.key, ConfigVersion: s.config.Version, IsVoting: s.phase == phaseVoting}
}

// updateReport follows a change of the configuration or of the phase.
func (s *segment) updateReport(token []byte) {
	if s.node.isDurable(s.reportPosition) {
		s.durableReport = s.report
	}
	s.report, s.reportPosition = s.buildReport(), s.statePosition
	s.report.Config = token
	if !s.isReportQueued {
		s.isReportQueued = true
		s.node.changedReports.add(s)
	}
}

func (s *segment) appendDurableReport(reports []Report) []Report {
	report := s.durableReport
	if s.node.isDurable(s.reportPosition) {
		report = s.report
	}
	if report.ConfigVersion == 0 || s.phase == phaseAbsent || (s.phase == phaseDropped && report.Config == nil) {
		return reports
	}
	report.IsVoting = report.IsVoting && s.phase == phaseVoting && s.isMember()
	return append(reports, report)
}
