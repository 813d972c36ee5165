package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

// confirmRunningHostDown confirms h down while its guests keep running.
func (c *cluster) confirmRunningHostDown(h *simhost.Host) {
	c.t.Helper()
	h.MayBeSuperseded = true
	c.setReachable(h, false)
	c.confirmDown(h)
}

// reconnectHost restores the link of h, and waits until the leader has acted on its Hello.
func (c *cluster) reconnectHost(h *simhost.Host) {
	c.setReachable(h, true)
	c.sleep(time.Second)
}

// The start presumes the first host down. One of its eight tries boots the guest on
// a target that is confirmed down before it reports, and all the other tries fail.
func TestPresumedDownCopyStaysSupersededAfterTheLastFailedStart(t *testing.T) {
	for name, test := range map[string]struct {
		bootedGrantNumber uint32
		// hasSpareHost gives the later tries a target, so that they issue grants.
		hasSpareHost  bool
		expectedHosts []string
	}{
		"the first try boots and has the last grant": {bootedGrantNumber: 2, expectedHosts: []string{"host-1"}},
		"the last try boots":                         {bootedGrantNumber: 9, expectedHosts: []string{"host-1"}},
		"later tries presume the booted target down": {bootedGrantNumber: 2, hasSpareHost: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			original, target, spare := c.hosts[0], c.hosts[1], c.hosts[2]
			vmID := c.createVM("vm", original.Name).Spec.Id
			c.setReachable(spare, false)
			c.confirmRunningHostDown(original)
			c.sleep(time.Second)
			spare.FailsLaunches = true

			session := c.term.sessions[target.Name]
			receive := c.term.receivers[session]
			c.term.receivers[session] = func(command proto.Message) {
				target.FailsLaunches = command.(*nodepb.HostCommand).GetStart().GetAssignment().GetGrantNumber() != test.bootedGrantNumber
				if !target.FailsLaunches {
					c.setReachable(target, false)
				}
				receive(command)
			}
			mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
			c.waitUntil("both copies run", func() bool { return len(c.world.ListRunningHosts(vmID)) == 2 })
			c.setReachable(spare, test.hasSpareHost)
			c.confirmRunningHostDown(target)
			c.waitForVMState("vm", stateLost)
			c.sleep(time.Second)
			c.restartController(0)

			c.reconnectHost(original)
			require.Equal(t, stateLost, c.getVM("vm").State)
			require.Equal(t, []string{target.Name}, c.world.ListRunningHosts(vmID))
			c.reconnectHost(target)
			require.Equal(t, test.expectedHosts, c.world.ListRunningHosts(vmID))
			c.waitForAgreement()
		})
	}
}

// An import fences the copy. If it became the owner again, a handoff would give it a grant above that fence.
func TestOperatorGrantSupersedesTheCopyOfAHostThatIsConfirmedDown(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	vmID := c.createVM("vm", "host-0").Spec.Id
	c.confirmRunningHostDown(c.hosts[0])
	c.grantDisk("vm-0")
	c.restartController(0)
	c.reconnectHost(c.hosts[0])
	require.Equal(t, stateLost, c.getVM("vm").State)
	require.Empty(t, c.world.ListRunningHosts(vmID))
	require.EqualValues(t, 3, c.startVM("vm", "").GrantNumber)
}

// The restored record names a host that is really down, while the VM runs on a disconnected one. An
// earlier release has raised the record's grant number to that host's, so no survey finds it outdated.
func TestFailedStartSupersedesOnlyTheHostsThatItPresumedDown(t *testing.T) {
	failStart := func(c *cluster) {
		requireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}, codes.Aborted, "could not be launched")
	}
	stopVM := func(c *cluster) { mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true}) }
	removeScope := func(c *cluster) {
		for _, value := range c.decodeRecords() {
			if stored, ok := value.(*record.Vm); ok {
				stored.StopScope = nil
				c.etcd[stored.GetKey()] = record.Encode(stored).Value
			}
		}
	}
	for name, test := range map[string]struct {
		laterOperations []func(*cluster)
		expectedHosts   []string
	}{
		"one failed start":            {nil, []string{"host-1"}},
		"two failed starts":           {[]func(*cluster){failStart}, []string{"host-1"}},
		"a stop applies to all hosts": {[]func(*cluster){stopVM}, nil},
		"a failed start after a stop": {[]func(*cluster){stopVM, failStart}, nil},
		"a record without stop_scope": {[]func(*cluster){removeScope}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			vmID := c.createVM("vm", "host-0").Spec.Id
			backup := c.editRecords(func(value record.Record) {
				if stored, ok := value.(*record.Vm); ok {
					stored.LastGrantNumber++
				}
			})
			c.migrateVM("vm", "host-1")
			c.setReachable(c.hosts[1], false)
			c.hosts[0].PowerOff()
			c.restoreEtcd(backup)
			c.confirmDown(c.hosts[0])
			c.hosts[2].FailsLaunches = true
			failStart(c)
			for _, runOperation := range test.laterOperations {
				runOperation(c)
			}
			c.restartController(0)
			c.reconnectHost(c.hosts[1])
			require.Equal(t, test.expectedHosts, c.world.ListRunningHosts(vmID))
			c.waitForAgreement()
		})
	}
}

// With an unedited backup, the replicas show the grant of host-1, so the start has no try that could fail.
func TestStartAfterARestoreSupersedesNoHostThatTheRecordsLack(t *testing.T) {
	for name, expectedHosts := range map[string][]string{"start": {"host-1"}, "start and stop": nil} {
		t.Run(name, func(t *testing.T) {
			runWithBothRestores(t, 3, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
				created := c.createVM("vm", "host-0")
				backup := takeBackup()
				grantNumber := c.migrateVM("vm", "host-1").Vm.GrantNumber
				c.setReachable(c.hosts[1], false)
				c.hosts[0].PowerOff()
				c.restoreEtcd(backup)
				c.confirmDown(c.hosts[0])
				c.hosts[2].FailsLaunches = true
				for range 2 {
					mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
					c.sleep(time.Minute)
					require.Contains(t, c.getVM("vm").Reason, "host-1 has a grant of the disk")
				}
				if expectedHosts == nil {
					mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
					c.sleep(time.Second)
				}
				c.restartController(0)
				c.reconnectHost(c.hosts[1])
				c.requireRunningHosts(created, expectedHosts...)
				c.waitForAgreement()
				require.Equal(t, grantNumber, c.getVM("vm").GrantNumber)
			})
		})
	}
}
