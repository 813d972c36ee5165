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

func (c *cluster) sendHostMessage(name string, message *nodepb.HostMessage) {
	c.term.apply(func(leader *core.Core) { leader.HandleHostMessage(name, message) })
}

func TestUnknownFieldsOfAResultAreNotStored(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "host-0")
	c.startMigration("vm", "host-1")
	expected := &apiv1.AttemptResult{
		VmId: created.Spec.Id, AttemptId: c.waitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS).Id,
		Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED, Metrics: &apiv1.AttemptMetrics{SentBytes: 1},
	}
	result := proto.CloneOf(expected)
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2<<20))
	result.ProtoReflect().SetUnknown(unknownField)
	result.Metrics.ProtoReflect().SetUnknown(unknownField)
	c.hosts[0].Kill()
	c.sendHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	c.sleep(time.Second)
	require.True(t, proto.Equal(expected, c.getLastMigration().Result))
}

func TestStartFailsIfItsHostNamesTooManyUnclearedHosts(t *testing.T) {
	for name, test := range map[string]struct{ earlierCount, lastCount int }{"in one reply": {0, 20_000}, "in two replies": {100, 2000}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
			var unansweredID uint64
			session := c.term.sessions["host-0"]
			receive := c.term.receivers[session]
			c.term.receivers[session] = func(message proto.Message) {
				if command := message.(*nodepb.HostCommand); command.GetStart() != nil {
					unansweredID = command.CommandId
				} else {
					receive(message)
				}
			}
			mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
			replyWithNames := func(names []string) {
				c.waitUntil("host-0 has a start", func() bool { return unansweredID != 0 })
				reply := &nodepb.CommandReply{CommandId: unansweredID, Error: "uncleared", UnclearedHosts: names}
				unansweredID = 0
				c.sendHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: reply}})
				c.sleep(tickInterval)
			}
			if names := listLongHostNames(0, test.earlierCount); len(names) > 0 {
				replyWithNames(names)
				for _, name := range names {
					mustCall(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: name})
				}
			}
			replyWithNames(listLongHostNames(test.earlierCount, test.lastCount))
			require.Contains(t, c.getVM("vm").Reason, "expected at most 2048")
			c.term.receivers[session] = receive
			c.waitForVMState("vm", stateRunning)
		})
	}
}

func TestWaveRecordsABoundedNumberOfOutsideHosts(t *testing.T) {
	const limit = 4096
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	c.sleep(time.Second)
	getStoredWave := func() (stored *record.Wave) {
		for _, value := range c.decodeRecords() {
			if w, isWave := value.(*record.Wave); isWave {
				stored = w
			}
		}
		return stored
	}
	stored := getStoredWave()
	stored.OutsideLossHosts = listLongHostNames(0, limit)
	c.etcd[stored.GetKey()] = record.Encode(stored).Value
	c.restartController(0)
	c.sleep(time.Second)
	c.hosts[1].Reboot(0)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	c.sleep(time.Second)

	require.EqualValues(t, 1, c.getWave().LostVmCount)
	require.Equal(t, limit, len(getStoredWave().OutsideLossHosts)) //nolint:testifylint // Len would print every name.
	requireRefusal(c, asQuery((*core.Core).ListVMs), &apiv1.ListVmsRequest{LostInWaveId: c.getWave().Id}, codes.FailedPrecondition, "--all")
}

func TestPageOfLargeVMsFitsOneMessage(t *testing.T) {
	const vmCount = 3000
	var records []record.Record
	for index := range uint64(vmCount) {
		spec := &apiv1.VmSpec{Id: index + 1, Name: fmt.Sprintf("vm-%04d", index), Pool: strings.Repeat("p", 15<<10)}
		records = append(records, &record.Vm{Spec: spec})
	}
	leader := loadLeader(t, verifyInsecurely, records)
	listedCount := 0
	for page := (&apiv1.Page{Size: vmCount}); listedCount == 0 || page.Token != ""; {
		response, err := leader.ListVMs(&apiv1.ListVmsRequest{Page: page})
		require.NoError(t, err)
		require.NotEmpty(t, response.Vms)
		require.Less(t, proto.Size(response), 17*mebibyte)
		listedCount, page.Token = listedCount+len(response.Vms), response.NextPageToken
	}
	require.Equal(t, vmCount, listedCount)
}
