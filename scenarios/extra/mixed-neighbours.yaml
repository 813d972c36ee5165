# Bulk writers beside two loads that are partly bulk themselves: logs with large commits, and
# databases whose bursts exceed a disk's limit of sparse requests. Run with --control.
seed: 15
cluster: {hosts: 2, store_nodes: 3, controllers: 1}
vms:
  - {name: bulk-load, count: 2, memory: 512MiB, dirty_rate: 0, disks: 1, disk_size: 256MiB,
     queues: 8, queue_depth: 32, iops: 0, read_ratio: 0, flush_ratio: 0, block_sizes: {1MiB: 1}, access: {pattern: sequential}}
  - {name: large-commit, count: 2, memory: 16MiB, dirty_rate: 0, disks: 1, disk_size: 64MiB,
     queues: 1, queue_depth: 1, iops: 0, read_ratio: 0, flush_ratio: 0, block_sizes: {128KiB: 1}, access: {pattern: sequential}}
  - {name: database, count: 2, memory: 64MiB, dirty_rate: 0, disks: 1, disk_size: 64MiB,
     queues: 8, queue_depth: 128, iops: 4000, burst: {every: 2s, length: 20ms, factor: 20}, read_ratio: 0.5, flush_ratio: 0,
     block_sizes: {8KiB: 1}, access: {pattern: zipf, skew: 1.1}}
wave: {warmup: 2s, evacuate: [0], rounds: 1, concurrency: 2}
