# Both sides of a handoff fail, often in the same attempt, under writes that keep overlapping on three tiny disks.
seed: 101
cluster: {hosts: 5, store_nodes: 3, controllers: 1}
vms:
  - {name: hot, count: 5, memory: 8MiB, dirty_rate: 512KiB, disks: 3, disk_size: 128KiB, queues: 4, queue_depth: 32,
     iops: 250, read_ratio: 0.5, flush_ratio: 0.02, block_sizes: {4KiB: 0.5, 12KiB: 0.3, 40KiB: 0.2},
     access: {pattern: zipf, skew: 1.4}}
  - {name: full, count: 3, memory: 8MiB, disks: 2, disk_size: 1MiB, queues: 2, queue_depth: 16, iops: 0,
     read_ratio: 0.4, block_sizes: {4KiB: 0.7, 20KiB: 0.3}}
storage: {latency: 25ms, tail: {probability: 0.05, min: 50ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0, 1], rounds: 16, concurrency: 3, reboot: 100ms, deadline: 240s}
faults:
  - {phase: prepare, every: 19, action: pause, target: destination, duration: 400ms}
  - {phase: precopy, every: 17, action: kill, target: source, duration: 100ms}
  - {phase: precopy, every: 5, action: delay, target: source, peer: store/all, latency: 700ms, duration: 200ms}
  - {phase: paused, every: 11, action: kill, target: source, duration: 100ms}
  - {phase: paused, every: 22, action: kill, target: destination, duration: 300ms}
  - {phase: paused, every: 29, action: power_off, target: source, duration: 200ms}
  - {phase: commit, every: 7, action: kill, target: destination, duration: 100ms}
  - {phase: commit, every: 14, action: kill, target: source, duration: 400ms}
  - {phase: commit, every: 13, action: pause, target: source, duration: 700ms}
  - {phase: commit, every: 23, action: power_off, target: destination, duration: 200ms}
  - {phase: replay, every: 9, action: kill, target: destination, duration: 50ms}
  - {phase: replay, every: 18, action: power_off, target: source, duration: 200ms}
