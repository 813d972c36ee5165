package record

import apiv1 "drainless/api/v1"

// IsPaused reports whether an operator has paused the wave, before or after any halt.
func (w *Wave) IsPaused() bool {
	return w.State == apiv1.WaveState_WAVE_STATE_PAUSED || w.State == apiv1.WaveState_WAVE_STATE_HALTED && w.IsAlsoPaused
}
