# A long wave under load, for faults that something else injects. Run with --external-faults.
seed: 11
cluster: {hosts: 5, store_nodes: 5, controllers: 3}
vms:
  - {name: database, count: 30, memory: 32MiB, dirty_rate: 2MiB, disks: 2, disk_size: 64MiB,
     queues: 8, queue_depth: 128, iops: 150, burst: {every: 4s, length: 200ms, factor: 10},
     read_ratio: 0.5, flush_ratio: 0.01, block_sizes: {4KiB: 0.6, 16KiB: 0.4},
     access: {pattern: zipf, skew: 1.1}}
storage: {latency: 10ms, tail: {probability: 0.03, min: 100ms, max: 2s}}
wave: {warmup: 3s, evacuate: [0], rounds: 90, concurrency: 4, reboot: 1s, deadline: 900s}
