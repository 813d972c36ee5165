package testhook

// The mutations that each remove one rule of segment membership.
const (
	DropOldMajority     Mutation = "drop-old-majority"
	DropNewMajority     Mutation = "drop-new-majority"
	CopyFromOneSource   Mutation = "copy-from-one-source"
	DropUnsettledCopy   Mutation = "drop-unsettled-copy"
	CopySettledFirst    Mutation = "copy-settled-first"
	DropFenceCopy       Mutation = "drop-fence-copy"
	DropCopyFilter      Mutation = "drop-copy-filter"
	KeepEarlierCopy     Mutation = "keep-earlier-copy"
	IgnoreSealGap       Mutation = "ignore-seal-gap"
	AcceptStaleDrop     Mutation = "accept-stale-drop"
	IgnorePromise       Mutation = "ignore-promise"
	DropOwnerWitness    Mutation = "drop-owner-witness"
	DropLearnerWitness  Mutation = "drop-learner-witness"
	DropVerification    Mutation = "drop-verification"
	KeepStopRecord      Mutation = "keep-stop-record"
	KeepOldGeneration   Mutation = "keep-old-generation"
	DropGenerationFence Mutation = "drop-generation-fence"
)
