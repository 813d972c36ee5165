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
		telemetry.CollectorFunc(func(gauges telemetry.GaugeWriter) {
			statistics := d.engine.GetStatistics()
			gauges.Write("store_live_bytes", "Data of all stored versions.", float64(statistics.LiveBytes))
			gauges.Write("store_file_bytes", "Size of the log files.", float64(statistics.FileBytes))
			if availableBytes, err := d.directory.GetAvailableBytes(); err == nil {
				gauges.Write("store_available_bytes", "Free space for more log files.", float64(availableBytes))
			}
		}),
	)
}
