package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// The cluster of these tests fails on each write that does not fit one request to etcd.

func listLongHostNames(firstIndex, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s%08d", strings.Repeat("h", 55), firstIndex+index))
	}
	return names
}

func sendHostMessage(c *coretest.Cluster, name string, message *nodepb.HostMessage) {
	c.Term.Apply(func(leader *core.Core) { leader.HandleHostMessage(name, message) })
}

func TestUnknownFieldsOfAResultAreNotStored(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.StartMigration("vm", "host-1")
	expected := &apiv1.AttemptResult{
		VmId: created.Spec.Id, AttemptId: c.WaitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS).Id,
		Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED, Metrics: &apiv1.AttemptMetrics{SentBytes: 1},
	}
	result := proto.CloneOf(expected)
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2<<20))
	result.ProtoReflect().SetUnknown(unknownField)
	result.Metrics.ProtoReflect().SetUnknown(unknownField)
	c.Hosts[0].Kill()
	sendHostMessage(c, "host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	c.Sleep(time.Second)
	require.True(t, proto.Equal(expected, c.GetLastMigration().Result))
}

func TestStartFailsIfItsHostNamesTooManyUnclearedHosts(t *testing.T) {
	for name, test := range map[string]struct{ earlierCount, lastCount int }{"in one reply": {0, 20_000}, "in two replies": {100, 2000}} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVM("vm", "host-0")
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
			var unansweredID uint64
			session := c.Term.Sessions["host-0"]
			receive := c.Term.Receivers[session]
			c.Term.Receivers[session] = func(message proto.Message) {
				if command := message.(*nodepb.HostCommand); command.GetStart() != nil {
					unansweredID = command.CommandId
				} else {
					receive(message)
				}
			}
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
			replyWithNames := func(names []string) {
				c.WaitUntil("host-0 has a start", func() bool { return unansweredID != 0 })
				reply := &nodepb.CommandReply{CommandId: unansweredID, Error: "uncleared", UnclearedHosts: names}
				unansweredID = 0
				sendHostMessage(c, "host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: reply}})
				c.Sleep(coretest.TickInterval)
			}
			if names := listLongHostNames(0, test.earlierCount); len(names) > 0 {
				replyWithNames(names)
				for _, name := range names {
					coretest.MustCall(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: name})
				}
			}
			replyWithNames(listLongHostNames(test.earlierCount, test.lastCount))
			require.Contains(t, c.GetVM("vm").Reason, "expected at most 2048")
			c.Term.Receivers[session] = receive
			c.WaitForVMState("vm", coretest.StateRunning)
		})
	}
}

func TestWaveRecordsABoundedNumberOfOutsideHosts(t *testing.T) {
	const limit = 4096
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	getStoredWave := func() (stored *record.Wave) {
		for _, value := range c.DecodeRecords() {
			if w, isWave := value.(*record.Wave); isWave {
				stored = w
			}
		}
		return stored
	}
	stored := getStoredWave()
	stored.OutsideLossHosts = listLongHostNames(0, limit)
	c.Etcd[stored.GetKey()] = record.Encode(stored).Value
	c.RestartController(0)
	c.Sleep(time.Second)
	c.Hosts[1].Reboot(0)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	c.Sleep(time.Second)

	require.EqualValues(t, 1, c.GetWave().LostVmCount)
	require.Equal(t, limit, len(getStoredWave().OutsideLossHosts)) //nolint:testifylint // Len would print every name.
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).ListVMs), &apiv1.ListVmsRequest{LostInWaveId: c.GetWave().Id}, codes.FailedPrecondition, "--all")
}

func TestPageOfLargeVMsFitsOneMessage(t *testing.T) {
	const vmCount = 3000
	var records []record.Record
	for index := range uint64(vmCount) {
		spec := &apiv1.VmSpec{Id: index + 1, Name: fmt.Sprintf("vm-%04d", index), Pool: strings.Repeat("p", 15<<10)}
		records = append(records, &record.Vm{Spec: spec})
	}
	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, records)
	listedCount := 0
	for page := (&apiv1.Page{Size: vmCount}); listedCount == 0 || page.Token != ""; {
		response, err := leader.ListVMs(&apiv1.ListVmsRequest{Page: page})
		require.NoError(t, err)
		require.NotEmpty(t, response.Vms)
		require.Less(t, proto.Size(response), 17*coretest.Mebibyte)
		listedCount, page.Token = listedCount+len(response.Vms), response.NextPageToken
	}
	require.Equal(t, vmCount, listedCount)
}
