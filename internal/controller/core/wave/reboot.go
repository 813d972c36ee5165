package wave

import "drainless/internal/controller/core/placement"

// CheckRestart returns why no host could start the VM once it has stopped, or nil.
func (s *Scheduler) CheckRestart(v *VM) error {
	// A restarting agent is about to take the VM again.
	if owner := v.GetOwnerHost(); owner != nil && !owner.IsConnected() && !owner.IsOutOfService() {
		return nil
	}
	_, err := s.chooseRestartHost(v)
	return err
}

func (s *Scheduler) chooseRestartHost(v *VM) (*placement.Host, error) {
	return s.fleet.ChooseForRestart(v.getPlacement(), placement.Restrictions{ExcludedHosts: v.ListCopyHosts()})
}

// updateReboot reports the loss of a VM whose reboot has ended without a start.
func (s *Scheduler) updateReboot(v *VM) {
	wasRebooting := v.isRebooting
	v.isRebooting = !v.IsDeleted() && (v.Stop.GetRestart() || wasRebooting && v.Stop == nil && v.Start != nil)
	if wasRebooting && !v.isRebooting && !v.IsDeleted() && v.IsLost && v.Stop == nil && v.GetAttempt() == nil && v.Owner != nil {
		s.OnVMLost(v, nil)
	}
}

// reserveRestart keeps memory for a rebooting VM unless it is bound to a host that could start it.
func (s *Scheduler) reserveRestart(v *VM) {
	switch owner, reserved := v.GetOwnerHost(), v.placement.GetReservation(); {
	case v.Start.GetTarget() != nil || v.GetAttempt() != nil || owner != nil && !owner.IsOutOfService():
		s.releaseReservation(v)
	case reserved == nil || reserved.IsCordoned:
		if chosen, err := s.chooseRestartHost(v); err == nil {
			s.fleet.Reserve(&v.placement, chosen)
		}
	}
}
