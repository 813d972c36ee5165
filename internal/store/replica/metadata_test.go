package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// newVersion2Node loads a replica whose block 0 is lost from metadata of version 2.
func newVersion2Node(t *testing.T, storedPhase phase, lostVersion vdisk.Version) *Node {
	opened := newTestEngine(t)
	formatVersion, lostCount, joinedVersion, incarnation := uint32(2), uint32(1), uint32(1), uint64(7)
	_, err := opened.SetNodeMetadata(wire.Marshal(func(c *wire.Coder) {
		key := tagKey{1, 2}
		wire.CodeUint32(c, &formatVersion)
		wire.CodeUint64(c, new(uint64)) // Two empty lists.
		wire.CodeUint64(c, &key[0])
		wire.CodeUint64(c, &key[1])
		wire.CodeBool(c, new(bool))
	}))
	require.NoError(t, err)
	_, err = opened.SetMetadata(getConfigKey(&testConfig), wire.Marshal(func(c *wire.Coder) {
		wire.CodeUint32(c, &formatVersion)
		wire.CodeBytes(c, &testContext.Config, vdisk.MaxTokenBytes)
		wire.CodeEnum(c, &storedPhase, phaseEnd)
		wire.CodeUint64(c, &incarnation)
		wire.CodeUint32(c, &joinedVersion)
		new(wire.SegmentState).SerializeFields(c)
		wire.CodeUint32(c, &lostCount)
		wire.CodeUint64(c, new(uint64))
		wire.CodeVersion(c, &lostVersion)
	}))
	require.NoError(t, err)
	n, err := New(newTestConfig(opened))
	require.NoError(t, err)
	require.Equal(t, tagKey{1, 2}, n.witness.tagKey)
	return n
}

func TestMetadataVersion2KeepsItsPhaseAndLostBlocks(t *testing.T) {
	const storedVoting, storedRebuilding = 1, 2
	lostVersion := vdisk.Version{Epoch: vdisk.NewEpoch(1, 1), Sequence: 5}
	n := newVersion2Node(t, storedVoting, lostVersion)
	for range 2 {
		reply := exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindRead))
		block := reply.Blocks.Get(0)
		require.Equal(t, []any{wire.StatusOK, lostVersion, wire.BlockCorrupt}, []any{reply.Status, block.Version, block.State})
		var err error
		n, err = New(newTestConfig(n.engine))
		require.NoError(t, err)
	}

	n = newVersion2Node(t, storedRebuilding, lostVersion)
	reply := exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindRead))
	require.Equal(t, []any{wire.StatusUnavailable, "the replica is rebuilding"}, []any{reply.Status, reply.Body.Reason})
}
