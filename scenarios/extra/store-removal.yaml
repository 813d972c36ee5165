# paced.yaml, while one store node is being removed and another is killed. No request may take 200 ms.
seed: 1
cluster: {hosts: 6, store_nodes: 5, controllers: 3}
vms:
  - {name: database, count: 30, memory: 64MiB, dirty_rate: 4MiB, disks: 1, disk_size: 256MiB,
     queues: 8, queue_depth: 128, iops: 400, burst: {every: 5s, length: 250ms, factor: 10},
     read_ratio: 0.6, flush_ratio: 0.01, block_sizes: {4KiB: 0.5, 8KiB: 0.3, 16KiB: 0.2},
     access: {pattern: zipf, skew: 1.1}}
  - {name: busy, count: 3, memory: 128MiB, dirty_rate: 32MiB, disks: 2, disk_size: 512MiB,
     queues: 8, queue_depth: 128, iops: 5000, read_ratio: 0.7, flush_ratio: 0.005,
     block_sizes: {4KiB: 0.8, 16KiB: 0.2}, access: {pattern: zipf, skew: 0.99}}
  - {name: quiet, count: 57, memory: 16MiB, dirty_rate: 256KiB, disks: 1, disk_size: 64MiB,
     queues: 1, queue_depth: 32, iops: 20, read_ratio: 0.3, flush_ratio: 0.05,
     block_sizes: {4KiB: 0.9, 64KiB: 0.1}, access: {pattern: uniform}}
storage: {latency: 0ms}
wave: {warmup: 3s, evacuate: [0], rounds: 18, concurrency: 4, reboot: 200ms, deadline: 120s}
faults:
  - {at: 8s, action: remove, target: store/0, duration: 40s}
  - {at: 8100ms, action: kill, target: store/1, duration: 10s}
