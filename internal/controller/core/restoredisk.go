package core

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/segments"
)

// A restored record lacks the grants that were issued after its backup, and the
// inventory may lack their hosts. The disk's replicas know both.

const holderSurveyRetryDelay = 2 * time.Second

// holderSurvey asks the replicas of a restored disk for its grants, once per term.
type holderSurvey struct {
	// result and err are both nil while it runs.
	result  *segments.Survey
	err     error
	endTime time.Time
}

// requireHolderSurvey returns codes.Unavailable, on which clients repeat a call, while the survey runs.
func (c *Core) requireHolderSurvey(d *disk) (*segments.Survey, error) {
	if last := d.holderSurvey; c.isWarm && (last == nil || last.err != nil && c.now.Sub(last.endTime) >= holderSurveyRetryDelay) {
		started := &holderSurvey{}
		d.holderSurvey = started
		c.storage.StartGrantSurvey(d.Disk, func(survey *segments.Survey, err error) {
			if started.endTime = c.now; err != nil {
				started.err = newStateError("the records were restored, and only its replicas know who uses disk %q: %v", d.Name, err)
				return
			}
			if started.result = survey; survey.HighestGrantNumber > d.getLastGrantNumber() {
				c.withdrawRestoredConfirmations(survey)
				d.IsIncomplete = d.IsIncomplete || survey.IsIncomplete
			}
		})
	}
	if last := d.holderSurvey; last != nil && (last.result != nil || last.err != nil) {
		return last.result, last.err
	}
	return nil, status.Errorf(codes.Unavailable, "the records were restored, and the store nodes have yet to report who uses disk %q", d.Name)
}

// withdrawRestoredConfirmations is for a survey with a grant that is newer than the backup.
// A holder that the backup calls down may have returned since.
func (c *Core) withdrawRestoredConfirmations(survey *segments.Survey) {
	for _, h := range c.listGrantHolders(survey) {
		if h.IsConfirmationRestored {
			h.IsConfirmationRestored, h.IsRemoved = false, false
			updateFlag(&h.IsConfirmedDown, false, &c.counts.confirmedDownHosts)
			c.hostsByName.Set(h.Name, h)
			c.save(h.Host)
		}
	}
}

// listGrantHolders adds the holders to the inventory. It omits operators, who run no VM.
func (c *Core) listGrantHolders(survey *segments.Survey) (holders []*host) {
	for _, name := range survey.GrantHolders {
		if validateName("host", name) == nil {
			holders = append(holders, c.getOrAddHost(name))
		}
	}
	return holders
}

func (c *Core) checkHoldersConnected(survey *segments.Survey) error {
	for _, h := range c.listGrantHolders(survey) {
		if !h.isConnected() && !h.IsConfirmedDown {
			return newStateError("%s has a grant of the disk and might use it; %s", h.Name, describeReturnOrConfirmation(h.Name))
		}
	}
	return nil
}

// checkUnrecordedGrants returns an error if a host may use the disk under a grant above lastGrantNumber.
func (c *Core) checkUnrecordedGrants(survey *segments.Survey, lastGrantNumber uint32) error {
	if survey.HighestGrantNumber <= lastGrantNumber {
		return nil
	}
	c.withdrawRestoredConfirmations(survey)
	for _, h := range c.listGrantHolders(survey) {
		for _, placeholder := range c.unknownVMs {
			if slices.Contains(placeholder.reporters, h) {
				return newStateError("%s has a grant of the disk, and a VM that has no record; the controller's log says why that VM is not adopted", h.Name)
			}
		}
	}
	return c.checkHoldersConnected(survey)
}

// holderScope selects whose use of a disk checkRestoredDisks excludes.
type holderScope uint8

const (
	// recordedVM suffices for a command that leaves the disk's data and grants unchanged.
	recordedVM holderScope = iota
	anyVM
)

// checkRestoredDisks returns an error if a copy that the leader does not know may use one of disks.
func (c *Core) checkRestoredDisks(scope holderScope, disks ...*disk) error {
	for _, d := range disks {
		// Store nodes of the previous release answer no survey.
		if !d.IsRestored || !(storageEnvironment{c}).HasJointConfigurations() {
			continue
		}
		survey, err := c.requireHolderSurvey(d)
		if err != nil {
			return err
		}
		if err := c.checkHoldersConnected(survey); err != nil {
			return err
		}
		if err := c.checkUnrecordedGrants(survey, d.getLastGrantNumber()); err == nil {
			d.IsRestored, d.holderSurvey = false, nil
			c.saveDisk(d)
		} else if scope == anyVM {
			return err
		}
	}
	return nil
}

// isAwaitingHolders makes v wait until checkRestoredDisks accepts its disks.
func (c *Core) isAwaitingHolders(v *vm, scope holderScope) bool {
	err := c.checkRestoredDisks(scope, v.disks...)
	if err != nil {
		v.waitReason = status.Convert(err).Message()
		c.scheduleReconcile(v, c.now.Add(blockedStartInterval))
	}
	return err != nil
}

func selectStopScope(deleteDisks bool) holderScope {
	if deleteDisks {
		return anyVM
	}
	return recordedVM
}
