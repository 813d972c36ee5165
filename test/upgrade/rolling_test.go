//go:build testhooks

package upgrade

import (
	"strings"
	"testing"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// TestRollingUpgradeFromTheRelease replaces one daemon of the release at a time under load.
// After each step it migrates one guest, stops and starts another, and reads a detached disk.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	// "lead:" fails over to a controller of that release. "wipe:" empties a store node and waits for its rebuild.
	for name, steps := range map[string]string{
		"controllers first": "controller-0 controller-1 lead:new lead:old controller-2 wipe:store-2 store-0 wipe:store-0 wipe:store-1 store-1 store-2 host-0 host-1",
		"controllers last":  "host-0 store-0 wipe:store-0 controller-0 controller-1 lead:new store-1 wipe:store-2 lead:old wipe:store-1 host-1 store-2 lead:new lead:old controller-2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(t, clustertest.BuildLatestRelease(t), strings.Fields(steps))
		})
	}
}

func runRollingUpgrade(t *testing.T, release cluster.Program, steps []string) {
	c := startMixedCluster(t, release)
	imagePath, image := c.CreateImage(4)
	c.useReleaseCLI(func() { c.RunCommand("disk", "import", "detached", imagePath) })
	vmNames := []string{"migrated", "restarted"}
	for _, name := range vmNames {
		c.useReleaseCLI(func() {
			c.RunCommand("vm", "create", name, "--vmm=standin", "--memory=16MiB", "--disk-size=16MiB", "--iops=300")
		})
	}
	checkVMsAndDisk := func() {
		for range 2 {
			c.RunCommand("vm", "migrate", "migrated", "--max-pause=30s")
		}
		// The VM stays stopped across the next step, so the release that starts it may not be the one that stopped it.
		c.RunCommand("vm", "start", "restarted")
		for _, name := range vmNames {
			c.WaitForRequests(name, 20)
		}
		c.RunCommand("vm", "stop", "restarted")
		c.useReleaseCLI(func() { c.RequireContents("detached", image) })
		c.RequireContents("detached", image)
	}
	checkVMsAndDisk()
	for _, step := range steps {
		t.Log(step)
		switch action, argument, _ := strings.Cut(step, ":"); action {
		case "lead":
			c.electLeader(argument == "new")
		case "wipe":
			c.wipeStore(argument)
		default:
			c.upgradeNode(step)
		}
		checkVMsAndDisk()
	}
	c.waitForFeatures()
	c.wipeStore("store-1")
	checkVMsAndDisk()
	c.RunCommand("vm", "start", "restarted")
	c.FinishAndCheck(vmNames...)
}
