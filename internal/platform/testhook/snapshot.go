package testhook

// The mutations that each remove one rule of snapshots.
const (
	CutBeforeReplay        Mutation = "cut-before-replay"
	CutDisksSeparately     Mutation = "cut-disks-separately"
	CutBeforeSeal          Mutation = "cut-before-seal"
	ConfirmCutOnOneReply   Mutation = "confirm-cut-on-one-reply"
	ConfirmCutOnOneSegment Mutation = "confirm-cut-on-one-segment"
	SkipCutLearning        Mutation = "skip-cut-learning"
	SettleSealWatermark    Mutation = "settle-seal-watermark"
	DropPeerCuts           Mutation = "drop-peer-cuts"
	DropRetainedVersions   Mutation = "drop-retained-versions"
	DropRetainedCopy       Mutation = "drop-retained-copy"
	KeepCutWithoutSource   Mutation = "keep-cut-without-source"
	DiscardDeletedLayer    Mutation = "discard-deleted-layer"
	ReadUnlistedSnapshot   Mutation = "read-unlisted-snapshot"
	ListChangesFromOne     Mutation = "list-changes-from-one"
	KeepLearnerWithoutCut  Mutation = "keep-learner-without-cut"
	ReadUnverifiedSnapshot Mutation = "read-unverified-snapshot"
)
