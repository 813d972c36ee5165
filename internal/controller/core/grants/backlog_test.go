package grants_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// restoreAfterPowerCut returns a cluster with restored records, lost VMs, and store nodes that are still down.
func restoreAfterPowerCut(t *testing.T, vmCount, diskCount int) *coretest.Cluster {
	const vmsPerHost = 20
	c := coretest.NewCluster(t, 1, vmCount/vmsPerHost, 3)
	for index := range vmCount {
		spec := coretest.NewSpec(fmt.Sprint("vm-", index))
		spec.Disks = nil
		for range diskCount {
			spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 256 << 30})
		}
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: c.Hosts[index/vmsPerHost].Name, Wait: index == vmCount-1})
	}
	waitForAllVMs(c, coretest.StateRunning)
	c.SwitchStores(c.Stores, nil)
	for _, h := range c.Hosts {
		h.Reboot(time.Second)
	}
	c.RestoreEtcd(c.TakeSnapshot())
	c.Sleep(10 * time.Second)
	waitForAllVMs(c, apiv1.VmState_VM_STATE_UNKNOWN)
	return c
}

func waitForAllVMs(c *coretest.Cluster, state apiv1.VmState) {
	c.WaitUntil(fmt.Sprint("all VMs are ", state), func() bool {
		c.Sleep(time.Second)
		return !slices.ContainsFunc(c.ListVMs(), func(v *apiv1.Vm) bool { return v.State != state })
	})
}

func startAllVMs(c *coretest.Cluster) {
	for _, v := range c.ListVMs() {
		c.Term.Apply(func(leader *core.Core) {
			_, err := leader.StartVM(&apiv1.StartVmRequest{Name: v.Spec.Name})
			require.NoError(c.T, err)
		})
	}
}

func TestPollsOfLostVMsDoNotGrowWithTheirNumber(t *testing.T) {
	t.Parallel()
	c := restoreAfterPowerCut(t, 400, 1)
	startAllVMs(c)
	c.Sleep(time.Second)
	leader, now, notifiedCount, totalCount := c.Term.Core, c.World.Now(), 0, 0
	c.Term.OnNotify = func(topic core.Topic) {
		if topic.VMID != 0 {
			notifiedCount++
		}
	}
	leader.QueueAllObjects() // All polls are then due together after a stall.
	leader.Settle()
	for tick := range 50 {
		notifiedCount = 0
		leader.SetTime(now.Add(time.Second + time.Duration(tick)*timers.PollPeriod))
		leader.Settle()
		require.LessOrEqual(t, notifiedCount, 2*timers.MaxPollsPerPeriod, "the VMs and their disks have one queue each")
		totalCount += notifiedCount
	}
	require.Greater(t, totalCount, 400)
	c.RestartController(2 * time.Second)
	c.SwitchStores(nil, c.Stores)
	waitForAllVMs(c, coretest.StateRunning)
}

func TestSurveysVerifyNoSignatureOfARecordedConfiguration(t *testing.T) {
	c, verificationCount := restoreAfterPowerCut(t, 20, 2), 0
	c.Config.Verifier = func(_, _ []byte) bool {
		verificationCount++
		return true
	}
	c.RestartController(0)
	c.SwitchStores(nil, c.Stores)
	c.Sleep(time.Second)
	startAllVMs(c)
	waitForAllVMs(c, coretest.StateRunning)
	require.Zero(t, verificationCount)
}

func TestOpenSurveysDoNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	c := restoreAfterPowerCut(t, 1040, 1)
	segmentCount := len(coretest.ListRecords[*record.Disk](c)[0].Segments)
	c.SwitchStores(nil, c.Stores)
	c.WaitUntil("the store nodes have streams", func() bool { return c.Term.Sessions[c.Stores[0].Name] != 0 })
	// The store nodes hold their answers, so each survey stays open.
	var heldCommands []func()
	surveyedDisks, isHeld := map[uint64]bool{}, true
	for _, s := range c.Stores {
		session := c.Term.Sessions[s.Name]
		receive := c.Term.Receivers[session]
		c.Term.Receivers[session] = func(command proto.Message) {
			if describe := command.(*nodepb.StoreCommand).GetDescribe(); describe != nil && isHeld {
				surveyedDisks[describe.DiskId], heldCommands = true, append(heldCommands, func() { receive(command) })
			} else {
				receive(command)
			}
		}
	}
	c.Sleep(2 * time.Second)
	require.Equal(t, 1024, len(surveyedDisks)*segmentCount, "no command has asked yet")
	startAllVMs(c)
	c.Sleep(2 * time.Second)
	require.Equal(t, 4096, len(surveyedDisks)*segmentCount)
	isHeld = false
	for _, deliver := range heldCommands {
		deliver()
	}
	waitForAllVMs(c, coretest.StateRunning)
}

func TestEachDiskOfALostVMIsSurveyedOnce(t *testing.T) {
	c := restoreAfterPowerCut(t, 20, 2)
	requestIDs := map[uint64]bool{}
	for _, s := range c.Stores {
		s.Start()
	}
	c.WaitUntil("the store nodes have streams", func() bool { return c.Term.Sessions[c.Stores[0].Name] != 0 })
	session := c.Term.Sessions[c.Stores[0].Name]
	receive := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		if describe := command.(*nodepb.StoreCommand).GetDescribe(); describe != nil {
			requestIDs[describe.RequestId] = true
		}
		receive(command)
	}
	startAllVMs(c)
	waitForAllVMs(c, coretest.StateRunning)
	require.Len(t, requestIDs, 20*2)
}

// The holder may have handed the VM on after the replicas have answered, and before it has.
func TestSurveyIsRepeatedIfItsHolderAnswersLater(t *testing.T) {
	for name, holderIndex := range map[string]int{"the recorded owner": 0, "another host": 1} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			c.CreateVM("vm", "host-0")
			c.StopAndWait("vm")
			backup, holder := c.TakeMarkedBackup(), c.Hosts[holderIndex]
			c.StartVM("vm", holder.Name)
			holder.PowerOff()
			c.RestoreEtcd(backup)
			c.Sleep(10 * time.Second)
			var heldCommands []func()
			requestIDs := map[uint64]bool{}
			for _, s := range c.Stores {
				session := c.Term.Sessions[s.Name]
				receive := c.Term.Receivers[session]
				c.Term.Receivers[session] = func(command proto.Message) {
					if describe := command.(*nodepb.StoreCommand).GetDescribe(); describe != nil {
						requestIDs[describe.RequestId] = true
					}
					if heldCommands = append(heldCommands, func() { receive(command) }); holder.IsUp() {
						receive(command)
					}
				}
			}
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-2"})
			c.Sleep(time.Second)
			holder.Start()
			c.Sleep(time.Second)
			require.Len(t, requestIDs, 1)
			for _, deliver := range heldCommands {
				deliver()
			}
			c.WaitForVMState("vm", coretest.StateRunning)
			require.Len(t, requestIDs, 2)
		})
	}
}
