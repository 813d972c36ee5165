package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

const pageBytes = 4096

func (c *testCluster) changeFile(path string, offset, sizeBytes int, change func(contents []byte)) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(c.T, err)
	defer file.Close()
	contents := make([]byte, sizeBytes)
	byteCount, _ := file.ReadAt(contents, int64(offset))
	change(contents[:byteCount])
	_, err = file.WriteAt(contents[:byteCount], int64(offset))
	require.NoError(c.T, err)
	require.NoError(c.T, file.Sync())
}

// damageCheckpoint changes pageCount pages, from the first header that a start reads.
func (c *testCluster) damageCheckpoint(node *cluster.Node, pageCount int, change func(pages []byte)) {
	superblock, err := os.ReadFile(filepath.Join(node.DataDirectory, "log", "superblock"))
	require.NoError(c.T, err)
	// A kill may have come between the updates of the two copies.
	if binary.LittleEndian.Uint64(superblock[pageBytes+32:]) > binary.LittleEndian.Uint64(superblock[32:]) {
		superblock = superblock[pageBytes:]
	}
	slot, page := binary.LittleEndian.Uint32(superblock[16:]), binary.LittleEndian.Uint32(superblock[20:])
	c.changeFile(filepath.Join(node.DataDirectory, "log", fmt.Sprint(slot, ".log")), int(page)*pageBytes, pageCount*pageBytes, change)
}

func flipBit(contents []byte)   { contents[72] ^= 1 }
func zeroBytes(contents []byte) { clear(contents) }

func (c *testCluster) listLogFiles(node *cluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	require.NoError(c.T, err)
	return paths
}

// corruptBlock flips a bit in each copy of block on a stopped node.
func (c *testCluster) corruptBlock(node *cluster.Node, block []byte) {
	copyCount := 0
	for _, path := range c.listLogFiles(node) {
		c.changeFile(path, 0, 1<<20, func(contents []byte) {
			for offset := bytes.Index(contents, block); offset >= 0; offset = bytes.Index(contents, block) {
				flipBit(contents[offset:])
				copyCount++
			}
		})
	}
	require.Positive(c.T, copyCount)
}

func TestDamagedHeaderOnTwoNodesLosesNothing(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func([]byte){"bit": flipBit, "page": zeroBytes} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			expected := c.importDisk("data", 4)
			c.killStores(c.stores...)
			for _, node := range c.stores[:2] {
				c.damageCheckpoint(node, 1, change)
				c.startStores(node)
				c.waitForLogLine(node, "reconstructed corrupt log metadata")
			}
			c.RequireContents("data", expected)
		})
	}
}

func TestScrubReportsDamagedCheckpoint(t *testing.T) {
	c := startCluster(t, clusterOptions{storeFlags: []string{"--scrub-interval=200ms"}})
	expected := c.importDisk("data", 1)
	for _, node := range c.stores {
		// A checkpoint that the import has triggered may replace the damaged one.
		c.WaitUntil("the scrub reports the damage", func() bool {
			c.damageCheckpoint(node, 1, zeroBytes)
			return c.countLogLines(node, "log metadata is corrupt") > 0
		})
	}
	c.killStores(c.stores...)
	c.startStores(c.stores...)
	c.RequireContents("data", expected)
}

func TestNodeWithLostCommitsRebuildsBeforeItVotes(t *testing.T) {
	// No node has room for a second log.
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{10, 10, 10}})
	expected := c.importDisk("data", 4)
	for _, node := range c.stores {
		c.killStores(node)
		c.damageCheckpoint(node, 128, zeroBytes)
		c.startStores(node)
		c.waitForLogLine(node, "commits of the log are corrupt")
		c.waitForRedundancy()
	}
	c.RequireContents("data", expected)
}

func TestDamagedLogsAreSurvivorsOfRecovery(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected := c.importDisk("data", 4)
	c.killStores(c.stores...)
	for _, node := range c.stores[:2] {
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "log", "superblock")))
		c.startStores(node)
	}
	c.wipeStore(c.stores[2])
	plan, err := c.Operator.RecoverDisk(t.Context(), &apiv1.RecoverDiskRequest{Name: "data"})
	require.NoError(t, err)
	c.RunCommand("disk", "recover", "data", "--confirm", plan.ConfirmationCode)
	c.RequireContents("data", expected)
}

func TestEndOfImportIsCaughtUpAndRepaired(t *testing.T) {
	c := startCluster(t, clusterOptions{storeFlags: []string{"--scrub-interval=500ms"}})
	c.RunCommand("disk", "create", "data", "--size=4MiB")
	c.waitForRedundancy()
	c.killStores(c.stores[2])
	expected := c.importDisk("data", 4, "--overwrite")
	c.killStores(c.stores[0])
	c.corruptBlock(c.stores[0], expected[len(expected)-pageBytes:])
	c.startStores(c.stores[0], c.stores[2])
	c.WaitUntil("the corrupt block is repaired", func() bool { return c.GetStore(c.stores[0]).RepairedBlockCount > 0 })
	c.WaitUntil("the third node has caught up", func() bool { return c.GetStore(c.stores[2]).UsedBytes >= 4<<20 })
	c.wipeStore(c.stores[1])
	c.RequireContents("data", expected)
}

func TestScrubResumesAfterRestart(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected, node := c.importDisk("data", 4), c.stores[0]
	c.WaitUntil("the node has the disk", func() bool { return c.GetStore(node).UsedBytes >= 4<<20 })
	c.killStores(node)
	c.corruptBlock(node, expected[:pageBytes])
	c.corruptBlock(node, expected[len(expected)-pageBytes:])
	c.restartNode(node, "--scrub-interval=1ms", "--scrub-rate=1MiB")
	c.waitForLogLine(node, " block=0 ")
	// No new pass starts in the first minute of a process.
	c.WaitUntil("the scrub reaches the last block", func() bool {
		c.restartNode(node)
		time.Sleep(time.Second)
		return c.countLogLines(node, " block=1023 ") > 0
	})
}

func TestNodeWhoseReadsFailIsReportedAndReplaced(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4, controllerFlags: []string{"--store-dead-after=3s"}})
	expected := c.importDisk("data", 4)
	c.waitForRedundancy()
	members, _ := c.splitStores("data")
	for _, path := range c.listLogFiles(members[0]) {
		require.NoError(t, os.Truncate(path, 0))
	}
	c.WaitUntil("store list names the cause", func() bool { return strings.Contains(c.RunCommand("store", "list"), "reads fail") })
	c.WaitUntil("the node has no replica", func() bool { return c.GetStore(members[0]).SegmentCount == 0 })
	c.waitForRedundancy()
	c.RequireContents("data", expected)
}
