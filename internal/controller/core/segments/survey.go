package segments

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const surveyTimeout = 10 * time.Second

// Survey is what the connected store nodes have of one disk, whether they vote or not.
type Survey struct {
	// HighestGrantNumber and GrantHolders cover the grants that any replica knows from its fence upward.
	HighestGrantNumber uint32
	GrantHolders       []string
	// IsIncomplete is set if the highest fence is that of an import that has not completed.
	IsIncomplete bool

	fence  vdisk.Epoch
	diskID uint64
	// replicas is keyed by segment index.
	replicas map[uint32][]surveyedReplica
	// pending has the replicas that have been reported and are not described yet. The value is false for
	// a former member, which may have dropped its replica since a gateway mirrored its report.
	pending map[replicaKey]bool
	onDone  func(*Survey, error)
}

type replicaKey struct {
	store string
	index uint32
}

type surveyedReplica struct {
	*nodepb.SegmentDescription
	store  *Store
	config *vdisk.SegmentConfig
	// isEmpty is set if the store has only learned the configuration, as after a wipe.
	isEmpty bool
}

// StartSurvey asks the stores about a disk, and calls onDone once, possibly before it returns.
func (m *Manager) StartSurvey(diskID uint64, onDone func(*Survey, error)) {
	survey := &Survey{diskID: diskID, replicas: map[uint32][]surveyedReplica{}, pending: map[replicaKey]bool{}, onDone: onDone}
	requestID := m.config.Random.Uint64()
	m.surveys[requestID] = survey
	isAsked := map[*Store]bool{}
	m.visitReportedReplicas(diskID, func(s *Store, index uint32, isRequired bool) {
		survey.pending[replicaKey{s.Name, index}] = isRequired
		if !isAsked[s] {
			isAsked[s] = true
			m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: &nodepb.DescribeSegments{DiskId: diskID, RequestId: requestID}}})
		}
	})
	if len(survey.pending) == 0 {
		m.finishSurvey(requestID)
	}
	m.scheduleAfter(surveyTimeout, func() { m.finishSurvey(requestID) })
}

// StartGrantSurvey is StartSurvey that fails if it may have missed a grant. Each grant that was used is
// on a quorum of every segment, so one quorum suffices. Without any, it waits only for nodes that may return.
func (m *Manager) StartGrantSurvey(d *Disk, onDone func(*Survey, error)) {
	var absent *Store
	for _, g := range d.groups {
		if g.countVoters(func(r *replica) bool { return r.isCurrent() && r.hasVote }) >= vdisk.Quorum {
			absent = nil
			break
		}
		for _, r := range g.getVoters() {
			if !r.store.IsConnected() && !r.store.isDead && !r.store.IsRemoved && !r.store.IsConfirmedDown {
				absent = r.store
			}
		}
	}
	if absent != nil {
		onDone(nil, fmt.Errorf("no segment has a quorum; start store node %s, or run `store confirm-down %[1]s`", absent.Name))
		return
	}
	m.StartSurvey(d.Id, onDone)
}

func (m *Manager) visitReportedReplicas(diskID uint64, visit func(s *Store, index uint32, isRequired bool)) {
	d := m.disks[diskID]
	if d == nil {
		for _, s := range m.stores.Values() {
			for index := range s.orphans[diskID] {
				visit(s, index, true)
			}
		}
		return
	}
	for _, g := range d.groups {
		for _, r := range g.getMembers() {
			if r.reportedVersion != 0 {
				visit(r.store, g.index, true)
			}
		}
		for _, former := range g.formerReplicas {
			if former.reportedVersion != 0 && former.store.IsConnected() && former.session == former.store.session {
				visit(former.store, g.index, false)
			}
		}
	}
}

func (m *Manager) applyDescription(s *Store, report *nodepb.SegmentReport) {
	description, key := report.Description, replicaKey{s.Name, report.Index}
	survey := m.surveys[description.RequestId]
	if survey == nil {
		return
	}
	if _, isPending := survey.pending[key]; !isPending {
		return
	}
	delete(survey.pending, key)
	if config, err := m.verifyToken(report.Configuration, survey.diskID, report.Index); err == nil {
		survey.replicas[report.Index] = append(survey.replicas[report.Index], surveyedReplica{
			SegmentDescription: description, store: s, config: config, isEmpty: description.JoinedVersion == 0 && report.LiveBytes == 0,
		})
		survey.HighestGrantNumber = max(survey.HighestGrantNumber, description.HighestGrantNumber, vdisk.Epoch(description.Fence).GrantNumber())
		survey.GrantHolders = append(survey.GrantHolders, description.GrantHolders...)
		if fence := vdisk.Epoch(description.Fence); fence > survey.fence && len(description.GrantHolders) > 0 {
			survey.fence, survey.IsIncomplete = fence, vdisk.Grant{Host: description.GrantHolders[0]}.IsImportFence(fence)
		}
	}
	if len(survey.pending) == 0 {
		m.finishSurvey(description.RequestId)
	}
}

func (m *Manager) finishSurvey(requestID uint64) {
	survey := m.surveys[requestID]
	if survey == nil {
		return
	}
	delete(m.surveys, requestID)
	slices.Sort(survey.GrantHolders)
	survey.GrantHolders = slices.Compact(survey.GrantHolders)
	var err error
	maps.DeleteFunc(survey.pending, func(_ replicaKey, isRequired bool) bool { return !isRequired })
	if len(survey.pending) > 0 {
		silent := slices.MinFunc(slices.Collect(maps.Keys(survey.pending)), func(a, b replicaKey) int { return cmp.Compare(a.store, b.store) })
		err = fmt.Errorf("store node %s has not described its replicas of disk %s within %s; repeat the command, or stop that node", silent.store, vdisk.ID(survey.diskID), surveyTimeout)
	}
	survey.onDone(survey, err)
}
