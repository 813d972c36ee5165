package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// Only releases up to 0.3.0 have written a stop mark, and their logs still open.
func TestStoredStopMarkIsKeptAndRefusesEarlierGrants(t *testing.T) {
	const markNumber = 5
	system := engine.NewMemoryFileSystem()
	startNode := func() *Node {
		opened, err := engine.Open(system, engine.Options{FileBytes: engine.MinFileBytes, Random: func() uint64 { return 7 }})
		require.NoError(t, err)
		n, err := New(newTestConfig(opened))
		require.NoError(t, err)
		return n
	}
	n := startNode()
	require.NoError(t, n.InstallSegment(testContext.Config))
	status, err := n.findSegment(engine.SegmentKey{Disk: 1}).registerGrant(&vdisk.Grant{Disk: 1, Number: markNumber, Host: vdisk.GetOperatorHolder("")})
	require.NoError(t, err)
	require.Equal(t, wire.StatusOK, status)
	n.commitSegments()
	commitNode(t, n)
	system.Crash(nil)

	n = startNode()
	session, _ := n.OpenSession()
	commitNode(t, n)
	require.NoError(t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{}}}))
	require.NoError(t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: &nodepb.DescribeSegments{DiskId: 1, RequestId: 1}}}))
	heartbeat, err := session.CreateHeartbeat()
	require.NoError(t, err)
	require.NotEmpty(t, heartbeat.Segments)
	description := heartbeat.Segments[len(heartbeat.Segments)-1].Description
	require.EqualValues(t, markNumber, description.GetHighestGrantNumber())
	require.Len(t, description.Grants, 1)
	require.Empty(t, description.GrantHolders)

	n.config.Now = func() time.Duration { return confirmationGrace }
	connection := n.Accept(RoleHost, "host", func() {})
	registerGrant := func(number uint32) wire.Message {
		request := newTestRequest(wire.KindRegister)
		request.Context = &wire.Context{Grant: vdisk.SignToken(signToken, vdisk.Grant{Disk: 1, Number: number, Host: "host"}), Config: testContext.Config}
		return exchangeRequest(t, connection, request)
	}
	reply := registerGrant(markNumber - 1)
	require.Equal(t, wire.StatusGrantTooLow, reply.Status)
	require.EqualValues(t, markNumber, reply.Body.State.GetHighestGrant())
	require.NotEqual(t, wire.StatusGrantTooLow, registerGrant(markNumber+1).Status)
}
