package bench

import (
	"strings"
	"time"

	"drainless/internal/platform/stats"
)

// AttemptLogEntry is one attempt. Times count from the wave's start, on machine 0's clock, and are zero for a point that was not reached.
type AttemptLogEntry struct {
	VMName      string `json:"vm"`
	Source      string `json:"source"`
	Destination string `json:"destination"`
	State       string `json:"state"`
	// StartSeconds is when the source got the command, and FirstRoundSeconds is the length of the first round.
	StartSeconds      float64 `json:"start_s"`
	FirstRoundSeconds float64 `json:"first_round_s"`
	PauseStartSeconds float64 `json:"pause_start_s"`
	// EndSeconds is when the controller made the state final.
	EndSeconds float64 `json:"end_s"`
	// These are the source's timings, as in PausePhases.
	Pause          float64 `json:"pause_ms"`
	Stop           float64 `json:"stop_ms"`
	Transfer       float64 `json:"transfer_ms"`
	Load           float64 `json:"load_ms"`
	Commit         float64 `json:"commit_ms"`
	TimeToHold     float64 `json:"time_to_hold_ms"`
	SentBytes      uint64  `json:"sent_bytes"`
	PauseSentBytes uint64  `json:"pause_sent_bytes"`
}

// listAttemptLog takes how far each host's clock is ahead of machine 0's.
func listAttemptLog(attempts []attempt, waveStart time.Time, clockOffsets map[string]time.Duration) []AttemptLogEntry {
	toSeconds := func(unixNs int64, clockOffset time.Duration) float64 {
		if unixNs == 0 {
			return 0
		}
		return (time.Unix(0, unixNs).Sub(waveStart) - clockOffset).Seconds()
	}
	toMilliseconds := func(durationNs int64) float64 { return stats.ToMilliseconds(time.Duration(durationNs)) }
	entries := make([]AttemptLogEntry, len(attempts))
	for index, current := range attempts {
		measured, sourceOffset := current.GetResult().GetMetrics(), clockOffsets[current.Source]
		entries[index] = AttemptLogEntry{
			VMName: current.VmName, Source: current.Source, Destination: current.Destination,
			State:        strings.ToLower(strings.TrimPrefix(current.State.String(), "MIGRATION_STATE_")),
			StartSeconds: toSeconds(measured.GetStartUnixNs(), sourceOffset), FirstRoundSeconds: time.Duration(measured.GetFirstRoundNs()).Seconds(),
			PauseStartSeconds: toSeconds(measured.GetPauseStartUnixNs(), sourceOffset), EndSeconds: toSeconds(current.EndUnixNs, 0),
			Pause: toMilliseconds(measured.GetPauseNs()), Stop: toMilliseconds(measured.GetStopNs()), Transfer: toMilliseconds(measured.GetTransferNs()),
			Load: toMilliseconds(measured.GetLoadNs()), Commit: toMilliseconds(measured.GetCommitNs()), TimeToHold: toMilliseconds(current.HoldNs),
			SentBytes: measured.GetSentBytes(), PauseSentBytes: measured.GetPauseSentBytes(),
		}
	}
	return entries
}
