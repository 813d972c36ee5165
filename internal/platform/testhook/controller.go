package testhook

// The mutations of the controller's rules for the members of a segment.
const (
	DropConsensus            Mutation = "drop-consensus"
	DropAcceptedSuccessor    Mutation = "drop-accepted-successor"
	PromoteWithoutReport     Mutation = "promote-without-report"
	DropAbandonment          Mutation = "drop-abandonment"
	BelieveLateHello         Mutation = "believe-late-hello"
	RetireFormerIncarnations Mutation = "retire-former-incarnations"
	IgnoreMissingMount       Mutation = "ignore-missing-mount"
)

// The mutations of the rules for the witnesses of the controllers' records.
const (
	ReleaseWithoutWitness Mutation = "release-without-witness"
	OpenOnOneWitness      Mutation = "open-on-one-witness"
)
