package agent

import (
	"github.com/prometheus/client_golang/prometheus"

	"drainless/internal/agent/volume"
	"drainless/internal/platform/telemetry"
	"drainless/internal/virtio/blk"
)

var diskLatencyDescription = prometheus.NewDesc(telemetry.Namespace+"_host_disk_request_seconds",
	"Latency of a disk's requests. That of a carried request includes its time on the source, and the pause.", []string{"disk_id", "operation"}, nil)

func writeDiskLatencies(metrics chan<- prometheus.Metric, disks []volume.Latencies) {
	for _, disk := range disks {
		for operation, histogram := range map[string]blk.Histogram{"read": disk.Reads, "write": disk.Writes} {
			var count uint64
			buckets := map[float64]uint64{}
			for index, bound := range blk.LatencyBounds {
				count += histogram.Counts[index]
				buckets[bound.Seconds()] = count
			}
			count += histogram.Counts[len(blk.LatencyBounds)]
			metrics <- prometheus.MustNewConstHistogram(diskLatencyDescription, count, histogram.Sum.Seconds(), buckets, formatID(disk.DiskID), operation)
		}
	}
}
