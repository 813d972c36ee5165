# Stand-ins whose pre-copy uses several channels, with zero pages and large reads, while either side fails.
seed: 110
cluster: {hosts: 4, store_nodes: 3, controllers: 1}
vms:
  - {name: dirty, count: 2, memory: 512MiB, dirty_rate: 128MiB, disk_size: 1MiB, queues: 2, queue_depth: 32, iops: 300,
     block_sizes: {4KiB: 0.6, 28KiB: 0.4}, access: {pattern: zipf, skew: 1.1}}
  - {name: sparse, memory: 768MiB, unused_memory: 501MiB, dirty_rate: 16MiB, disk_size: 1MiB, queues: 1, iops: 100}
  - {name: reader, memory: 384MiB, disk_size: 16MiB, prefill: true, queues: 2, queue_depth: 32, iops: 200,
     read_ratio: 0.9, block_sizes: {256KiB: 1}}
storage: {latency: 10ms, tail: {probability: 0.05, min: 50ms, max: 400ms}}
wave: {warmup: 1s, evacuate: [0, 1], rounds: 16, concurrency: 2, reboot: 100ms, deadline: 300s}
faults:
  - {phase: precopy, every: 5, action: delay, target: source, peer: destination, latency: 5ms, duration: 300ms}
  - {phase: precopy, every: 7, action: partition, target: source, peer: destination, duration: 600ms}
  - {phase: precopy, every: 11, action: kill, target: destination, duration: 100ms}
  - {phase: precopy, every: 13, action: kill, target: source, duration: 100ms}
  - {phase: paused, every: 6, action: pause, target: destination, duration: 300ms}
  - {phase: paused, every: 17, action: kill, target: source, duration: 100ms}
  - {phase: commit, every: 8, action: kill, target: destination, duration: 100ms}
  - {phase: replay, every: 19, action: power_off, target: source, duration: 200ms}
