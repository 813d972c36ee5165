package wave

import (
	"fmt"

	"drainless/internal/controller/record"
)

// Load follows machine.Registry.Load.
func (s *Scheduler) Load(records []record.Record) error {
	for _, value := range record.Select[*record.Wave](records) {
		s.addWave(value)
	}
	for _, value := range record.Select[*record.WaveHost](records) {
		w := s.getWave(value.WaveId)
		if w == nil || w.patch == nil {
			return fmt.Errorf("host %q is in wave %016x, which has no record", value.Host.Name, value.WaveId)
		}
		h := unwrapHost(s.machines.GetOrAddMemberHost(value))
		if h.IsAgentless() && value.Host.Phase < hostDone {
			h.WaveId = w.Id
			w.hosts.Set(h.Name, h)
			s.hostQueue.Push(h)
		}
		upgradeWaveHost(w, value)
		s.guardEndedMember(s.addWaveHost(w, value, h))
		if value.Host.Phase == hostDone && (h.Maintenance.GetWaveId() == w.Id || w.EndUnixNs == 0 && value.FailedArrivalCount > 0) {
			h.failureCount, h.serialFailureCount, h.lastFailureReason = int(value.FailedArrivalCount), value.FailedArrivalCount, value.FailedArrivalReason
		}
	}
	for h := range s.environment.ScanHosts {
		if w := s.getWave(h.WaveId); w != nil {
			w.hosts.Set(h.Name, h)
			s.hostQueue.Push(h)
		}
		s.UpdatePlacement(h)
	}
	s.updateRollout()
	return nil
}
