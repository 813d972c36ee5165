package storehooks

import (
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/history"
)

// Recorder writes a store node's epoch checks to a history. The history has its
// own types, because the checker imports nothing that it checks.
type Recorder struct{ Writer *history.ReplicaWriter }

// RecordWrite implements replica.Recorder.
func (r Recorder) RecordWrite(replica vdisk.RecordedReplica, write vdisk.RecordedWrite) {
	r.Writer.RecordWrite(history.Replica(replica), history.Write(write))
}

// RecordFence implements replica.Recorder.
func (r Recorder) RecordFence(replica vdisk.RecordedReplica) {
	r.Writer.RecordFence(history.Replica(replica))
}
