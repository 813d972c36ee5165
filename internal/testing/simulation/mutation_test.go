//go:build testhooks

package simulation

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"drainless/internal/platform/testhook"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

// detection is what a mutation must break. A timeout is accepted only where the
// defect is a request, a disk or a repair that waits for ever.
type detection struct {
	property Property
	// faults, unless it is empty, are the only ones drawn, and adjustProfile may be nil.
	// Both only shorten the search: ordinary runs draw the same faults, among many others.
	faults        []string
	adjustProfile func(*profile)
}

func useFiveStores(p *profile) { p.storeCount, p.hasCorruption, p.maxSealCount = 5, false, 0 }

func isolateRemovedSource(p *profile) {
	useFiveStores(p)
	p.isolatesRemovedSource = true
}

func rollBackCopiedSources(p *profile) {
	useFiveStores(p)
	p.rollsBackOnlyCopiedSources, p.hasWaves = true, false
}

func useDiskRecovery(p *profile) {
	p.hasDiskRecovery, p.hasTwoSegments, p.hasCorruption = true, false, false
}

func omitMembershipFaults(p *profile) {
	p.faultIndexes = append(slices.DeleteFunc(p.faultIndexes, func(index int) bool { return faultKinds[index].isMembership }), 0)
}

var forwardingFaults = []string{"device-restart", "late-replays", "slow-store"}

func useForwarding(p *profile) {
	p.changeProbability, p.forwardingFaultProbability, p.hasCorruption, p.maxSealCount = 0.5, 0, false, 0
}

// useSlowStorage leaves only the injected faults, and makes outcomes arrive after the next start.
func useSlowStorage(p *profile) {
	useForwarding(p)
	p.storeConditions, p.hostConditions, p.hasTwoSegments, p.changeProbability = faultFreeConditions, faultFreeConditions, false, 1
	p.addStorageDelay(10 * time.Millisecond)
}

func useUnchangedRequests(p *profile) {
	useSlowStorage(p)
	p.changeProbability = 0
}

var detections = map[testhook.Mutation]detection{
	testhook.DropFence:             {property: Fencing},
	testhook.DropVersions:          {property: Durability},
	testhook.SkipReplay:            {property: Liveness},
	testhook.CompleteTwice:         {property: ExactlyOnce},
	testhook.ResumeBoth:            {property: SingleRun},
	testhook.ResumeAfterStep:       {SingleRun, []string{"guest-exit"}, nil},
	testhook.ResumeAfterFence:      {SingleRun, nil, omitMembershipFaults},
	testhook.DropOverlapOrder:      {property: Durability},
	testhook.DropSeal:              {property: Durability},
	testhook.DropSealInheritance:   {Durability, []string{"minority-write"}, nil},
	testhook.DropRecoveryRewrite:   {property: Durability},
	testhook.DropPreviousData:      {property: Durability},
	testhook.VoteBeforeRebuild:     {property: Durability},
	testhook.DropConfigurationRule: {Durability, []string{"minority-write"}, useFiveStores},

	testhook.DropOldMajority:          {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.DropNewMajority:          {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.MixConfigurations:        {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.CopyFromOneSource:        {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.DropUnsettledCopy:        {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.CopySettledFirst:         {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.DropFenceCopy:            {Membership, []string{"store-removal", "isolation"}, useFiveStores},
	testhook.KeepEarlierCopy:          {Membership, []string{"disturbed-copy", "store-dead"}, useFiveStores},
	testhook.PromoteWithoutReport:     {Membership, []string{"disturbed-copy"}, useFiveStores},
	testhook.AcceptStaleDrop:          {Membership, []string{"disturbed-copy", "stale-store-command"}, useFiveStores},
	testhook.IgnorePromise:            {Membership, []string{"restore-during-removal"}, useFiveStores},
	testhook.DropConsensus:            {Membership, []string{"restore-during-removal"}, useFiveStores},
	testhook.DropAcceptedSuccessor:    {Membership, []string{"restore-during-removal"}, useFiveStores},
	testhook.DropOwnerWitness:         {Membership, []string{"source-rollback"}, isolateRemovedSource},
	testhook.DropLearnerWitness:       {Membership, []string{"source-rollback"}, rollBackCopiedSources},
	testhook.DropOwnerPositions:       {Durability, []string{"source-rollback"}, useFiveStores},
	testhook.DropVerification:         {Durability, []string{"short-rollback"}, func(p *profile) { p.hasCorruption, p.maxSealCount = false, 0 }},
	testhook.KeepStopRecord:           {Durability, []string{"stopped-copy-rollback"}, func(p *profile) { p.hasCorruption, p.maxSealCount = false, 0 }},
	testhook.DropCopyFilter:           {Durability, []string{"voided-copy"}, useFiveStores},
	testhook.IgnoreSealGap:            {Durability, []string{"voided-copy"}, func(p *profile) { p.maxSealCount = 2 }},
	testhook.KeepOldGeneration:        {Durability, nil, useDiskRecovery},
	testhook.DropGenerationFence:      {Fencing, nil, useDiskRecovery},
	testhook.DropAbandonment:          {Liveness, []string{"disturbed-copy", "store-destruction"}, useFiveStores},
	testhook.BelieveLateHello:         {Liveness, []string{"late-hello"}, nil},
	testhook.RetireFormerIncarnations: {Liveness, []string{"missing-mount"}, nil},
	testhook.IgnoreMissingMount:       {Liveness, []string{"missing-mount"}, nil},

	testhook.ReleaseWithoutWitness: {CurrentRecords, []string{"silent-witness"}, nil},
	testhook.OpenOnOneWitness:      {CurrentRecords, []string{"silent-witness"}, nil},

	testhook.ForwardWithoutQuorum:    {Durability, forwardingFaults, useForwarding},
	testhook.ForwardOverlappingWrite: {Durability, forwardingFaults, useForwarding},
	testhook.ForwardAfterOverlapEnds: {Durability, forwardingFaults, useForwarding},
	testhook.ForwardChangedBytes:     {Durability, forwardingFaults, useForwarding},
	testhook.ForwardBeforeVersion:    {Durability, forwardingFaults, useForwarding},
	testhook.ForwardAnyEpoch:         {Durability, []string{"device-restart"}, useSlowStorage},
	testhook.ForwardAnyCounter:       {Durability, forwardingFaults, useForwarding},
	testhook.ForwardAnyRange:         {Durability, forwardingFaults, useForwarding},
	testhook.ForwardToLaterStart:     {Durability, []string{"device-restart"}, useSlowStorage},
	testhook.ForwardToNewRequest:     {Durability, []string{"device-restart"}, useSlowStorage},
	testhook.ForwardAnyBoot:          {Durability, []string{"voter-rollback"}, useUnchangedRequests},
	testhook.ForwardWithoutPositions: {Durability, []string{"voter-rollback"}, useUnchangedRequests},
	testhook.CopyLateOutcome:         {Durability, forwardingFaults, useForwarding},
}

func (d detection) createProfile(s *storetest.Scheduler) profile {
	p := drawProfile(s)
	if p.skipsQuorumChecks = d.property != Membership; d.adjustProfile != nil {
		d.adjustProfile(&p)
	}
	if len(d.faults) > 0 {
		p.faultIndexes = nil
	}
	for _, name := range d.faults {
		p.faultIndexes = append(p.faultIndexes, slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == "fault."+name }))
	}
	return p
}

// listMutations reads the declarations, so that a new mutation needs an entry in detections.
func listMutations(t *testing.T) []testhook.Mutation {
	paths, err := filepath.Glob("../../platform/testhook/*.go")
	require.NoError(t, err)
	var mutations []testhook.Mutation
	for _, path := range paths {
		if filepath.Base(path) == "snapshot.go" {
			continue // This simulation takes no snapshot. Package storetest detects those mutations.
		}
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`\sMutation = "(.+)"`).FindAllSubmatch(source, -1) {
			mutations = append(mutations, testhook.Mutation(match[1]))
		}
	}
	return mutations
}

func TestEveryMutationBreaksAPromise(t *testing.T) {
	const maxSeedCount = 500
	mutations := slices.Sorted(maps.Keys(detections))
	require.ElementsMatch(t, listMutations(t), mutations)
	for _, mutation := range mutations {
		t.Run(string(mutation), func(t *testing.T) {
			testhook.SetMutation(mutation)
			defer testhook.SetMutation("")
			expected := detections[mutation]
			for seed := uint64(1); seed <= maxSeedCount; seed++ {
				if violation := runWithProfile(seed, nil, expected.createProfile).Violation; violation != nil && violation.Property == expected.property {
					t.Logf("%.200s", violation)
					testhook.SetMutation("")
					require.Nil(t, runWithProfile(seed, nil, expected.createProfile).Violation, "without the mutation")
					return
				}
			}
			t.Fatalf("none of %d seeds violated %s", maxSeedCount, expected.property)
		})
	}
}
