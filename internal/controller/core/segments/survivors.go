package segments

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"drainless/internal/rpc/vdisk"
)

// This file chooses the replicas whose data a recovery merges, and describes what that loses.

func (r surveyedReplica) getWatermark() vdisk.Version {
	return vdisk.Version{Epoch: vdisk.Epoch(r.WatermarkEpoch), Sequence: r.WatermarkSequence}
}

func (r surveyedReplica) getGeneration() uint32 { return vdisk.GetGeneration(r.JoinedVersion) }

// formatChoice returns the choice of a store for one segment. No name has a colon.
func formatChoice(segmentIndex uint32, name string) string {
	return fmt.Sprint(segmentIndex, ":", name)
}

// listChosenNames returns the stores that are chosen for the segment or, if there is none, for all segments.
func listChosenNames(choices []string, segmentIndex uint32) []string {
	var ownNames, commonNames []string
	for _, choice := range choices {
		if name, isOwn := strings.CutPrefix(choice, formatChoice(segmentIndex, "")); isOwn {
			ownNames = append(ownNames, name)
		} else if !strings.Contains(choice, ":") {
			commonNames = append(commonNames, choice)
		}
	}
	if len(ownNames) > 0 {
		return ownNames
	}
	return commonNames
}

// selectSurvivors returns up to three replicas of one generation, the most complete first. If any such
// choice may discard a completed write, it returns the rivals among which the operator must choose instead.
func selectSurvivors(found []surveyedReplica, allowedNames []string) (survivors, rivals []surveyedReplica) {
	candidates := slices.DeleteFunc(slices.Clone(found), func(r surveyedReplica) bool {
		return len(allowedNames) > 0 && !slices.Contains(allowedNames, r.store.Name)
	})
	if len(candidates) == 0 {
		return nil, nil
	}
	slices.SortFunc(candidates, func(a, b surveyedReplica) int {
		switch {
		case a.WasComplete && !b.WasComplete:
			return -1
		case b.WasComplete && !a.WasComplete:
			return 1
		}
		return cmp.Or(cmp.Compare(b.getGeneration(), a.getGeneration()), b.getWatermark().Compare(a.getWatermark()), cmp.Compare(a.store.Name, b.store.Name))
	})
	generation := candidates[0].getGeneration()
	// A member of a generation's first configuration takes no write until it is complete. A learner does.
	mayHaveLaterWrites := func(r surveyedReplica) bool {
		return r.getGeneration() > generation && r.JoinedVersion != vdisk.GetFirstVersion(r.getGeneration())
	}
	if slices.ContainsFunc(candidates, mayHaveLaterWrites) {
		return nil, candidates
	}
	survivors = slices.DeleteFunc(candidates, func(r surveyedReplica) bool { return r.getGeneration() != generation })
	for index := len(survivors) - 1; index >= 0 && len(survivors) > vdisk.ReplicaCount; index-- {
		if survivors[index].isCoveredBy(survivors) {
			survivors = slices.Delete(survivors, index, index+1)
		}
	}
	if len(survivors) > vdisk.ReplicaCount {
		return nil, survivors
	}
	return survivors, nil
}

// isCoveredBy reports whether the others have every completed write of r. Any two voters of a version have
// all that completed under it or an earlier one, and r has none from after its configuration or its last vote.
func (r surveyedReplica) isCoveredBy(others []surveyedReplica) bool {
	var configVoterCount, lastVersionVoterCount int
	for _, other := range others {
		if other.store == r.store || other.hasUnreadableChunks || other.LastVotingVersion == 0 {
			continue
		}
		if slices.ContainsFunc(r.config.Members[:], func(voter vdisk.Member) bool {
			return voter.Node == other.store.Name && voter.Incarnation == other.store.Position.GetIncarnation() && voter.JoinedVersion == other.JoinedVersion
		}) {
			configVoterCount++
		}
		// Any later member may have been a learner in that version.
		isFounding := other.JoinedVersion == vdisk.GetFirstVersion(other.getGeneration())
		if isFounding && r.LastVotingVersion != 0 && r.LastVotingVersion <= other.LastVotingVersion {
			lastVersionVoterCount++
		}
	}
	return max(configVoterCount, lastVersionVoterCount) >= vdisk.Quorum
}

func newChoiceError(id segmentID, rivals []surveyedReplica) error {
	var descriptions []string
	for _, r := range rivals {
		state := "complete"
		if !r.WasComplete {
			state = "incomplete"
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%s, generation %d, writes up to version %s)", r.store.Name, state, r.getGeneration(), r.getWatermark()))
	}
	return fmt.Errorf("segment %d of disk %q can merge at most %d replicas, of one generation, and each of these may have a write that the others lack: %s; name the ones to keep with --from %[1]d:NAME,%[1]d:NAME",
		id.index, id.disk.Name, vdisk.ReplicaCount, strings.Join(descriptions, ", "))
}

func describeLoss(survivors, found []surveyedReplica) string {
	var usedNames, unusedNames []string
	for _, r := range survivors {
		usedNames = append(usedNames, r.store.Name)
	}
	for _, r := range found {
		if !slices.Contains(usedNames, r.store.Name) {
			unusedNames = append(unusedNames, r.store.Name)
		}
	}
	var loss string
	switch {
	case len(survivors) == 0:
		loss = "every write: reads of the segment will fail until its blocks are overwritten"
	case !survivors[0].WasComplete:
		loss = "any write: no survivor had finished its copy"
	default:
		loss = fmt.Sprintf("the writes that did not reach %s: any after version %s, and earlier ones that were missed in an outage and not yet caught up",
			strings.Join(usedNames, " or "), survivors[0].getWatermark())
	}
	for _, r := range survivors {
		if r.HasLostCommits {
			loss += "; any write that was in the lost commits of " + r.store.Name + " and that no other survivor has"
		}
		if r.hasUnreadableChunks {
			loss += "; the writes in the unreadable chunks of " + r.store.Name + " that no other survivor has"
		}
	}
	if slices.Sort(unusedNames); len(unusedNames) > 0 {
		loss += "; the data on " + strings.Join(unusedNames, " and ") + " is discarded"
	}
	return loss
}
