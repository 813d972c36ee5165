package handoff

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func TestColdStartWaitsForEveryHostThatTheReplicasName(t *testing.T) {
	n, _, b := newNetwork(t)
	n.bootHost("a")
	n.knownHosts = []string{"a", "c", "a", "b"}
	require.Equal(t, []string{"a", "c"}, b.startCopy(5).UnclearedHosts)
	require.Equal(t, []string{"c"}, b.startCopy(5, "a").UnclearedHosts)
	n.requireRunningOn()
	require.Empty(t, b.startCopy(5, "a", "c").Error)
	require.Empty(t, b.startCopy(5, "a", "c").Error)
	n.requireRunningOn("b")
}

// Host a becomes cleared by handing the VM to b under a later grant.
func TestColdStartDoesNotBootFromAnOldRegistration(t *testing.T) {
	n, a, b := newNetwork(t)
	c := n.bootHost("c")
	n.knownHosts = []string{"a"}
	require.Equal(t, []string{"a"}, c.startCopy(2).UnclearedHosts)
	n.loadAttempt(a, b, 3)
	n.deliverAll()
	require.NoError(t, a.revokeGrants(2, false))
	require.Error(t, b.revokeGrants(2, false))

	c.registerErr = &StaleGrantError{HighestGrantNumber: 3}
	require.EqualValues(t, 3, c.startCopy(2, "a").HighestGrantNumber)
	n.requireRunningOn("b")
}

func TestGrantOfAnEarlierBootIsRefused(t *testing.T) {
	n, _, b := newNetwork(t)
	command := &nodepb.StartCopy{Assignment: b.newAssignment(2)}
	var reply *nodepb.CommandReply
	n.bootHost("b").machine.StartCopy(command, func(r *nodepb.CommandReply) { reply = r })
	require.Contains(t, reply.Error, "boot")
}

func TestRunningCopyGivesNoBindingAnswer(t *testing.T) {
	n, a, _ := newNetwork(t)
	require.ErrorContains(t, a.revokeGrants(5, true), "running")
	require.Contains(t, a.startCopy(5).Error, "running")
	n.requireRunningOn("a")
}

func TestBindingAnswerRefusesLowerGrantsAcrossRestarts(t *testing.T) {
	n, a, b := newNetwork(t)
	n.releaseAttempt(a, b, 2)
	require.NoError(t, b.revokeGrants(5, false))
	b.restartAgent()
	n.deliverAll()
	n.requireRunningOn("a")

	a.startAttempt(b, 4, nil)
	n.deliverAll()
	require.EqualValues(t, 4, a.requireOutcome(refused).HighestGrantNumber)
	require.EqualValues(t, 4, b.startCopy(4).HighestGrantNumber)
}

func TestReleasedCopyIsDiscardedOnlyOnRequest(t *testing.T) {
	n, a, b := newNetwork(t)
	n.releaseAttempt(a, b, 2)
	require.ErrorContains(t, a.revokeGrants(5, false), "in doubt")
	require.NoError(t, a.revokeGrants(5, true))
	a.requireOutcome(abandoned)
	require.True(t, a.getLastCopy().isDestroyed)
}

func TestDeposedCopyStopsBeforeItsHostIsBound(t *testing.T) {
	n, a, b := newNetwork(t)
	n.prepareAttempt(a, b, 2)
	a.machine.HandleDeposed(a.getLastCopy(), 5)
	require.Error(t, a.machine.RevokeGrants(&nodepb.RevokeGrants{GrantNumber: 5}), "the guest still executes")
	a.restartAgent()
	n.deliverAll()
	n.requireRunningOn()
	a.requireOutcome(abandoned)
	require.True(t, a.machine.GetReport().HasEndedHere)
	require.True(t, b.getLastCopy().isDestroyed)
	require.NoError(t, a.revokeGrants(5, false))
}

func TestStopCopyLeavesANewerCopy(t *testing.T) {
	n, a, b := newNetwork(t)
	n.loadAttempt(a, b, 2)
	n.deliverAll()
	stopCopy := func(grantNumber uint32) (reply *nodepb.CommandReply) {
		b.machine.StopCopy(&nodepb.StopCopy{GrantNumber: grantNumber}, func(r *nodepb.CommandReply) { reply = r })
		b.runPending()
		return reply
	}
	require.NotEmpty(t, stopCopy(1).Error)
	n.requireRunningOn("b")
	require.Empty(t, stopCopy(2).Error)
	n.requireRunningOn()
}

func TestRecordOfAnotherFormatVersionIsRefused(t *testing.T) {
	data, err := proto.Marshal(&Record{FormatVersion: RecordFormatVersion + 1})
	require.NoError(t, err)
	_, err = DecodeRecord(data)
	require.ErrorContains(t, err, "format version 2")
}

// FuzzDecode checks that the Machine accepts whatever the decoders accept.
func FuzzDecode(f *testing.F) {
	peer := &Peer{Name: "b"}
	for _, record := range []*Record{
		{FormatVersion: RecordFormatVersion, State: stateLoaded, Source: peer, AttemptId: 2},
		{FormatVersion: RecordFormatVersion, State: stateReleased, Outgoing: &OutgoingAttempt{AttemptId: 2, Destination: peer}},
	} {
		for kind := range Kind_name {
			recordBytes, _ := proto.Marshal(record)
			messageBytes, _ := proto.Marshal(&Message{Kind: Kind(kind), VmId: testVMID, AttemptId: 2})
			f.Add(recordBytes, messageBytes)
		}
	}
	f.Fuzz(func(t *testing.T, recordBytes, messageBytes []byte) {
		n, a, _ := newNetwork(t)
		if _, err := DecodeRecord(recordBytes); err == nil {
			a.saved = recordBytes
			a.restartAgent()
		}
		if message, err := DecodeMessage(messageBytes); err == nil {
			n.deliverEnvelope(envelope{from: "b", to: "a", message: message})
		}
		require.NotNil(t, a.machine.GetReport())
		require.True(t, a.loadRecord().isConsistent())
	})
}

func TestEndedGrantsCoverOnlyTheirHostBootAndNumbers(t *testing.T) {
	disk := &nodepb.DiskAssignment{EndedGrants: []*nodepb.EndedGrants{{Host: "a", BootId: 7, LastNumber: 3}}}
	require.Empty(t, ListPossibleHolders(disk, []vdisk.Grant{{Host: "a", BootID: 7, Number: 2}, {Host: "a", BootID: 7, Number: 3}}))
	for _, grant := range []vdisk.Grant{{Host: "a", BootID: 7, Number: 4}, {Host: "a", BootID: 8, Number: 3}, {Host: "b", BootID: 7, Number: 3}} {
		require.Equal(t, []string{grant.Host}, ListPossibleHolders(disk, []vdisk.Grant{grant}))
	}
}

func TestDestinationRefusesAnAttemptWhoseRegistrationStaysStalled(t *testing.T) {
	for _, hasStallEnded := range []bool{false, true} {
		n, a, b := newNetwork(t)
		a.startAttempt(b, 2, nil)
		b.machine.HandleMessage("a", n.takeMessage(Kind_KIND_PREPARE).message)
		b.pending = nil // The copy never becomes ready.
		if b.machine.HandleDiskStall(b.getLastCopy(), "no quorum"); hasStallEnded {
			b.machine.HandleDiskStall(b.getLastCopy(), "")
		}
		if n.advanceTime(registrationStallTimeout); hasStallEnded {
			require.Equal(t, stateIncoming, b.machine.record.State)
			continue
		}
		n.deliverAll()
		require.Contains(t, a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED).Reason, "no quorum")
		n.requireRunningOn("a")
	}
}
