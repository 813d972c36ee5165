package volume

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/virtio/blk"
)

// ApplySettings gives a disk the size and the limits of spec. Its segments must have grown to that size.
func (s *Set) ApplySettings(spec *apiv1.DiskSpec) error {
	v, err := s.findVolume(spec.Id)
	if err == nil && !v.isFlash() {
		v.applySettings(spec)
	}
	return err
}

func (v *volume) applySettings(spec *apiv1.DiskSpec) {
	if spec.InitialSizeBytes != 0 {
		v.device.GrowTo(spec.SizeBytes)
	}
	scheduler := v.set.config.Scheduler
	v.device.SetRateLimit(blk.RateLimit{RequestsPerSecond: spec.MaxIops, BytesPerSecond: spec.MaxBytesPerSecond, Now: scheduler.Now, Schedule: scheduler.Schedule})
}
