# Overlapping removals keep learners copying, while their sources, the learners, the owners and the controllers fail.
seed: 107
cluster: {hosts: 4, store_nodes: 7, controllers: 3}
vms:
  - {name: hot, count: 6, memory: 8MiB, disks: 3, disk_size: 256KiB, queues: 2, queue_depth: 32, iops: 250,
     block_sizes: {4KiB: 0.6, 24KiB: 0.4}, access: {pattern: zipf, skew: 1.1}}
  - {name: cold, count: 3, memory: 8MiB, disk_size: 24MiB, prefill: true, queues: 1, queue_depth: 64, iops: 200}
storage: {latency: 5ms, tail: {probability: 0.05, min: 20ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0], rounds: 20, concurrency: 3, reboot: 800ms, deadline: 240s}
faults:
  - {phase: precopy, every: 4, action: delay, target: source, peer: store/2, latency: 2s, duration: 1s}
  - {phase: precopy, every: 7, action: partition, target: destination, peer: controller/all, duration: 1s}
  - {phase: paused, every: 9, action: kill, target: source, duration: 200ms}
  - {phase: replay, every: 11, action: power_off, target: destination, duration: 100ms}
  - {phase: replay, every: 13, action: power_off, target: store/4, duration: 100ms}
  # Slow copies keep the configurations joint for seconds.
  - {at: 0s, action: delay, target: store/3, peer: store/all, latency: 150ms, duration: 20s}
  - {at: 0s, action: delay, target: store/5, peer: store/all, latency: 150ms, duration: 20s}
  - {at: 0s, action: remove, target: store/0, duration: 7s}
  - {at: 400ms, action: power_off, target: store/2, duration: 500ms}
  - {at: 1s, action: remove, target: store/1, duration: 7s}
  - {at: 1500ms, action: wipe, target: store/3, duration: 200ms}
  - {at: 3s, action: kill, target: controller/leader, duration: 500ms}
  - {at: 5s, action: power_off, target: store/all, duration: 100ms}
  - {at: 9s, action: remove, target: store/2, duration: 8s}
  - {at: 9500ms, action: pause, target: store/0, duration: 2s}
  - {at: 10s, action: remove, target: store/5, duration: 8s}
  - {at: 12s, action: pause, target: controller/leader, duration: 2500ms}
