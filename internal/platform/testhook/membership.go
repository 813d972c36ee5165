package testhook

// The mutations that each remove one rule of segment membership.
const (
	DropOldMajority Mutation = "drop-old-majority"
	DropNewMajority Mutation = "drop-new-majority"
)
