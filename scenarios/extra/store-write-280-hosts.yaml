# The load of store-write.yaml from 280 hosts, whose requests share few packets. Run with --control.
seed: 9
cluster: {hosts: 280, store_nodes: 3, controllers: 1}
vms:
  - {name: loader, count: 280, memory: 8MiB, dirty_rate: 0, disks: 1, disk_size: 8MiB, prefill: true,
     queues: 1, queue_depth: 4, iops: 0, read_ratio: 0, flush_ratio: 0,
     block_sizes: {4KiB: 1}, access: {pattern: uniform}}
wave: {warmup: 3s, evacuate: [0], rounds: 1, concurrency: 2}
