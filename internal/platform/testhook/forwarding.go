package testhook

// The mutations that each remove one clause of completion forwarding.
const (
	ForwardWithoutQuorum    Mutation = "forward-without-quorum"
	ForwardOverlappingWrite Mutation = "forward-overlapping-write"
	ForwardAfterOverlapEnds Mutation = "forward-after-overlap-ends"
	ForwardChangedBytes     Mutation = "forward-changed-bytes"
	ForwardBeforeVersion    Mutation = "forward-before-version"
	ForwardAnyEpoch         Mutation = "forward-any-epoch"
	ForwardAnyCounter       Mutation = "forward-any-counter"
	ForwardAnyRange         Mutation = "forward-any-range"
	ForwardToLaterStart     Mutation = "forward-to-later-start"
	ForwardToNewRequest     Mutation = "forward-to-new-request"
	ForwardAnyBoot          Mutation = "forward-any-boot"
	ForwardWithoutPositions Mutation = "forward-without-positions"
	CopyLateOutcome         Mutation = "copy-late-outcome"
)
