package inflight

// These values let the next agent save and restore a guest. Export, Import and Clear leave them unchanged.

// GetRingChecksum returns the argument of the last SetRingChecksum, or zero.
func (q *Queue) GetRingChecksum() uint32 { return q.trailer.ringChecksum.Load() }

// SetRingChecksum records the checksum of the stopped ring.
func (q *Queue) SetRingChecksum(checksum uint32) { q.trailer.ringChecksum.Store(checksum) }

// IsRestorePending returns the argument of the last SetRestorePending, or false.
func (l *Log) IsRestorePending() bool { return l.header.isRestorePending.Load() }

// SetRestorePending records whether the log is that of a saved image whose rings no start has checked.
func (l *Log) SetRestorePending(isPending bool) { l.header.isRestorePending.Store(isPending) }

// IsGuestPaused returns the argument of the last SetGuestPaused, or false.
func (l *Log) IsGuestPaused() bool { return l.header.isGuestPaused.Load() }

// SetGuestPaused records whether the vCPUs cannot start, and so change a ring, without an agent.
func (l *Log) SetGuestPaused(isPaused bool) { l.header.isGuestPaused.Store(isPaused) }

// ClearRingChecksums sets each queue's to zero.
func (l *Log) ClearRingChecksums() {
	for index := range l.queues {
		l.queues[index].SetRingChecksum(0)
	}
}
