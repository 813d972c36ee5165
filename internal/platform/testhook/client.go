package testhook

// The mutations of the store client's rules for the members of a segment.
const (
	MixConfigurations  Mutation = "mix-configurations"
	DropOwnerPositions Mutation = "drop-owner-positions"
)
