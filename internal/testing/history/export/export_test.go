package export

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/historytest"
)

const expectedLines = `{"type":"export","version":1,"block_bytes":4096}
{"type":"incarnation","vm_id":"0000000000000007","vm":"a\"b\n","host":"host-a","grant":1,"clock_domain":"0000000000000001","wall_offset_ns":1700000000000000000,"disks":[{"id":"00000000000000d1","bytes":1073741824},{"id":"00000000000000d2","bytes":1073741824}]}
{"type":"resume","time_ns":5,"step":0,"previous_grant":0}
{"type":"submit","time_ns":5,"step":1,"id":"1:1","operation":"read","disk_index":0,"queue":0,"first_block":8,"block_count":4,"scheduled_ns":2}
{"type":"complete","time_ns":5,"step":1,"id":"1:1","disk_index":0,"queue":0,"head":3,"status":0,"stamps":["1:9","zero","misplaced 1:8 00000000000000d2 4096","corrupt"]}
{"type":"complete","time_ns":5,"step":1,"id":null,"disk_index":0,"queue":0,"head":0,"status":0,"stamps":[]}
{"type":"step","time_ns":1000000000,"step":2}
{"type":"memory_mismatch","time_ns":1000000000,"step":2,"address":4096}
{"type":"phase","time_ns":1000000000,"step":2,"phase":"finished"}
{"type":"pause","time_ns":1000000000,"step":2}
{"type":"suspend","time_ns":1000000000,"step":2,"carried":6}
{"type":"store_process","node":"store-0","clock_domain":"0000000000000000","wall_offset_ns":0}
{"type":"replica_fence","time_ns":9,"disk":"00000000000000d1","segment":1,"config_version":3,"joined_version":2,"voting":true,"fence":[2,1]}
{"type":"replica_write","accepted":false,"epoch":[1,4],"sequence":77,"first_block":8,"block_count":2,"time_ns":9,"disk":"00000000000000d1","segment":1,"config_version":3,"joined_version":2,"voting":true,"fence":[2,1]}
`

func TestWriteJSONLines(t *testing.T) {
	directory := t.TempDir()
	header := historytest.NewHeader(1)
	header.VMName = "a\"b\n"
	g := historytest.Boot(t, directory, header, 5)
	g.Writer.RecordCompletion(g.Now, history.Completion{ID: g.SubmitScheduled(history.OperationRead, 8, 4, 2), Head: 3, Stamps: []history.Stamp{
		{WriteID: history.NewRequestID(1, 9)}, {Kind: history.StampZero},
		{Kind: history.StampMisplaced, WriteID: history.NewRequestID(1, 8), DiskID: 0xd2, Offset: 4096}, {Kind: history.StampCorrupt}}})
	g.Complete(0)
	g.Now = time.Second
	g.TakeSteps(1)
	g.Writer.RecordMemoryMismatch(g.Now, 4096)
	g.Finish()
	g.Pause(6)
	writer, err := history.NewReplicaWriterWithClock(directory, history.ReplicaHeader{Node: "store-0"}, func() time.Duration { return 9 })
	require.NoError(t, err)
	replica := history.Replica{DiskID: 0xd1, Segment: 1, ConfigVersion: 3, JoinedVersion: 2, IsVoting: true, Fence: 2<<32 | 1}
	writer.RecordFence(replica)
	writer.RecordWrite(replica, history.Write{Epoch: 1<<32 | 4, Sequence: 77, FirstBlock: 8, BlockCount: 2})
	require.NoError(t, writer.Close())

	var output strings.Builder
	require.NoError(t, WriteJSONLines(&output, directory))
	require.Equal(t, expectedLines, output.String())

	require.NoError(t, os.WriteFile(filepath.Join(directory, "guest-0.history"), []byte("something else"), 0o600))
	output.Reset()
	require.ErrorContains(t, WriteJSONLines(&output, directory), "not a history file")
	require.Contains(t, output.String(), `{"type":"damage","error":"`)
	require.Contains(t, output.String(), "replica_write")
	for line := range strings.Lines(output.String()) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}
