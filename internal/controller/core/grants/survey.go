package grants

import (
	"slices"
	"time"

	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/vdisk"
)

const (
	// SurveyLifetime is how long the result of a survey is used, unless it has reconciled the disk.
	SurveyLifetime = 2 * time.Second
	// configurationTimeout is how long a command waits for connected store nodes to agree on a configuration.
	configurationTimeout = 10 * time.Second
	// retryInterval is how often a ledger looks again at the nodes that an early survey waits for.
	retryInterval = 500 * time.Millisecond
	// maxSurveyedSegmentCount is where waves stop starting surveys. The leader decodes a token for
	// each replica, and with a longer backlog the surveys would time out and be repeated without end.
	maxSurveyedSegmentCount = 2048
	// Early surveys stop below that limit, so that they delay no wave. Those that commands need stop above it.
	maxEarlySegmentCount, maxRequestedSegmentCount = maxSurveyedSegmentCount / 2, 2 * maxSurveyedSegmentCount
	// These also bound the tries that start no survey, as while the store nodes are down.
	earlySurveysPerSecond, earlySurveyBurst = 5000, 1024
)

// surveyState is empty for a reconciled disk.
type surveyState struct {
	// isInvalidated is set after a host has reported a grant that the record lacks.
	isInvalidated bool
	// lastSurvey has ended, and openSurvey has not. Either may be nil.
	lastSurvey, openSurvey *holderSurvey
	// configurationCheckTime is when a command last waited for a configuration, which it does until configurationDeadline.
	configurationCheckTime, configurationDeadline time.Time
}

type holderSurvey struct {
	*segments.Survey
	err     error
	endTime time.Time
	// excludedScope is Facts.ExcludedScopeAtSurvey.
	excludedScope Scope
	// expectedHost, unless it is empty, is the only holder that excludedScope covers.
	expectedHost string
}

func (survey *holderSurvey) getResult() SurveyResult {
	switch {
	case survey.err != nil:
		return SurveyTimedOut
	case survey.HasQuorum:
		return SurveyWithQuorum
	}
	return SurveyWithoutQuorum
}

func (l *Ledger) getQuorum() Quorum {
	switch {
	case l.disk.HasSurveyQuorum():
		return QuorumAvailable
	case l.disk.IsChangingConfiguration() && !l.config.Clock.IsDeadlineReached(l.configurationDeadline):
		return QuorumExpected
	}
	return QuorumMissing
}

// updateConfigurationDeadline gives consecutive requests one deadline.
func (l *Ledger) updateConfigurationDeadline() {
	if l.isReconciled() || !l.config.HasSynced() || l.disk.HasSurveyQuorum() || !l.disk.IsChangingConfiguration() {
		return
	}
	now := l.config.Clock.Now()
	if now.Sub(l.configurationCheckTime) > SurveyLifetime {
		l.configurationDeadline = now.Add(configurationTimeout)
	}
	l.configurationCheckTime = now
}

func (l *Ledger) startSurvey(excludedScope Scope) {
	if l.openSurvey != nil {
		return
	}
	started := &holderSurvey{excludedScope: excludedScope}
	l.expectLastOwner(started)
	l.openSurvey = started
	if l.manager.surveyedSegmentCount < maxRequestedSegmentCount {
		l.sendSurvey(started, false)
		return
	}
	// The delay is like one in the network: excludedScope still precedes every answer.
	l.manager.postponedSurveys = append(l.manager.postponedSurveys, func() {
		if l.openSurvey == started && !l.isRemoved {
			l.sendSurvey(started, true)
		}
	})
}

// expectLastOwner saves a survey for each disk of a lost fleet. A first survey only names the holders
// that must have answered before the next, and nearly always that is the host on which the VM has ended.
func (l *Ledger) expectLastOwner(started *holderSurvey) {
	hasSeenGrant := l.lastSurvey != nil && (l.lastSurvey.HighestGrantNumber > 0 || len(l.lastSurvey.Grants) > 0)
	if hasSeenGrant || !l.isRestored() || l.set == nil || l.set.record.IsActive || l.set.record.Owner == nil {
		return
	}
	owner := l.set.record.Owner
	expected := &segments.Survey{Grants: []vdisk.Grant{{Number: owner.GrantNumber, Host: owner.Host}}}
	if scope := l.findUser(expected).getExcludedScope(); scope >= max(started.excludedScope, RecordedVM) {
		started.expectedHost, started.excludedScope = owner.Host, scope
	}
}

// hasUnexpectedGrant reports whether survey has a grant that the answers before its start may not cover.
func (l *Ledger) hasUnexpectedGrant(survey *segments.Survey, expectedHost string) bool {
	if expectedHost == "" {
		return l.lastSurvey != nil && survey.HighestGrantNumber > l.lastSurvey.HighestGrantNumber
	}
	return survey.HighestGrantNumber > l.getRecordedNumber() || slices.ContainsFunc(survey.Grants, func(grant vdisk.Grant) bool { return grant.Host != expectedHost })
}

// sendSurvey queues the ledger and its VM at the survey's end, unless that precedes its return and isAsynchronous is false.
func (l *Ledger) sendSurvey(started *holderSurvey, isAsynchronous bool) {
	segmentCount := len(l.disk.Segments)
	l.manager.surveyedSegmentCount += segmentCount
	l.config.Storage.StartGrantSurvey(l.disk, func(survey *segments.Survey, err error) {
		l.manager.surveyedSegmentCount -= segmentCount
		l.config.OnSurveyEnded()
		if l.openSurvey != started || l.isRemoved {
			return
		}
		l.finishSurvey(survey, err)
		if isAsynchronous {
			l.manager.queue.Push(l)
			if l.set != nil {
				l.set.vm.QueueReconcile()
			}
		}
	})
	isAsynchronous = true
}

func (l *Ledger) finishSurvey(survey *segments.Survey, err error) {
	ended := l.openSurvey
	if l.hasUnexpectedGrant(survey, ended.expectedHost) {
		ended.excludedScope = NoVM
	}
	ended.Survey, ended.err, ended.endTime = survey, err, l.config.Clock.Now()
	l.lastSurvey, l.openSurvey = ended, nil
	if err == nil {
		l.applyImportState(survey)
		l.applySurvey(survey)
		ended.excludedScope = min(ended.excludedScope, l.findUser(survey).getExcludedScope())
	}
}

// applySurvey corrects what the replicas know better than the records, whether or not the holders have answered.
func (l *Ledger) applySurvey(survey *segments.Survey) {
	if l.set != nil && l.isFenceOfVM(survey) {
		l.set.applyFence(l, min(survey.GetSupersedingGrantNumber(), MaxReportedNumber))
	}
	for _, grant := range l.listUnresolvedGrants(survey) {
		l.config.ApplyHolder(grant, grant.Number > l.getRecordedNumber())
	}
}

// needsEarlySurvey reports whether what the leader shows or allows depends on a survey for which no command would ask.
func (l *Ledger) needsEarlySurvey() bool {
	d, isLost := l.disk, l.set != nil && l.set.record.IsLost
	return !l.isReconciled() && !d.IsDeleted() && (isLost || l.isInvalidated || d.IsIncomplete || d.RecordedGrantNumber != nil)
}

// QueueEarlySurvey follows a change that may make a survey necessary before any command.
func (l *Ledger) QueueEarlySurvey() {
	if l.needsEarlySurvey() {
		l.manager.queue.Push(l)
	}
}

// canTryEarlySurvey lets the Hellos go first. A survey that precedes its holder's Hello must be repeated.
func (m *Manager) canTryEarlySurvey() bool {
	return m.surveyedSegmentCount < maxEarlySegmentCount && !m.config.Storage.MayHaveDeferredHellos() && m.earlySurveyLimit.TokensAt(m.config.Clock.Now()) >= 1
}

func (l *Ledger) postponeEarlySurvey() {
	if !l.isPostponed {
		l.isPostponed, l.manager.postponedLedgers = true, append(l.manager.postponedLedgers, l)
	}
}

func (l *Ledger) reconcile() {
	if l.isRemoved {
		return
	}
	hasNewSurvey := l.lastSurvey != nil && l.lastSurvey.endTime.Equal(l.config.Clock.Now())
	if m := l.manager; l.needsEarlySurvey() && !hasNewSurvey && (!m.canTryEarlySurvey() || !m.earlySurveyLimit.AllowN(l.config.Clock.Now(), 1)) {
		l.postponeEarlySurvey()
		return
	}
	// The result of a survey could expire before a wave moves the VM.
	if l.needsEarlySurvey() || hasNewSurvey {
		_ = l.applyDecision(forReconciliation) // A command that depends on the result reports the error.
		if l.set != nil && l.set.record.IsLost {
			l.set.vm.QueueReconcile() // A holder's return or confirmation does not queue it.
		}
	}
	if l.needsEarlySurvey() {
		l.manager.polls.Schedule(&l.poll, retryInterval, l.QueueEarlySurvey)
	}
}

// ExceedsSurveyLimit reports whether a wave must wait for the end of a survey before it moves the VM.
func (s *Set) ExceedsSurveyLimit() bool {
	return s.manager.surveyedSegmentCount >= maxSurveyedSegmentCount && slices.ContainsFunc(s.ledgers, func(l *Ledger) bool { return !l.isReconciled() })
}
