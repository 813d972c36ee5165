package apiv1

// IsThrottled reports whether the attempt has slowed the guest's vCPUs or its large reads.
func (m *AttemptMetrics) IsThrottled() bool {
	return m.GetMaxThrottle() > 0 || m.GetReadLimitBytesPerSecond() > 0
}
