package server

import "drainless/internal/platform/telemetry"

func (d *daemon) registerMetrics() {
	getCounters := d.replicas.GetCounters
	d.config.Telemetry.Register(
		telemetry.NewCounter("store_accepted_writes_total", "Writes that a replica accepted.",
			func() uint64 { return getCounters().AcceptedWriteCount }),
		telemetry.NewCounter("store_stale_writes_total", "Writes that a replica rejected because their epoch was fenced.",
			func() uint64 { return getCounters().StaleWriteCount }),
		telemetry.NewCounter("store_repaired_blocks_total", "Blocks copied from a peer.",
			func() uint64 { return getCounters().RepairedBlockCount }),
		telemetry.NewCounter("store_corrupt_blocks_total", "Blocks that failed their checksum.",
			func() uint64 { return getCounters().CorruptBlockCount }),
		telemetry.NewCounter("store_corrupt_metadata_total", "Damaged parts of the log's metadata that a start or the scrub found.",
			func() uint64 { return d.engine.GetStatistics().CorruptMetadataCount }),
		telemetry.NewCounter("store_refused_writes_total", "Writes of hosts that were refused for lack of space.",
			func() uint64 { return d.engine.GetStatistics().RefusedWriteCount }),
		telemetry.NewCounter("store_refused_repairs_total", "Copies from peers that were refused for lack of space.",
			func() uint64 { return d.engine.GetStatistics().RefusedRepairCount }),
		telemetry.NewCounter("store_stalled_seconds_total", "Time in which a commit or a read was overdue, or the process did not run.",
			func() float64 { return d.health.getStatus().stalledTime.Seconds() }),
		telemetry.CollectorFunc(func(gauges telemetry.GaugeWriter) {
			statistics, status := d.engine.GetStatistics(), d.health.getStatus()
			gauges.Write("store_full", "1 while writes wait for space.", telemetry.ConvertBool(status.isFull))
			gauges.Write("store_disk_failing", "1 while the disk hangs or its reads fail.", telemetry.ConvertBool(status.diskError != ""))
			gauges.Write("store_waiting_bytes", "Memory of the reads and writes that wait in the fair queues.", float64(d.waitingBytes.Load()))
			gauges.Write("store_used_bytes", "Live data and its index, without garbage.", float64(statistics.UsedBytes))
			gauges.Write("store_capacity_bytes", "Log files and free space, without the fixed reserve.", float64(statistics.CapacityBytes))
			gauges.Write("store_live_bytes", "Data of all stored versions.", float64(statistics.LiveBytes))
			gauges.Write("store_snapshot_bytes", "Data that only snapshots hold.", float64(d.replicas.GetSnapshotBytes()))
			gauges.Write("store_file_bytes", "Size of the log files.", float64(statistics.FileBytes))
			if availableBytes, err := d.directory.GetAvailableBytes(); err == nil {
				gauges.Write("store_available_bytes", "Free space for more log files.", float64(availableBytes))
			}
		}),
	)
}
