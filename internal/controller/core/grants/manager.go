// Package grants decides whether a grant of a disk may be signed, and whether a disk may be deleted.
//
// The records of one generation have every grant that it has issued. Those of a new generation may lack
// grants, and the hosts that hold them. The disk's replicas know both. So each disk is surveyed once per
// generation: every grant that its record lacks needs a holder that has reported since, or is confirmed down.
//
// A Ledger collects the Facts of one disk, Facts.Decide is the only rule, and a Permit is the proof that it was applied.
package grants

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// MaxReportedNumber keeps a corrupt report from exhausting a disk's grant numbers.
const MaxReportedNumber = math.MaxInt32

// Holder is what the leader knows about the host of a grant.
type Holder struct {
	// HasAnswered is set if the host is connected or confirmed down.
	HasAnswered bool
	// HasUnidentifiedVM is set if it has a copy that the records lack, and has not shown that copy's grants.
	HasUnidentifiedVM bool
	// Reports is keyed by VM id.
	Reports map[uint64]*nodepb.CopyReport
}

// Environment is what the package needs from the rest of the controller. Only ApplyHolder has effects.
type Environment interface {
	// HasSynced is Facts.HasSynced.
	HasSynced() bool
	// AreAllVMsKnown reports whether every host is connected or confirmed down, and none has a VM without a record.
	AreAllVMsKnown() bool
	// FindUnreportedHost returns the first host from firstName on that has neither connected in this term nor is confirmed down, or "".
	FindUnreportedHost(firstName string) string
	GetHolder(hostName string) Holder
	// FindUnrecordedVM returns a host that has shown a grant of the disk, from minNumber up, for a VM whose record lacks the disk, or "".
	FindUnrecordedVM(diskID uint64, minNumber uint32) (hostName, description string)
	// DescribeHostRemedy says how an operator ends the wait for a host.
	DescribeHostRemedy(hostName string) string
	// ApplyHolder gives the host of a surveyed grant a record, and withdraws a confirm-down that cannot cover an unrecorded grant.
	ApplyHolder(grant vdisk.Grant, isUnrecorded bool)
}

// Config has the dependencies of a Manager.
type Config struct {
	Environment
	Writes  *writes.Group
	Clock   *timers.Clock
	Storage *segments.Manager
	Signer  vdisk.Signer
	// OnSurveyEnded follows each change that may make Set.ExceedsSurveyLimit false.
	OnSurveyEnded func()
}

// Manager has the state that the ledgers of one term share.
type Manager struct {
	config Config
	queue  workqueue.Queue[*Ledger]
	polls  *timers.PollQueue
	// startTime is when the nodes could first report.
	startTime time.Time
	// surveyedSegmentCount covers the open surveys.
	surveyedSegmentCount int
	// postponedSurveys wait for maxRequestedSegmentCount, and postponedLedgers for canTryEarlySurvey.
	postponedSurveys []func()
	postponedLedgers []*Ledger
	earlySurveyLimit *rate.Limiter
	// unreportedHost is the result of FindUnreportedHost, and staleSets wait until it is empty.
	unreportedHost string
	staleSets      []*Set
}

// Configure prepares a zero Manager, which until then can only create ledgers, for one term. The hosts' records must be loaded.
func (m *Manager) Configure(config Config) {
	*m = Manager{config: config, polls: timers.NewPollQueue(config.Clock), unreportedHost: config.FindUnreportedHost("")}
	m.earlySurveyLimit = rate.NewLimiter(earlySurveysPerSecond, earlySurveyBurst)
}

// Start begins the timeouts of the imports and exports that an earlier leader has granted, and postpones the early surveys of a large fleet.
func (m *Manager) Start() {
	m.startTime = m.config.Clock.Now()
	for _, l := range m.queue.TakeExcess(earlySurveyBurst) {
		l.postponeEarlySurvey()
	}
}

// ReconcileNext reconciles one queued ledger, and reports whether there was one.
func (m *Manager) ReconcileNext() bool {
	switch {
	case len(m.postponedSurveys) > 0 && m.surveyedSegmentCount < maxRequestedSegmentCount:
		send := m.postponedSurveys[0]
		m.postponedSurveys[0], m.postponedSurveys = nil, m.postponedSurveys[1:]
		send()
	case m.queue.RunNext((*Ledger).reconcile):
	case len(m.postponedLedgers) > 0 && m.canTryEarlySurvey():
		l := m.postponedLedgers[0]
		m.postponedLedgers[0], m.postponedLedgers, l.isPostponed = nil, m.postponedLedgers[1:], false
		l.reconcile()
	default:
		return false
	}
	return true
}
