package machine_test

import (
	"slices"
	"strings"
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
		c := coretest.NewSharedCluster(t, 1, len(all), 0)
		c.Term.Core.Controllers.SetEtcdMembers(test.etcdMembers)
		for index, controller := range all {
			c.Term.Core.Controllers.Register(controller, controller+":1", c.Hosts[index].Origin)
			c.Term.Core.Controllers.SetHealth(controller, slices.Contains(test.healthy, controller))
		}
		for _, controller := range test.down {
			c.WaitForDrain(c.DrainHosts(1, c.Hosts[slices.Index(all, controller)].Name))
		}
		c.DrainHosts(1, "host-0")
		c.Sleep(time.Second)
		require.Regexp(t, test.cause, c.GetHost("host-0").UnsafeReason, name)
	}
}

// hasController reports whether the machine of host-0 counts as that of a controller.
func hasController(c *coretest.Cluster) bool {
	c.CordonHosts("host-0")
	return strings.Contains(c.GetHost("host-0").UnsafeReason, "controller")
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
	c.Term.Core.Controllers.SetEtcdMembers([]string{"a"})
	c.Term.Core.Controllers.Register("retired", "retired:1", c.Hosts[0].Origin)
	require.False(t, hasController(c))
	c.Term.Core.Controllers.SetEtcdMembers([]string{"a", "retired"})
	require.True(t, hasController(c))
}

func TestRestoreRetiresAControllerOfAnExternalEtcdUntilItLinks(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	for range 2 {
		c.Term.Core.Controllers.Register("retired", "retired:1", c.Hosts[0].Origin)
		c.Sleep(time.Second)
		c.RestartController(0)
		c.Sleep(time.Second)
		require.True(t, hasController(c))
		c.RestoreEtcd(c.TakeMarkedBackup())
		c.Sleep(time.Second)
		require.False(t, hasController(c))
	}
	c.Term.Core.Controllers.SetEtcdMembers([]string{"a", "retired"})
	require.True(t, hasController(c))
}

func TestStatusOmitsAControllerThatARestoreHasRemoved(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 0)
	for _, name := range []string{"a", "b", "c"} {
		c.Term.Core.Controllers.Register(name, name+":1", &nodepb.Origin{MachineId: name})
	}
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeMarkedBackup())
	listNames := func() (names []string) {
		for _, controller := range c.Term.Core.GetClusterStatus().Controllers {
			names = append(names, controller.Name)
		}
		return names
	}
	require.Equal(t, []string{"a", "b", "c"}, listNames(), "an external etcd does not say which controllers remain")
	c.Term.Core.Controllers.SetEtcdMembers([]string{"a", "b"})
	require.Equal(t, []string{"a", "b"}, listNames())
}

func TestFirstLeaderAfterARestoreOfAnExternalEtcdCanBeIsolated(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 0)
	for _, name := range []string{"a", "b"} {
		c.Term.Core.Controllers.Register(name, name+":1", &nodepb.Origin{MachineId: name})
	}
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeMarkedBackup())
	c.Sleep(time.Second)
	c.Term.Core.Controllers.Register("a", "a:1", &nodepb.Origin{MachineId: "a"})
	require.True(t, c.Term.Core.IsIsolated())
}
