//go:build qemu

package qemu

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"drainless/internal/testing/fault"
)

func TestClonesOfPostgreSQLKeepAcknowledgedTransactions(t *testing.T) {
	if testing.Short() {
		t.Skip("the short form has no PostgreSQL")
	}
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", (*qemuVersions)[strings.LastIndex(*qemuVersions, ",")+1:], "")
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	v := c.createVM("linux", 2, append(getLinuxFlags(""), "--disks=2")...)
	v.waitForBootCount(1)
	v.run("workload create-database")
	v.run("su -m postgres -c 'pg_ctl -D /data/postgresql -w stop' && /usr/local/bin/mkfs.ext4 -q -b 4096 /dev/vdc && %s && "+
		"mv /data/postgresql/pg_wal /tmp/log/ && ln -s /tmp/log/pg_wal /data/postgresql/pg_wal && umount /data && sync && workload open-database", mountLogCommand)
	v.run("workload start-pgbench")
	// Frequent checkpoints make the data disk depend on the log's.
	v.run("while :; do psql -h /tmp -U postgres -c CHECKPOINT; done >/dev/null 2>&1 &")
	v.setStorageLatency(fault.StorageLatency{Latency: 5 * time.Millisecond, TailProbability: 0.02, TailMin: 20 * time.Millisecond, TailMax: 200 * time.Millisecond})

	var committedIDs [][]string
	start := time.Now()
	v.migrate()
	duration := time.Since(start)
	for index := range 20 {
		v.waitForCommits(10)
		ids, migrationID := listCommitted(v.readConsole()), v.startMigration(nil)
		time.Sleep(rand.N(duration))
		c.runCommand("snapshot", "create", fmt.Sprint("s", index), "--vm=linux")
		v.waitForMigration(migrationID)
		committedIDs = append(committedIDs, ids)
	}
	v.setStorageLatency(fault.StorageLatency{})
	c.runCommand("vm", "stop", "linux", "--force")

	for batch := range slices.Chunk(rand.Perm(len(committedIDs)), 7) {
		var group sync.WaitGroup
		for _, index := range batch {
			group.Go(func() {
				t.Run(fmt.Sprint("s", index), func(t *testing.T) {
					subtestCluster := *c
					subtestCluster.t = t
					subtestCluster.checkDatabaseClone(fmt.Sprint("s", index), committedIDs[index])
				})
			})
		}
		group.Wait()
	}
}

const mountLogCommand = "mkdir -p /tmp/log && mount -t ext4 /dev/vdc /tmp/log"

func (c *testCluster) checkDatabaseClone(snapshotName string, committedIDs []string) {
	flags := slices.DeleteFunc(getLinuxFlags(""), func(flag string) bool {
		return strings.HasPrefix(flag, "--attach") || strings.HasPrefix(flag, "--disk")
	})
	for _, diskName := range []string{"root", "linux-1", "linux-2"} {
		c.runCommand("disk", "clone", diskName, snapshotName+"-"+diskName, "--snapshot", snapshotName)
		flags = append(flags, "--attach="+snapshotName+"-"+diskName)
	}
	v := c.createVM(snapshotName, 1, flags...)
	v.waitForBootCount(1)
	v.run("%s && workload open-database", mountLogCommand)
	v.checkDatabase(committedIDs)
	c.runCommand("vm", "delete", v.name, "--force", "--delete-disks")
}
