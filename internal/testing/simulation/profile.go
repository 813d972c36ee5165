//go:build testhooks

package simulation

import (
	"time"

	"drainless/internal/store/storetest"
)

// faultFreeConditions are those of a network without faults.
var faultFreeConditions = storetest.Conditions{MinDelay: 20 * time.Microsecond, MaxDelay: 500 * time.Microsecond}

// profile is the configuration that a seed draws. Each seed has its own mix of
// faults, so that a combination that is rare on average is frequent in some runs.
type profile struct {
	hostCount, storeCount int
	// hasTwoSegments puts a segment boundary between the blocks that the guest uses.
	hasTwoSegments bool
	// isStriped instead puts the end of a row of stripes there.
	isStriped     bool
	hasEventIndex bool
	// firstRingIndex makes the ring indexes wrap around in some runs.
	firstRingIndex uint16

	storeConditions, hostConditions storetest.Conditions
	maxCommitDelay, maxStepDelay    time.Duration
	maxFaultDuration                time.Duration

	// faultIndexes repeats each index of faultKinds according to its weight.
	faultIndexes []int
	// hasCorruption excludes the loss of a store's disk: both together are real data loss.
	hasCorruption bool
	// coldStartFaultProbability is the share of cold starts that get faults of their own.
	coldStartFaultProbability float64
	// membershipFaultProbability is the same for the steps of a move.
	membershipFaultProbability float64
	// maxSealCount, unless it is zero, makes nodes truncate their chains of seals early.
	// A node may then have to rebuild, so it excludes the loss of a store's disk.
	maxSealCount int
	// hasDiskRecovery ends the run with the loss of two voters and `disk recover`.
	hasDiskRecovery bool
	// hasAutoRestart makes the controller restart a lost VM, and hasRestoreAcrossStop ends the run with restoreAcrossStop.
	hasAutoRestart, hasRestoreAcrossStop bool
	// sharesMachines puts the host, the store node and the controller of each index on one machine.
	hasWaves, sharesMachines, hasExternalEtcd bool
	// hasLibvirtOrder selects libvirtInstance, and ignoresLease lets libvirt resume a source without the lease.
	hasLibvirtOrder, ignoresLease bool
	// hasFailingVMMCalls makes some messages to a live VMM fail.
	hasFailingVMMCalls bool
	// failsEveryVMMCall adds the driver's other calls, and checks each kill of a VMM.
	failsEveryVMMCall bool
	// skipsQuorumChecks lets a test follow a defect until the guest sees it.
	skipsQuorumChecks bool
	// forcesWritesWhileSettling lets a test write while no fault is drawn.
	forcesWritesWhileSettling bool
	// isolatesRemovedSource keeps the peers from catching up from the voter that rollBackSource removes.
	isolatesRemovedSource bool
	// rollsBackOnlyCopiedSources makes rollBackSource wait for a learner's copy whenever it can.
	rollsBackOnlyCopiedSources bool
	forwardingProfile
}

func drawProfile(s *storetest.Scheduler) profile {
	p := profile{
		hostCount:      drawChoice(s, 2, 3, 3, 4),
		storeCount:     drawChoice(s, 3, 4, 4, 5),
		hasTwoSegments: s.DrawChance(0.2),
		hasEventIndex:  s.DrawChance(0.7),
		firstRingIndex: drawChoice[uint16](s, 0, 65500),
		storeConditions: storetest.Conditions{
			MinDelay:             20 * time.Microsecond,
			MaxDelay:             drawChoice(s, time.Millisecond, 5*time.Millisecond),
			TailProbability:      drawChoice(s, 0, 0.05, 0.3),
			MaxTailDelay:         drawChoice(s, 20*time.Millisecond, 200*time.Millisecond),
			LossProbability:      drawChoice(s, 0, 0, 0.002, 0.02),
			DuplicateProbability: drawChoice(s, 0, 0.05),
		},
		hostConditions: storetest.Conditions{
			MinDelay:             20 * time.Microsecond,
			MaxDelay:             drawChoice(s, 200*time.Microsecond, 2*time.Millisecond),
			TailProbability:      drawChoice(s, 0, 0, 0.02, 0.1),
			MaxTailDelay:         drawChoice(s, 20*time.Millisecond, 700*time.Millisecond),
			LossProbability:      drawChoice(s, 0, 0, 0.005, 0.02),
			DuplicateProbability: drawChoice(s, 0, 0.1),
		},
		maxCommitDelay:             drawChoice(s, 50*time.Microsecond, 5*time.Millisecond),
		maxStepDelay:               drawChoice(s, 20*time.Microsecond, time.Millisecond),
		maxFaultDuration:           drawChoice(s, 20*time.Millisecond, 200*time.Millisecond, 1500*time.Millisecond),
		hasCorruption:              s.DrawChance(0.15),
		coldStartFaultProbability:  drawChoice(s, 0, 0.3, 0.7),
		membershipFaultProbability: drawChoice(s, 0, 0.1, 0.4),
		maxSealCount:               drawChoice(s, 0, 0, 0, 0, 0, 0, 0, 2),
		hasDiskRecovery:            s.DrawChance(0.2),
	}
	p.drawForwarding(s)
	// The survivor must have an intact copy of the whole disk.
	p.hasDiskRecovery = p.hasDiskRecovery && !p.hasTwoSegments && !p.hasCorruption
	for hasMembershipFaults := s.DrawChance(0.5); len(p.faultIndexes) == 0; {
		for index, kind := range faultKinds {
			if kind.isMembership && !hasMembershipFaults {
				continue
			}
			for range drawChoice(s, 0, 0, 1, 4) {
				p.faultIndexes = append(p.faultIndexes, index)
			}
		}
	}
	// A recovery needs a VM that stays down.
	p.hasAutoRestart, p.hasRestoreAcrossStop = s.DrawChance(0.3) && !p.hasDiskRecovery, s.DrawChance(0.5)
	p.hasWaves, p.sharesMachines, p.hasExternalEtcd = s.DrawChance(0.5), s.DrawChance(0.5), s.DrawChance(0.2)
	return p
}

// One seed in stripedSeedInterval has a striped disk, whose four segments often share a replica group in the controller.
const stripedSeedInterval = 10

func drawStripedProfile(s *storetest.Scheduler) profile {
	p := drawProfile(s)
	p.isStriped, p.hasDiskRecovery = true, false
	return p
}

// One seed in failingVMMSeedInterval has failing VMM calls. It is odd, so that both orders of events have them.
const failingVMMSeedInterval = 23

func drawFailingVMMProfile(s *storetest.Scheduler) profile {
	p := drawProfile(s)
	p.hasFailingVMMCalls = true
	return p
}
