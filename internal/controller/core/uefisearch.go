package core

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// Release 0.4.0 gave a disk of UEFI variables a random id. Records from before its creation find it as the
// orphan of that size whose replicas know a grant of the same attempt as those of the VM's first disk.

// maxOrphanSurveyCount bounds the open surveys of a variablesSearch.
const maxOrphanSurveyCount = 64

// variablesSearch surveys each orphan once in a term, and only if a start needs that.
type variablesSearch struct {
	// orphanCount is the result of CountOrphanIDs when queuedIDs was last filled.
	orphanCount int
	isQueued    map[uint64]bool
	queuedIDs   []uint64
	openCount   int
	// diskIDsByAttempt has the orphans with apiv1.UEFIVariablesDiskBytes.
	diskIDsByAttempt map[uint64][]uint64
	// attemptsByVM has the attempts that the first disk of a VM knows. A nil entry awaits its survey.
	attemptsByVM map[uint64]*[]uint64
}

// indexOrphans reports whether diskIDsByAttempt is complete.
func (s *variablesSearch) indexOrphans(storage *segments.Manager) bool {
	if count := storage.CountOrphanIDs(); count != s.orphanCount {
		s.orphanCount = count
		for _, diskID := range storage.ListOrphanIDs() {
			if !s.isQueued[diskID] {
				s.isQueued[diskID], s.queuedIDs = true, append(s.queuedIDs, diskID)
			}
		}
	}
	for range min(len(s.queuedIDs), maxOrphanSurveyCount-s.openCount) {
		diskID := s.queuedIDs[0]
		s.queuedIDs, s.openCount = s.queuedIDs[1:], s.openCount+1
		storage.StartSurvey(diskID, func(survey *segments.Survey, err error) {
			value := &record.Disk{}
			if s.openCount--; err != nil {
				s.queuedIDs = append(s.queuedIDs, diskID)
			} else if survey.RestoreSegments(value) == nil && value.SizeBytes == apiv1.UEFIVariablesDiskBytes {
				for _, attemptID := range survey.ListAttemptIDs() {
					s.diskIDsByAttempt[attemptID] = append(s.diskIDsByAttempt[attemptID], diskID)
				}
			}
		})
	}
	return len(s.queuedIDs)+s.openCount == 0
}

// searchVariablesDisk requires mayHaveLostVariablesDisk. It returns the id of that orphan or zero, or why the start must wait.
func (c *Core) searchVariablesDisk(v *vm) (diskID uint64, waitReason string) {
	if c.Features.WasEnabledInBackup(feature.Records5) {
		return 0, ""
	}
	if c.variablesSearch == nil {
		c.variablesSearch = &variablesSearch{isQueued: map[uint64]bool{}, diskIDsByAttempt: map[uint64][]uint64{}, attemptsByVM: map[uint64]*[]uint64{}}
	}
	s, vmID := c.variablesSearch, v.Spec.Id
	if !s.indexOrphans(c.storage) {
		return 0, variablesSurveyReason
	}
	if len(s.diskIDsByAttempt) == 0 {
		return 0, ""
	}
	if _, isStarted := s.attemptsByVM[vmID]; !isStarted {
		s.attemptsByVM[vmID] = nil
		c.storage.StartSurvey(v.disks[0].Id, func(survey *segments.Survey, err error) {
			if s.attemptsByVM[vmID] = new(survey.ListAttemptIDs()); err != nil || !survey.HasQuorum {
				delete(s.attemptsByVM, vmID)
			}
		})
	}
	if s.attemptsByVM[vmID] == nil {
		return 0, variablesSurveyReason
	}
	var diskIDs []uint64
	for _, attemptID := range *s.attemptsByVM[vmID] {
		for _, id := range s.diskIDsByAttempt[attemptID] {
			diskIDs = sliceset.Add(diskIDs, id)
		}
	}
	switch diskIDs = slices.DeleteFunc(diskIDs, func(id uint64) bool { return c.disks[id] != nil || c.hasTombstone(id) }); len(diskIDs) {
	case 0:
		return 0, ""
	case 1:
		return diskIDs[0], ""
	}
	var formattedIDs []string
	for _, id := range diskIDs {
		formattedIDs = append(formattedIDs, vdisk.ID(id).String())
	}
	return 0, fmt.Sprintf("the records were restored, and any of the orphans %s may have the VM's UEFI variables; run `disk adopt` for each that has other data", strings.Join(formattedIDs, ", "))
}
