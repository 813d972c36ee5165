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
	// HasQuorum is set if a quorum of some segment has answered. It then has every grant that was used.
	HasQuorum bool
	// HighestGrantNumber and Grants cover the grants that any replica knows from its fence upward.
	// A grant has only its Number, its Host and, unless its store node predates that, its BootID.
	HighestGrantNumber uint32
	Grants             []vdisk.Grant
	// Fence is the highest. HasHostGrant is set if a replica with that fence knows a grant of a host.
	Fence        vdisk.Epoch
	HasHostGrant bool

	diskID uint64
	// endsAtQuorum is set if the survey need not wait for the third replica.
	endsAtQuorum bool
	// checkedSegmentMask is as in nodepb.DescribeSegments.
	checkedSegmentMask uint64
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
	token  string
	// isEmpty is set if the store has only learned the configuration, as after a wipe.
	isEmpty bool
	// isSettledVoter is set if it votes under config and has accepted no successor of that.
	isSettledVoter      bool
	hasUnreadableChunks bool
}

// StartSurvey asks the stores about a disk, and calls onDone once, possibly before it returns.
func (m *Manager) StartSurvey(diskID uint64, onDone func(*Survey, error)) {
	m.startSurvey(&Survey{diskID: diskID, onDone: onDone})
}

// StartGrantSurvey is StartSurvey that ends at a quorum of each segment.
func (m *Manager) StartGrantSurvey(d *Disk, onDone func(*Survey, error)) {
	m.startSurvey(&Survey{diskID: d.Id, endsAtQuorum: true, onDone: onDone})
}

// StartRecoverySurvey is StartSurvey for PlanRecovery. The replicas that may become seeds first read their index pages.
func (m *Manager) StartRecoverySurvey(diskID uint64, onDone func(*Survey, error)) {
	survey := &Survey{diskID: diskID, onDone: onDone}
	for index, g := range m.disks[diskID].groups {
		if !g.hasUsableQuorum() {
			survey.checkedSegmentMask |= 1 << index
		}
	}
	m.startSurvey(survey)
}

func (m *Manager) startSurvey(survey *Survey) (requestID uint64) {
	survey.replicas, survey.pending = map[uint32][]surveyedReplica{}, map[replicaKey]bool{}
	requestID = m.config.Random.Uint64()
	m.surveys[requestID] = survey
	isAsked := map[*Store]bool{}
	m.visitReportedReplicas(survey.diskID, func(s *Store, index uint32, isRequired bool) {
		survey.pending[replicaKey{s.Name, index}] = isRequired
		if !isAsked[s] {
			isAsked[s] = true
			m.requestDescription(s, &nodepb.DescribeSegments{DiskId: survey.diskID, RequestId: requestID, CheckedSegmentMask: survey.checkedSegmentMask})
		}
	})
	m.finishSurveyIfAnswered(requestID)
	m.scheduleAfter(surveyTimeout, func() { m.finishSurvey(requestID) })
	return requestID
}

func (m *Manager) requestDescription(s *Store, request *nodepb.DescribeSegments) {
	m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: request}})
}

// hasQuorum reports whether isCounted holds for a quorum of some segment.
func (d *Disk) hasQuorum(isCounted func(segmentIndex uint32, r *replica) bool) bool {
	for index, g := range d.groups {
		if g.countVoters(func(r *replica) bool { return isCounted(uint32(index), r) }) >= vdisk.Quorum && !g.isRecordStale() {
			return true
		}
	}
	return false
}

// HasSurveyQuorum returns the HasQuorum that a survey would have now. A voter that has accepted
// a successor does not count, since other nodes may have grants under that configuration.
func (d *Disk) HasSurveyQuorum() bool {
	return d.hasQuorum(func(_ uint32, r *replica) bool { return r.isVoting() && !r.hasAcceptance })
}

// IsChangingConfiguration reports whether a segment is about to get a quorum without any further store node.
func (d *Disk) IsChangingConfiguration() bool {
	return slices.ContainsFunc(d.groups, func(g *group) bool {
		isUninstalled := func(r replica) bool { return r.isCurrent() && r.reportedVersion < g.Version && r.canWrite() }
		// Voters that have restarted together verify each other as soon as they have connected.
		isVerifying := g.countVoters((*replica).isCurrent) == vdisk.ReplicaCount && g.countVoters(func(r *replica) bool { return r.isUnverified }) > 0
		return g.isRecordStale() || isVerifying || !g.isWaiting && (g.election != nil || slices.ContainsFunc(g.getVoters(), isUninstalled))
	})
}

// isUnconfirmedAbsence reports whether s is disconnected, and no operator has given it up.
func (s *Store) isUnconfirmedAbsence() bool {
	return !s.IsConnected() && !s.IsRemoved && !s.IsConfirmedDown
}

// mayReturn reports whether s is disconnected, and nobody has given it up.
func (s *Store) mayReturn() bool { return s.isUnconfirmedAbsence() && !s.isDead }

// FindAbsentVoter returns the name of a store node of d that is disconnected and may return, or "".
func (d *Disk) FindAbsentVoter() string { return d.findVoter((*Store).mayReturn) }

// FindUnconfirmedVoter is FindAbsentVoter that includes a node which is only dead by Config.DeadAfter.
func (d *Disk) FindUnconfirmedVoter() string { return d.findVoter((*Store).isUnconfirmedAbsence) }

func (d *Disk) findVoter(isMatch func(*Store) bool) string {
	for _, g := range d.groups {
		for _, r := range g.getVoters() {
			if isMatch(r.store) {
				return r.store.Name
			}
		}
	}
	return ""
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
	for index, g := range d.groups {
		for _, r := range g.getMembers() {
			if r.reportedVersion != 0 {
				visit(r.store, uint32(index), true)
			}
		}
		for _, former := range g.formerReplicas {
			if former.reportedVersion != 0 && former.store.IsConnected() && former.session == former.store.session {
				visit(former.store, uint32(index), false)
			}
		}
	}
}

func (m *Manager) applyDescription(s *Store, report *nodepb.SegmentReport) {
	description, key := report.Description, replicaKey{s.Name, report.Index}
	if d := m.disks[report.DiskId]; d != nil {
		d.finalPositions.addAnswer(s, report)
	}
	survey := m.surveys[description.RequestId]
	if survey == nil {
		return
	}
	if _, isPending := survey.pending[key]; !isPending {
		return
	}
	delete(survey.pending, key)
	if config, err := m.verifySurveyedToken(survey, report); err == nil && !m.disks[report.DiskId].hasAbandoned(config) {
		survey.replicas[report.Index] = append(survey.replicas[report.Index], surveyedReplica{
			SegmentDescription: description, store: s, config: config, token: string(report.Configuration), isEmpty: description.JoinedVersion == 0 && report.LiveBytes == 0,
			isSettledVoter:      report.IsVoting && report.AcceptedBallot == 0 && report.ConfigurationVersion == config.Version,
			hasUnreadableChunks: report.HasUnreadableChunks,
		})
		survey.addGrants(description)
	}
	m.finishSurveyIfAnswered(description.RequestId)
	m.config.EndWrite()
}

// verifySurveyedToken reuses the result for another replica of the segment.
func (m *Manager) verifySurveyedToken(survey *Survey, report *nodepb.SegmentReport) (*vdisk.SegmentConfig, error) {
	for _, found := range survey.replicas[report.Index] {
		if found.token == string(report.Configuration) {
			return new(*found.config), nil
		}
	}
	return m.verifyUnrecordedToken(report.Configuration, survey.diskID, report.Index)
}

func (survey *Survey) addGrants(description *nodepb.SegmentDescription) {
	fence := vdisk.Epoch(description.Fence)
	survey.HighestGrantNumber = max(survey.HighestGrantNumber, description.HighestGrantNumber, fence.GrantNumber())
	if fence > survey.Fence {
		survey.Fence, survey.HasHostGrant = fence, false
	}
	for _, grant := range listGrants(description) {
		survey.HasHostGrant = survey.HasHostGrant || fence == survey.Fence && !grant.IsForOperator()
		if !slices.Contains(survey.Grants, grant) {
			survey.Grants = append(survey.Grants, grant)
		}
	}
}

// listGrants gives the grants of a node that reports only their holders the numbers that are safe to assume.
func listGrants(description *nodepb.SegmentDescription) (grants []vdisk.Grant) {
	for _, known := range description.Grants {
		grants = append(grants, vdisk.Grant{Number: known.Number, Host: known.Holder, BootID: known.BootId})
	}
	if len(grants) > 0 {
		return grants
	}
	for _, holder := range description.GrantHolders {
		grant := vdisk.Grant{Number: description.HighestGrantNumber, Host: holder}
		if grant.IsForOperator() {
			grant.Number = vdisk.Epoch(description.Fence).GrantNumber()
		}
		grants = append(grants, grant)
	}
	return grants
}

// IsIncomplete reports whether the highest fence marks an import that has not completed.
func (survey *Survey) IsIncomplete() bool {
	return !survey.HasHostGrant && survey.Fence.StartCount() == vdisk.IncompleteStartCount
}

// GetSupersedingGrantNumber returns a number below which no host may use the disk again: that of the fence.
// A stop mark or an operator's grant without a fence proves no such order. It may have been on a minority
// when a boot began under a lower number, and have spread to a quorum since, as in a rebuild.
func (survey *Survey) GetSupersedingGrantNumber() uint32 { return survey.Fence.GrantNumber() }

func (survey *Survey) hasVoter(segmentIndex uint32, r *replica) bool {
	return slices.ContainsFunc(survey.replicas[segmentIndex], func(found surveyedReplica) bool {
		return found.store == r.store && found.isSettledVoter && found.config.Version == r.group.Version
	})
}

func (m *Manager) finishSurveyIfAnswered(requestID uint64) {
	survey := m.surveys[requestID]
	d := m.disks[survey.diskID]
	for key, isRequired := range survey.pending {
		hasAnswered := func(r *replica) bool { return survey.hasVoter(key.index, r) }
		if !survey.endsAtQuorum || d == nil || int(key.index) >= len(d.groups) || d.groups[key.index].countVoters(hasAnswered) < vdisk.Quorum {
			return
		}
		if !isRequired && d.groups[key.index].RecoveryUnixMs != 0 {
			return // It may have a later recovery under a lower version.
		}
	}
	m.finishSurvey(requestID)
}

// removeFromSurveys follows the end of the session of s, whose answers can no longer arrive.
func (m *Manager) removeFromSurveys(s *Store) {
	for _, requestID := range slices.Sorted(maps.Keys(m.surveys)) {
		if survey := m.surveys[requestID]; survey != nil && survey.endsAtQuorum {
			maps.DeleteFunc(survey.pending, func(key replicaKey, _ bool) bool { return key.store == s.Name })
			m.finishSurveyIfAnswered(requestID)
			m.config.EndWrite()
		}
	}
}

func (m *Manager) finishSurvey(requestID uint64) {
	survey := m.surveys[requestID]
	if survey == nil {
		return
	}
	delete(m.surveys, requestID)
	slices.SortStableFunc(survey.Grants, func(a, b vdisk.Grant) int { return cmp.Compare(b.Number, a.Number) })
	if d := m.disks[survey.diskID]; d != nil {
		for index, found := range survey.replicas {
			// A later answer may have changed the record.
			if survey.replicas[index] = slices.DeleteFunc(found, func(r surveyedReplica) bool { return d.hasAbandoned(r.config) }); len(survey.replicas[index]) == 0 {
				delete(survey.replicas, index)
			}
		}
		survey.HasQuorum = d.hasQuorum(survey.hasVoter)
	}
	var err error
	maps.DeleteFunc(survey.pending, func(_ replicaKey, isRequired bool) bool { return !isRequired })
	if len(survey.pending) > 0 && (!survey.endsAtQuorum || !survey.HasQuorum) {
		silent := slices.MinFunc(slices.Collect(maps.Keys(survey.pending)), func(a, b replicaKey) int { return cmp.Compare(a.store, b.store) })
		err = fmt.Errorf("store node %s has not described its replicas of disk %s within %s; repeat the command, or stop that node", silent.store, vdisk.ID(survey.diskID), surveyTimeout)
	}
	survey.onDone(survey, err)
}
