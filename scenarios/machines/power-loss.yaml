# A load with no wave of its own. Run with --control --external-faults, and start waves with `drainless wave start`.
seed: 13
cluster: {hosts: 10, store_nodes: 5, controllers: 3}
vms:
  - {name: database, count: 30, memory: 32MiB, dirty_rate: 2MiB, disk_size: 64MiB,
     queues: 8, queue_depth: 128, iops: 100, burst: {every: 4s, length: 200ms, factor: 10},
     read_ratio: 0.5, flush_ratio: 0.01, block_sizes: {4KiB: 0.6, 16KiB: 0.4},
     access: {pattern: zipf, skew: 1.1}}
  - {name: quiet, count: 70, memory: 8MiB, dirty_rate: 32KiB, disk_size: 32MiB, queues: 1,
     queue_depth: 32, iops: 8, read_ratio: 0.3, flush_ratio: 0.05, access: {pattern: zipf, skew: 1.2}}
storage: {latency: 10ms, tail: {probability: 0.03, min: 100ms, max: 2s}}
