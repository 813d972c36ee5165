# Full queues of small requests take all CPU time of the store nodes. The quiet VMs must stay fast.
# Run with --control --store-cpus 6.
seed: 3
cluster: {hosts: 8, store_nodes: 3, controllers: 1}
vms:
  - {name: busy, count: 16, memory: 16MiB, dirty_rate: 0, disks: 1, disk_size: 64MiB,
     queues: 8, queue_depth: 128, iops: 0, read_ratio: 0.5, flush_ratio: 0, block_sizes: {4KiB: 1}, access: {pattern: uniform}}
  - {name: quiet, count: 16, memory: 8MiB, dirty_rate: 0, disks: 1, disk_size: 32MiB,
     queues: 1, queue_depth: 32, iops: 20, read_ratio: 0.3, flush_ratio: 0, block_sizes: {4KiB: 1}, access: {pattern: uniform}}
wave: {warmup: 2s, evacuate: [0], rounds: 1, concurrency: 2}
