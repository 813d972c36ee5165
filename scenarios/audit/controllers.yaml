# Controllers fail in every way during synchronized handoffs, and while hosts fail.
seed: 104
cluster: {hosts: 5, store_nodes: 3, controllers: 3}
vms:
  - {name: database, count: 10, memory: 8MiB, dirty_rate: 512KiB, disks: 2, disk_size: 512KiB, queues: 2, queue_depth: 32,
     iops: 150, burst: {every: 1s, length: 100ms, factor: 8}, block_sizes: {4KiB: 0.6, 32KiB: 0.4},
     access: {pattern: zipf, skew: 1.2}}
storage: {latency: 10ms, tail: {probability: 0.02, min: 50ms, max: 500ms}}
wave: {warmup: 1s, evacuate: [0, 1], rounds: 8, concurrency: 3, synchronized: true, reboot: 800ms, deadline: 240s}
faults:
  - {phase: prepare, every: 21, action: pause, target: controller/leader, duration: 2500ms}
  - {phase: commit, every: 16, action: kill, target: controller/leader, duration: 500ms}
  - {phase: commit, every: 16, action: power_off, target: destination, duration: 300ms}
  - {phase: replay, every: 27, action: power_off, target: controller/all, duration: 300ms}
  - {phase: replay, every: 9, action: kill, target: destination, duration: 200ms}
  - {phase: precopy, every: 25, action: partition, target: controller/leader, peer: source, duration: 1s}
  - {at: 500ms, action: wipe, target: controller/1, duration: 300ms}
  - {at: 5s, action: rollback, target: controller/1, duration: 300ms}
  - {at: 5s, action: wipe, target: store/1, duration: 300ms}
