# Store nodes lose power, their disk or its recent contents, while hosts lose power with delayed writes on the wire.
# Only one node at a time loses data, because a segment that loses two replicas stops answering.
seed: 103
cluster: {hosts: 4, store_nodes: 3, controllers: 1}
vms:
  - {name: hot, count: 6, memory: 8MiB, disks: 2, disk_size: 256KiB, queues: 4, queue_depth: 32, iops: 300,
     read_ratio: 0.6, block_sizes: {4KiB: 0.6, 24KiB: 0.4}, access: {pattern: zipf, skew: 1.1}}
  - {name: cold, count: 2, memory: 8MiB, disk_size: 8MiB, prefill: true, queues: 1, queue_depth: 32, iops: 100}
storage: {latency: 2ms, tail: {probability: 0.05, min: 20ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0], rounds: 14, concurrency: 3, reboot: 800ms, deadline: 240s}
faults:
  - {phase: precopy, every: 6, action: delay, target: source, peer: store/2, latency: 2s, duration: 1s}
  - {phase: precopy, every: 12, action: delay, target: source, peer: store/1, latency: 1s, duration: 1s}
  - {phase: paused, every: 12, action: power_off, target: source, duration: 100ms}
  - {phase: commit, every: 9, action: power_off, target: store/all, duration: 100ms}
  - {phase: replay, every: 7, action: power_off, target: store/1, duration: 100ms}
  - {phase: replay, every: 13, action: power_off, target: destination, duration: 100ms}
  # store/2 misses writes that store/0 then loses, so that only store/1 has them.
  - {at: 200ms, action: kill, target: store/2, duration: 1500ms}
  - {at: 1500ms, action: rollback, target: store/0, duration: 200ms}
  - {at: 1500ms, action: kill, target: controller/all, duration: 1500ms}
  - {at: 1600ms, action: pause, target: store/1, duration: 1500ms}
  - {at: 1600ms, action: power_off, target: host/3, duration: 200ms}
  # The second wipe interrupts the rebuild after the first.
  - {at: 8s, action: wipe, target: store/0, duration: 100ms}
  - {at: 8400ms, action: wipe, target: store/0, duration: 100ms}
  - {at: 10s, action: pause, target: store/all, duration: 700ms}
