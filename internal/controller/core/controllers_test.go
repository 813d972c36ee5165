package core_test

import (
	"slices"
	"testing"
	"time"

	"drainless/internal/rpc/nodepb"

	"github.com/stretchr/testify/require"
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
		c := newCluster(t, 1, 0, 0)
		c.config.EtcdMembers, c.term = test.etcdMembers, nil
		c.startController()
		for _, controller := range all {
			c.term.core.RegisterController(controller, controller+":1", &nodepb.Origin{MachineId: controller})
			c.term.core.SetControllerHealth(controller, slices.Contains(test.healthy, controller))
		}
		require.Regexp(t, test.cause, c.term.core.FindControllerOutageCause("a", test.down...), name)
	}
}

func TestClonesOfOneImageAreToldApartByTheirNetworkCards(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	for index, h := range c.hosts {
		h.Origin = &nodepb.Origin{MachineId: "image", HardwareIds: []string{h.Name}}
		h.Reboot(0)
		if index < len(c.stores) {
			c.stores[index].Origin = h.Origin
			c.disconnectStore(c.stores[index])
		}
	}
	c.sleep(2 * time.Second)
	c.createDisks(1)
	var safeNames []string
	for _, h := range c.hosts {
		c.drainHosts(1, h.Name)
		if c.sleep(time.Second); c.getHost(h.Name).IsSafeToReboot {
			safeNames = append(safeNames, h.Name)
		}
	}
	require.Equal(t, []string{"host-0", "host-3"}, safeNames)
}

func TestRetiredControllerIsOnNoMachine(t *testing.T) {
	c := newSharedCluster(t, 1, 2, 0)
	c.term.core.SetEtcdMembers([]string{"a"})
	c.term.core.RegisterController("retired", "retired:1", c.hosts[0].Origin)
	require.Empty(t, c.term.core.ListControllersOnMachine(c.hosts[0].Origin))
	c.term.core.SetEtcdMembers([]string{"a", "retired"})
	require.Equal(t, []string{"retired"}, c.term.core.ListControllersOnMachine(c.hosts[0].Origin))
}

func TestRestoreRetiresAControllerOfAnExternalEtcdUntilItLinks(t *testing.T) {
	c := newSharedCluster(t, 1, 2, 0)
	for range 2 {
		c.term.core.RegisterController("retired", "retired:1", c.hosts[0].Origin)
		c.sleep(time.Second)
		c.restartController(0)
		c.sleep(time.Second)
		require.Equal(t, []string{"retired"}, c.term.core.ListControllersOnMachine(c.hosts[0].Origin))
		c.restoreEtcd(c.takeMarkedBackup())
		c.sleep(time.Second)
		require.Empty(t, c.term.core.ListControllersOnMachine(c.hosts[0].Origin))
	}
	c.term.core.SetEtcdMembers([]string{"a", "retired"})
	require.Equal(t, []string{"retired"}, c.term.core.ListControllersOnMachine(c.hosts[0].Origin))
}

func TestFirstLeaderAfterARestoreOfAnExternalEtcdCanBeIsolated(t *testing.T) {
	c := newCluster(t, 1, 0, 0)
	for _, name := range []string{"a", "b"} {
		c.term.core.RegisterController(name, name+":1", &nodepb.Origin{MachineId: name})
	}
	c.sleep(time.Second)
	c.restoreEtcd(c.takeMarkedBackup())
	c.sleep(time.Second)
	c.term.core.RegisterController("a", "a:1", &nodepb.Origin{MachineId: "a"})
	require.True(t, c.term.core.IsIsolated())
}
