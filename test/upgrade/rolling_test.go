//go:build testhooks

package upgrade

import (
	"strings"
	"testing"

	"drainless/internal/testing/cluster/clustertest"
)

// TestRollingUpgradeFromTheSecondRelease replaces one daemon of release 1396873 at a time under load.
// After each step it migrates one guest, stops and starts another, and reads a detached disk.
func TestRollingUpgradeFromTheSecondRelease(t *testing.T) {
	// "lead:" fails over to a controller of that release. "wipe:" empties a store node and waits for its rebuild.
	for name, steps := range map[string]string{
		"controllers first": "controller-0 controller-1 lead:new lead:old controller-2 wipe:store-2 store-0 wipe:store-0 wipe:store-1 store-1 store-2 host-0 host-1",
		"controllers last":  "host-0 store-0 wipe:store-0 controller-0 controller-1 lead:new store-1 wipe:store-2 lead:old wipe:store-1 host-1 store-2 lead:new lead:old controller-2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(t, strings.Fields(steps))
		})
	}
}

func runRollingUpgrade(t *testing.T, steps []string) {
	c := startMixedCluster(t, clustertest.BuildSecondRelease(t))
	imagePath, image := c.createImage()
	c.runCommand(c.release, "disk", "import", "detached", imagePath)
	vmNames := []string{"migrated", "restarted"}
	for _, name := range vmNames {
		c.runCommand(c.release, "vm", "create", name, "--vmm=standin", "--memory=16MiB", "--disk-size=16MiB", "--iops=300")
	}
	checkVMsAndDisk := func() {
		for range 2 {
			c.runCommand(c.current, "vm", "migrate", "migrated", "--max-pause=30s")
		}
		// The VM stays stopped across the next step, so the release that starts it may not be the one that stopped it.
		c.runCommand(c.current, "vm", "start", "restarted")
		for _, name := range vmNames {
			c.waitForProgress(name)
		}
		c.runCommand(c.current, "vm", "stop", "restarted")
		c.requireContents(c.release, "detached", image)
		c.requireContents(c.current, "detached", image)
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
	c.runCommand(c.current, "vm", "start", "restarted")
	c.finishAndCheck(vmNames...)
}
