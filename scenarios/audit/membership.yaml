# Replicas are replaced while their nodes still serve hosts, while hosts miss the news, and while hosts lose power.
seed: 106
cluster: {hosts: 4, store_nodes: 5, controllers: 1, store_dead_after: 1s}
vms:
  - {name: hot, count: 8, memory: 8MiB, disks: 3, disk_size: 256KiB, queues: 2, queue_depth: 32, iops: 250,
     block_sizes: {4KiB: 0.6, 24KiB: 0.4}, access: {pattern: zipf, skew: 1.1}}
storage: {latency: 5ms, tail: {probability: 0.05, min: 20ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0], rounds: 16, concurrency: 3, reboot: 800ms, deadline: 240s}
faults:
  - {phase: precopy, every: 5, action: delay, target: source, peer: store/0, latency: 3s, duration: 1s}
  - {phase: precopy, every: 7, action: partition, target: destination, peer: controller/all, duration: 1500ms}
  - {phase: paused, every: 9, action: kill, target: source, duration: 200ms}
  - {phase: replay, every: 11, action: power_off, target: destination, duration: 100ms}
  # Only the controller takes store/0 for dead.
  - {at: 0s, action: partition, target: store/0, peer: controller/all, duration: 12s}
  - {at: 0s, action: power_off, target: store/1, duration: 4500ms}
  - {at: 3100ms, action: power_off, target: store/2, duration: 300ms}
  - {at: 6s, action: rollback, target: store/1, duration: 100ms}
  - {at: 9s, action: power_off, target: store/3, duration: 300ms}
  - {at: 9500ms, action: kill, target: controller/all, duration: 500ms}
