# The destination's replays are slow, so the source's outcomes complete overlapping requests while either side fails.
seed: 108
cluster: {hosts: 4, store_nodes: 5, controllers: 1}
vms:
  - {name: hot, count: 4, memory: 8MiB, disks: 2, disk_size: 512KiB, queues: 2, queue_depth: 16, iops: 0,
     read_ratio: 0.6, block_sizes: {4KiB: 0.7, 12KiB: 0.3}, access: {pattern: zipf, skew: 0.7}}
  - {name: sparse, count: 4, memory: 8MiB, disk_size: 4MiB, queues: 2, queue_depth: 32, iops: 0}
storage: {latency: 60ms, tail: {probability: 0.1, min: 80ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0, 1], rounds: 14, concurrency: 4, reboot: 100ms, deadline: 240s}
faults:
  # Not at commit: the pause would last until the injector had reached a restarting store node.
  - {phase: precopy, every: 2, action: delay, target: destination, peer: store/all, latency: 400ms, duration: 1200ms}
  - {phase: precopy, every: 5, action: delay, target: source, peer: store/0, latency: 1s, duration: 500ms}
  - {phase: paused, every: 7, action: pause, target: destination, duration: 200ms}
  # These also hit the other handoffs of that host, in the middle of their forwarding.
  - {phase: replay, every: 9, action: kill, target: destination, duration: 50ms}
  - {phase: replay, every: 11, action: kill, target: source, duration: 50ms}
  - {phase: replay, every: 13, action: power_off, target: store/1, duration: 100ms}
  - {phase: replay, every: 17, action: power_off, target: destination, duration: 100ms}
  - {phase: replay, every: 29, action: power_off, target: source, duration: 100ms}
  - {at: 2s, action: rollback, target: store/2, duration: 100ms}
  - {at: 8s, action: remove, target: store/3, duration: 6s}
