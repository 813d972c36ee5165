package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
)

func TestControllerMayStopOnlyIfTheOthersCanLead(t *testing.T) {
	all := []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		etcdMembers, healthy, down []string
		cause                      string
	}{
		"three healthy members":         {all, all, nil, "^$"},
		"another member is unhealthy":   {all, []string{"a", "b"}, nil, "until c is back"},
		"another member is about to go": {all, all, []string{"b"}, "until b is back"},
		"it is the unhealthy member":    {all, []string{"b", "c"}, nil, "^$"},
		"the only member":               {[]string{"a"}, all, nil, "needs 1 of its 1 controllers"},
		"an external etcd":              {nil, []string{"a", "b"}, nil, "^$"},
		"the last on an external etcd":  {nil, []string{"a"}, nil, "until b or c is back"},
	} {
		c := coretest.NewCluster(t, 1, 0, 0)
		c.Config.EtcdMembers, c.Term = test.etcdMembers, nil
		c.StartController()
		for _, controller := range all {
			c.Term.Core.RegisterController(controller, controller+":1", &nodepb.Origin{MachineId: controller})
			c.Term.Core.SetControllerHealth(controller, slices.Contains(test.healthy, controller))
		}
		require.Regexp(t, test.cause, c.Term.Core.FindControllerOutageCause("a", test.down...), name)
	}
}

func TestClonesOfOneImageAreToldApartByTheirNetworkCards(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	for index, h := range c.Hosts {
		h.Origin = &nodepb.Origin{MachineId: "image", HardwareIds: []string{h.Name}}
		h.Reboot(0)
		if index < len(c.Stores) {
			c.Stores[index].Origin = h.Origin
			c.DisconnectStore(c.Stores[index])
		}
	}
	c.Sleep(2 * time.Second)
	c.CreateDisks(1)
	var safeNames []string
	for _, h := range c.Hosts {
		c.DrainHosts(1, h.Name)
		if c.Sleep(time.Second); c.GetHost(h.Name).IsSafeToReboot {
			safeNames = append(safeNames, h.Name)
		}
	}
	require.Equal(t, []string{"host-0", "host-3"}, safeNames)
}

func TestRetiredControllerIsOnNoMachine(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	c.Term.Core.SetEtcdMembers([]string{"a"})
	c.Term.Core.RegisterController("retired", "retired:1", c.Hosts[0].Origin)
	require.Empty(t, c.Term.Core.ListControllersOnMachine(c.Hosts[0].Origin))
	c.Term.Core.SetEtcdMembers([]string{"a", "retired"})
	require.Equal(t, []string{"retired"}, c.Term.Core.ListControllersOnMachine(c.Hosts[0].Origin))
}

func TestRestoreRetiresAControllerOfAnExternalEtcdUntilItLinks(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	for range 2 {
		c.Term.Core.RegisterController("retired", "retired:1", c.Hosts[0].Origin)
		c.Sleep(time.Second)
		c.RestartController(0)
		c.Sleep(time.Second)
		require.Equal(t, []string{"retired"}, c.Term.Core.ListControllersOnMachine(c.Hosts[0].Origin))
		c.RestoreEtcd(c.TakeMarkedBackup())
		c.Sleep(time.Second)
		require.Empty(t, c.Term.Core.ListControllersOnMachine(c.Hosts[0].Origin))
	}
	c.Term.Core.SetEtcdMembers([]string{"a", "retired"})
	require.Equal(t, []string{"retired"}, c.Term.Core.ListControllersOnMachine(c.Hosts[0].Origin))
}

func TestFirstLeaderAfterARestoreOfAnExternalEtcdCanBeIsolated(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 0)
	for _, name := range []string{"a", "b"} {
		c.Term.Core.RegisterController(name, name+":1", &nodepb.Origin{MachineId: name})
	}
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeMarkedBackup())
	c.Sleep(time.Second)
	c.Term.Core.RegisterController("a", "a:1", &nodepb.Origin{MachineId: "a"})
	require.True(t, c.Term.Core.IsIsolated())
}
