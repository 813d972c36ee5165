//go:build qemu

package qemu

import (
	"errors"
	"strings"
	"testing"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

func TestGuestRunsAfterItsAgentCrashesInALaterRound(t *testing.T) {
	// QEMU's timer syncs the dirty bitmap at its second tick of 5 s at the latest.
	const observationTime = 12 * time.Second
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	v := c.createVM("memory", 1, "--accelerator=tcg", "--memory=48MiB", "--kernel=memory")
	waitUntil(t, "the guest has written its memory", func() bool { return strings.Count(v.readConsole(), ".") > 100 })
	directory := v.getDirectory()
	v.runAtPhase(fault.PhasePrecopy, &apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 16 << 20}, c.GetNode("host-0").Kill)
	var violation error
	for deadline := time.Now().Add(observationTime); violation == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		if !isGuestRunning(directory) {
			violation = errors.New("QEMU does not report a running guest within a second")
		}
	}
	knownissue.ExpectFailure(t, "guest-freezes-in-stalled-precopy", violation)
}
