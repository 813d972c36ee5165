package grants

// Purpose is the action for which a Permit is requested.
type Purpose uint8

const (
	// ForStop records a VM as stopped, and leaves the disk's data and grants unchanged.
	ForStop Purpose = iota + 1
	// ForDeletion deletes the disk.
	ForDeletion
	// ForGrant issues or signs a grant.
	ForGrant
	// forReconciliation only compares the record with the replicas.
	forReconciliation
	// forRecovery reserves the grant of a `disk recover`, which has its own survey and no quorum.
	forRecovery
)

// Scope selects whose use of a disk is excluded. Each value includes the lower ones.
type Scope uint8

const (
	// NoVM excludes no user.
	NoVM Scope = iota
	// RecordedVM excludes unknown copies of the VM to which the record attaches the disk.
	RecordedVM
	// AnyVM also excludes the VMs that have no record.
	AnyVM
)

// Quorum is whether a quorum of some segment can answer a survey.
type Quorum uint8

const (
	// QuorumAvailable can answer now.
	QuorumAvailable Quorum = iota
	// QuorumExpected is connected, and is agreeing on a configuration.
	QuorumExpected
	// QuorumMissing needs another store node.
	QuorumMissing
)

// SurveyResult classifies the last survey of a disk.
type SurveyResult uint8

const (
	// NoSurvey means that none has ended.
	NoSurvey SurveyResult = iota
	// SurveyTimedOut lacks the answer of a connected store node.
	SurveyTimedOut
	// SurveyWithoutQuorum may lack any grant.
	SurveyWithoutQuorum
	// SurveyWithQuorum has every grant that was used, since that is on a quorum of each segment.
	SurveyWithQuorum
)

// Facts is everything on which the Decision about one disk depends.
type Facts struct {
	// IsDeleted is set if a quorum has deleted the disk under records that are lost.
	IsDeleted bool
	// IsReconciled is set if the record has every grant that is in use.
	IsReconciled bool
	// HasSynced is set once the nodes have had the time to report to this leader.
	HasSynced bool
	// MayLackRecovery is set while absent store nodes may have a `disk recover` that restored records lack.
	MayLackRecovery bool
	// AwaitsVoter is set if the record is restored, and a disconnected voter may return.
	AwaitsVoter bool
	Quorum      Quorum

	Survey          SurveyResult
	IsSurveyExpired bool
	// ExcludedScope follows from the current answers of the holders of the survey's grants. ExcludedScopeAtSurvey follows
	// from those before it began: a holder that answers later may have migrated its VM under a grant that the survey lacks.
	ExcludedScope, ExcludedScopeAtSurvey Scope
}

// Blocker is why a Decision gives no Permit.
type Blocker uint8

const (
	// NoBlocker permits the action.
	NoBlocker Blocker = iota
	// AnswersPending ends by itself, so clients repeat their call.
	AnswersPending
	// DiskDeleted follows from Facts.IsDeleted.
	DiskDeleted
	// RecoveryUnknown follows from Facts.MayLackRecovery.
	RecoveryUnknown
	// VoterAbsent follows from Facts.AwaitsVoter.
	VoterAbsent
	// NoQuorum follows from QuorumMissing.
	NoQuorum
	// StoreUnresponsive follows from SurveyTimedOut.
	StoreUnresponsive
	// HolderUnresolved means that the holder of a grant may use the disk.
	HolderUnresolved
)

// Decision is the result of Decide.
type Decision struct {
	Blocker Blocker
	// NeedsSurvey is set if a new survey may remove Blocker.
	NeedsSurvey bool
	// CanReconcile is set if the last survey makes all later ones of this generation unnecessary.
	CanReconcile bool
}

// Decide returns whether purpose is safe although the records may lack grants. It has no effects.
func (f Facts) Decide(purpose Purpose) Decision {
	needsQuorum := purpose == ForGrant || purpose == forReconciliation
	usesData := purpose == ForGrant || purpose == forRecovery
	switch {
	case f.IsDeleted && usesData:
		return Decision{Blocker: DiskDeleted}
	case f.MayLackRecovery && usesData:
		return Decision{Blocker: f.deferUntilSynced(RecoveryUnknown)}
	case purpose == forRecovery && f.ExcludedScope < AnyVM:
		return Decision{Blocker: HolderUnresolved}
	case purpose == forRecovery || f.IsDeleted || f.IsReconciled:
		return Decision{}
	case f.Quorum == QuorumAvailable:
	case f.Quorum == QuorumExpected || !f.HasSynced:
		return Decision{Blocker: AnswersPending}
	case needsQuorum:
		return Decision{Blocker: NoQuorum}
	case f.AwaitsVoter:
		return Decision{Blocker: VoterAbsent}
	}
	if purpose == ForStop {
		return f.evaluateSurvey(RecordedVM)
	}
	return f.evaluateSurvey(AnyVM)
}

func (f Facts) evaluateSurvey(requiredScope Scope) Decision {
	isObsolete := f.IsSurveyExpired || f.Survey == SurveyWithoutQuorum && f.Quorum == QuorumAvailable
	switch {
	case f.Survey == NoSurvey || f.Survey == SurveyTimedOut && isObsolete:
		return Decision{Blocker: AnswersPending, NeedsSurvey: true}
	case f.Survey == SurveyTimedOut:
		return Decision{Blocker: f.deferUntilSynced(StoreUnresponsive)}
	case f.ExcludedScope < requiredScope:
		return Decision{Blocker: f.deferUntilSynced(HolderUnresolved), NeedsSurvey: isObsolete}
	case isObsolete || f.ExcludedScopeAtSurvey < requiredScope:
		return Decision{Blocker: AnswersPending, NeedsSurvey: true}
	}
	// The quorum may be of a generation that a recovery has discarded.
	return Decision{CanReconcile: min(f.ExcludedScope, f.ExcludedScopeAtSurvey) == AnyVM && f.Survey == SurveyWithQuorum && !f.MayLackRecovery}
}

// deferUntilSynced keeps a new leader from reporting a node as absent that is about to connect.
func (f Facts) deferUntilSynced(blocker Blocker) Blocker {
	if !f.HasSynced {
		return AnswersPending
	}
	return blocker
}
