package storage

import "testing"

// The nodes are 65% full before and after the import. More of the image than an import has in flight would exceed 80%.
func TestImportFreesTheOldDataBeforeItAddsBlocks(t *testing.T) {
	const dataBytes = 64 << 20
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{104, 104, 104}})
	oldImage, _ := createImage(t, dataBytes, dataBytes)
	c.RunCommand("disk", "import", "data", oldImage.Name())
	c.waitForRedundancy()
	newImage, contents := createImage(t, dataBytes, 0)
	c.RunCommand("disk", "import", "data", newImage.Name(), "--overwrite")
	c.RequireContents("data", append(contents, make([]byte, dataBytes)...))
}
