package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

func TestDisksPage(t *testing.T) {
	page := loadWalkthrough(t, "docs/disks.md")
	_, s := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 1}})
	s.runScript("drainless vm create database --memory 16MiB --disk-size 512MiB --iops 50")
	require.Contains(t, s.runScript(page.takeScript("Size and rate")), "limited to 5000 IOPS and 200MiB/s")
	require.Contains(t, s.runScript(page.takeScript("Attaching and detaching")), "Detached disk logs")
	require.Regexp(t, "monday +ready", s.runScript(page.takeScript("Snapshots")))
	require.Contains(t, s.runScript(page.takeScript("Backups")), "Restored 1GiB")
	require.Contains(t, s.runScript(page.takeScript("Clones")), "Created disk staging")
	s.requireGuestProgress()
}
