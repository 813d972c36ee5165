package volume

import "time"

const readCreditInterval = 10 * time.Millisecond

// LimitReads bounds the rate at which the disks together dispatch reads. A bytesPerSecond
// of 0 removes the limit. Reads that wait are in the log, so a handoff carries them.
func (s *Set) LimitReads(bytesPerSecond uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readBytesPerSecond == bytesPerSecond {
		return
	}
	s.readBytesPerSecond = bytesPerSecond
	if bytesPerSecond == 0 {
		s.readCredit.RemoveLimit()
		s.postCallback(s.kickDevices)
	} else if !s.isGrantingCredit {
		s.isGrantingCredit = true
		s.readCredit.Grant(0)
		s.postCallback(s.grantReadCredit)
	}
}

func (s *Set) grantReadCredit() {
	s.mutex.Lock()
	isLimited := s.readBytesPerSecond > 0 && !s.isClosed
	if s.isGrantingCredit = isLimited; isLimited {
		s.readCredit.Grant(max(1, int64(float64(s.readBytesPerSecond)*readCreditInterval.Seconds())))
	}
	s.mutex.Unlock()
	if isLimited {
		s.kickDevices()
		s.config.Scheduler.Schedule(readCreditInterval, s.grantReadCredit)
	}
}

// kickDevices begins with another disk each time, since the first may use all read credit.
func (s *Set) kickDevices() {
	s.firstKickedIndex++
	volumes := s.listBlockVolumes()
	for offset := range volumes {
		volumes[(s.firstKickedIndex+offset)%len(volumes)].device.KickAll()
	}
}
