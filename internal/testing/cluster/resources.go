package cluster

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// ResourceUsage is what a node holds at one time.
type ResourceUsage struct {
	// MemoryBytes is the anonymous resident memory, which omits guest memory and mapped files.
	MemoryBytes     uint64
	DescriptorCount uint64
	// FileBytes is the space allocated in the data directory or, for a host, the runtime directory.
	FileBytes uint64
}

// GetResourceUsage counts no memory or descriptors for a node that is down.
func (n *Node) GetResourceUsage() ResourceUsage {
	usage := ResourceUsage{FileBytes: sumAllocatedBytes(cmp.Or(n.DataDirectory, n.RuntimeDirectory))}
	// These calls fail only for a process that has exited.
	if process, err := procfs.NewProc(n.GetPID()); err == nil {
		status, _ := process.NewStatus()
		descriptorCount, _ := process.FileDescriptorsLen()
		usage.MemoryBytes, usage.DescriptorCount = status.RssAnon, uint64(descriptorCount)
	}
	return usage
}

// sumAllocatedBytes skips the entries that the node removes during the walk.
func sumAllocatedBytes(directory string) (totalBytes uint64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			totalBytes += uint64(stat.Blocks) * statBlockBytes
		}
		return nil
	})
	return totalBytes
}
