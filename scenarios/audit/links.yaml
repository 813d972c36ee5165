# Partitions and delays between every pair of roles, under requests of up to 1 MiB that cross segment boundaries.
seed: 102
cluster: {hosts: 4, store_nodes: 4, controllers: 3}
vms:
  - {name: large, count: 3, memory: 32MiB, disks: 2, disk_size: 3MiB, queues: 2, queue_depth: 8, iops: 20,
     block_sizes: {4KiB: 0.4, 260KiB: 0.4, 1MiB: 0.2}}
  - {name: sequential, count: 1, memory: 32MiB, disk_size: 65MiB, queues: 1, queue_depth: 16, iops: 40,
     read_ratio: 0.3, block_sizes: {1020KiB: 1}, access: {pattern: sequential}}
  - {name: hot, count: 4, memory: 8MiB, dirty_rate: 512KiB, disk_size: 64KiB, queues: 8, queue_depth: 16, iops: 300,
     block_sizes: {4KiB: 0.6, 16KiB: 0.4}, access: {pattern: zipf, skew: 2}}
storage: {latency: 3ms, tail: {probability: 0.03, min: 50ms, max: 500ms}}
wave: {warmup: 1s, evacuate: [0], rounds: 14, concurrency: 2, reboot: 400ms, deadline: 240s}
faults:
  - {phase: prepare, every: 13, action: partition, target: destination, peer: store/all, duration: 600ms}
  - {phase: precopy, every: 4, action: delay, target: source, peer: store/0, latency: 2s, duration: 500ms}
  - {phase: precopy, every: 8, action: delay, target: destination, peer: store/0, latency: 3s, duration: 1s}
  - {phase: precopy, every: 7, action: partition, target: source, peer: store/all, duration: 800ms}
  - {phase: paused, every: 11, action: partition, target: source, peer: destination, duration: 600ms}
  - {phase: commit, every: 6, action: partition, target: destination, peer: source, duration: 1200ms}
  - {phase: commit, every: 12, action: partition, target: source, peer: store/all, duration: 900ms}
  - {phase: commit, every: 9, action: partition, target: destination, peer: controller/all, duration: 1s}
  - {phase: replay, every: 5, action: partition, target: destination, peer: store/1, duration: 1s}
  - {phase: replay, every: 10, action: delay, target: store/all, peer: destination, latency: 500ms, duration: 500ms}
  - {at: 1s, action: partition, target: store/2, peer: store/all, duration: 4s}
  - {at: 2s, action: delay, target: controller/leader, peer: host/2, latency: 1500ms, duration: 1s}
  - {at: 3s, action: partition, target: host/3, peer: store/3, duration: 5s}
