package storage

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// pagedIndexFlag makes a node keep the index of a few MiB in pages.
const pagedIndexFlag = "--index-cache-size=8KiB"

func TestPagedIndexSurvivesKillsDuringCompaction(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{40, 40, 40}, storeFlags: []string{pagedIndexFlag}})
	expected := c.importDisk("data", 8)
	c.createVM("vm", "--disk-size=16MiB", "--prefill", "--read-ratio=0.3", "--block-sizes=16KiB", "--iops=0")
	for _, node := range c.stores {
		c.waitForRequests("vm", 2000)
		c.killStores(node)
		c.startStores(node)
	}
	c.requireContents("data", expected)
}

func TestNodeWithLostIndexPagesExitsAndRebuilds(t *testing.T) {
	c := startCluster(t, clusterOptions{storeFlags: []string{pagedIndexFlag, "--scrub-interval=200ms"}})
	expected, node := c.importDisk("data", 8), c.stores[0]
	c.waitUntil("the node has the disk", func() bool { return c.getStore(node).UsedBytes >= 8<<20 })
	c.requireContents("data", expected)
	// Only index pages and their parity start with a mask of consecutive blocks.
	isIndexPage := func(page []byte) bool { return bytes.Contains(page[:128], bytes.Repeat([]byte{0xff}, 16)) }
	c.waitUntil("the node has index pages", func() (hasPages bool) {
		// A running node would replace each page before the next one is damaged.
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		for _, path := range c.listLogFiles(node) {
			contents, _ := os.ReadFile(path)
			for index, page := range slices.Collect(slices.Chunk(contents, pageBytes)) {
				if isIndexPage(page) {
					c.changeFile(path, index*pageBytes, pageBytes, zeroBytes)
					hasPages = true
				}
			}
		}
		require.NoError(t, node.Signal(syscall.SIGCONT))
		return hasPages
	})
	c.waitForLogLine(node, "verifies its index at the next start")
	c.waitForLogLine(node, "rebuild from their peers before they vote")
	c.waitUntil("the node copies the lost blocks", func() bool { return c.getStore(node).RepairedBlockCount > 0 })
	c.waitForRedundancy()
	c.killStores(c.stores[1])
	c.requireContents("data", expected)
}
