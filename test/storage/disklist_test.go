package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) listDiskNames(vmName string) (names []string) {
	for _, spec := range c.GetVM(vmName).Spec.Disks {
		names = append(names, spec.Name)
	}
	return names
}

func TestStoppedVMChangesItsDisksAndARestoreFollows(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.createVM("db", "--disks=2", "--disk-size=4MiB")
	c.createVM("other", "--disks=2", "--disk-size=4MiB")
	for range 3 {
		c.RunCommand("vm", "migrate", "other", "--max-pause=1m") // Its disks get higher grants than those of db.
	}
	c.RunCommand("vm", "stop", "other")
	c.RunCommand("vm", "detach", "other", "other-1")
	c.requireRefusal("vm detach other other-0", "is the first one")
	c.requireRefusal("vm detach other absent", "has no disk")
	c.requireRefusal("vm attach other other-1", "would destroy the data")
	c.requireRefusal("vm attach other db-0 --overwrite", `is attached to VM "db"`)
	c.requireRefusal("vm attach db other-1 --overwrite", "after `vm stop db`")
	restore := c.backUpController()

	c.RunCommand("vm", "stop", "db")
	contents := c.ExportDisk("db-1")
	c.RunCommand("disk", "create", "new", "--size=4MiB")
	c.RunCommand("vm", "detach", "db", "db-1")
	c.RunCommand("vm", "attach", "db", "other-1", "--overwrite")
	c.RunCommand("vm", "attach", "db", "new", "--overwrite")
	c.RunCommand("vm", "start", "db")
	c.WaitForRequests("db", 100)

	restore()
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.WaitUntil("the record has the VM's disks", func() bool { return len(c.listDiskNames("db")) == 3 })
	require.Equal(t, []string{"db-0", "other-1", "new"}, c.listDiskNames("db"))
	c.RunCommand("vm", "migrate", "db", "--max-pause=1m")
	c.WaitForRequests("db", 100)
	c.RequireContents("db-1", contents)
}
