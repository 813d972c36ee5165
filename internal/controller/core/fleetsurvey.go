package core

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
)

// Since a backup of release 0.4.0 or earlier, a VM may have got a disk to which nothing in its record leads: another
// first disk, or one for UEFI variables. So the first cold start of such a VM in a term surveys every disk that may be one.

// maxFleetSurveyCount bounds the open surveys of a fleetSurvey.
const maxFleetSurveyCount = 64

type fleetSurvey struct {
	// orphanCount is the result of CountOrphanIDs when queuedIDs was last filled.
	orphanCount    int
	isOrphanQueued map[uint64]bool
	queuedIDs      []uint64
	openCount      int
	// unreportedHolders are the hosts with a grant that had not reported in this term when a survey named them.
	unreportedHolders []*host
	variables         variablesIndex
}

func (c *Core) newFleetSurvey() *fleetSurvey {
	s := &fleetSurvey{isOrphanQueued: map[uint64]bool{}, variables: newVariablesIndex()}
	c.disksByName.Scan(func(_ string, d *disk) bool {
		if d.IsRestored || c.isFirstDiskWithoutVariables(d) {
			s.queuedIDs = append(s.queuedIDs, d.Id)
		}
		return true
	})
	return s
}

// advanceFleetSurvey returns why c.fleetSurvey is incomplete, or "".
func (c *Core) advanceFleetSurvey() (waitReason string) {
	if c.fleetSurvey == nil {
		c.fleetSurvey = c.newFleetSurvey()
	}
	s := c.fleetSurvey
	if absentNames := c.storage.FindAbsentQuorum(); absentNames != nil {
		// They may be the only ones to know a disk, or its latest grant.
		return fmt.Sprintf("the records were restored from an earlier release, and store nodes %s might have a later disk of the VM; start one, or run `store confirm-down %s`",
			strings.Join(absentNames, " and "), absentNames[0])
	}
	if count := c.storage.CountOrphanIDs(); count != s.orphanCount {
		s.orphanCount = count
		for _, diskID := range c.storage.ListOrphanIDs() {
			if !s.isOrphanQueued[diskID] {
				s.isOrphanQueued[diskID], s.queuedIDs = true, append(s.queuedIDs, diskID)
			}
		}
	}
	for range min(len(s.queuedIDs), maxFleetSurveyCount-s.openCount) {
		c.surveyNextDisk()
	}
	if count := len(s.queuedIDs) + s.openCount; count > 0 {
		return fmt.Sprintf("the records were restored from an earlier release, and the store nodes have yet to describe %d disks", count)
	}
	return ""
}

func (c *Core) surveyNextDisk() {
	s, isAsynchronous := c.fleetSurvey, false
	diskID := s.queuedIDs[0]
	s.queuedIDs, s.openCount = s.queuedIDs[1:], s.openCount+1
	c.storage.StartSurvey(diskID, func(survey *segments.Survey, err error) {
		if s.openCount--; err != nil || c.storage.FindAbsentQuorum() != nil {
			s.queuedIDs = append(s.queuedIDs, diskID)
			return
		}
		c.applyFleetSurvey(diskID, survey)
		if isAsynchronous && len(s.queuedIDs) > 0 {
			c.surveyNextDisk()
		}
	})
	isAsynchronous = true
}

func (c *Core) applyFleetSurvey(diskID uint64, survey *segments.Survey) {
	s := c.fleetSurvey
	for _, grant := range survey.Grants {
		// An operator's name is not that of a host.
		if apicall.ValidateName("host", grant.Host) == nil {
			if h := c.getOrAddHost(grant.Host); h.isUnreported() && !slices.Contains(s.unreportedHolders, h) {
				s.unreportedHolders = append(s.unreportedHolders, h)
			}
		}
	}
	if d, value := c.disks[diskID], (&record.Disk{}); d != nil && c.isFirstDiskWithoutVariables(d) {
		s.variables.addFirstDisk(diskID, survey)
	} else if d == nil && survey.RestoreSegments(value) == nil && value.SizeBytes == apiv1.UEFIVariablesDiskBytes {
		s.variables.addOrphan(diskID, survey)
	}
}

func (h *host) isUnreported() bool { return h.GetConnectTime().IsZero() && !h.IsConfirmedDown }

// surveyHolders advances the fleetSurvey. It returns a host that has a grant of any disk and has not reported, or why that is not known yet.
func (c *Core) surveyHolders() (hostName, waitReason string) {
	waitReason = c.advanceFleetSurvey()
	s := c.fleetSurvey
	if s.unreportedHolders = slices.DeleteFunc(s.unreportedHolders, func(h *host) bool { return !h.isUnreported() }); len(s.unreportedHolders) > 0 {
		return s.unreportedHolders[0].Name, ""
	}
	return "", waitReason
}
