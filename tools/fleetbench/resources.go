package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
)

// resourcePeaks are the maxima over all controllers since their start.
type resourcePeaks struct{ memoryBytes, etcdBytes atomic.Int64 }

func (b *benchmark) sampleResources(ctx context.Context) {
	for clock.Sleep(ctx, 500*time.Millisecond) == nil {
		for _, node := range b.cluster.GetNodes(pki.RoleController) {
			b.peaks.memoryBytes.Store(max(b.peaks.memoryBytes.Load(), int64(node.GetResourceUsage().MemoryBytes)))
			if info, err := os.Stat(filepath.Join(node.DataDirectory, "etcd", "member", "snap", "db")); err == nil {
				b.peaks.etcdBytes.Store(max(b.peaks.etcdBytes.Load(), info.Size()))
			}
		}
	}
}

// printResources prints the controllers' anonymous resident memory, which omits etcd's mapped file.
func (b *benchmark) printResources(ctx context.Context) error {
	status, err := b.getStatus(ctx)
	if err != nil {
		return err
	}
	var leaderBytes, followerBytes uint64
	for _, node := range b.cluster.GetNodes(pki.RoleController) {
		if memoryBytes := node.GetResourceUsage().MemoryBytes; node.Name == status.Leader {
			leaderBytes = memoryBytes
		} else {
			followerBytes = max(followerBytes, memoryBytes)
		}
	}
	load, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return err
	}
	printFigure("memory of the leader, largest follower, peak", "%d MiB, %d MiB, %d MiB", leaderBytes>>20, followerBytes>>20, b.peaks.memoryBytes.Load()>>20)
	var nodeCounts []uint32
	for _, controller := range status.Controllers {
		nodeCounts = append(nodeCounts, controller.NodeCount)
	}
	printFigure("streams of each controller", "%v", nodeCounts)
	printFigure("etcd database", "%d MiB", b.peaks.etcdBytes.Load()>>20)
	printFigure("load average of the machine", "%s", strings.Fields(string(load))[0])
	return nil
}

func (b *benchmark) printPeaks(context.Context) error {
	memoryBytes, etcdBytes := b.peaks.memoryBytes.Load(), b.peaks.etcdBytes.Load()
	b.printTarget(memoryBytes > 0 && memoryBytes <= 8<<30, "peak memory of any controller", "%d MiB", memoryBytes>>20)
	b.printTarget(etcdBytes > 0 && etcdBytes <= 2<<30, "peak size of etcd's database", "%d MiB", etcdBytes>>20)
	return nil
}
