# Throughput of 12 store nodes, with enough hosts that the store is the bottleneck. Run with --control.
# store-3.yaml and store-12.yaml differ only in store_nodes.
seed: 12
cluster: {hosts: 24, store_nodes: 12, controllers: 1}
vms:
  - {name: loader, count: 96, memory: 16MiB, dirty_rate: 0, disks: 1, disk_size: 16MiB, prefill: true,
     queues: 1, queue_depth: 128, iops: 0, read_ratio: 0, flush_ratio: 0,
     block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 0.6}}
storage: {latency: 0ms}
wave: {warmup: 3s}
