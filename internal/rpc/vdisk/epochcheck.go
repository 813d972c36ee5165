package vdisk

// RecordedReplica is the state of one replica of a segment at the time of a record.
// Epochs have the grant number in the high 32 bits and the start count in the
// low 32 bits.
type RecordedReplica struct {
	DiskID  uint64
	Segment uint32
	// ConfigVersion is the installed version of the segment's membership, and
	// JoinedVersion the version that added this member.
	ConfigVersion uint32
	JoinedVersion uint32
	// IsVoting is false while the replica's replies do not count for a quorum.
	IsVoting bool
	// Fence is the lowest epoch that the replica accepts.
	Fence uint64
}

// RecordedWrite is a host's write request and the result of its epoch check.
type RecordedWrite struct {
	Epoch      uint64
	Sequence   uint64
	FirstBlock uint64
	BlockCount uint32
	IsAccepted bool
}
