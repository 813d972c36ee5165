# Striped disks with paged indexes are rebalanced onto two new nodes, while sources, targets, hosts and controllers fail.
# The rebalance starts 15 s into the wave. Requests of 28 KiB and 1020 KiB cross stripe units.
seed: 109
cluster: {hosts: 4, store_nodes: 6, new_store_nodes: 2, controllers: 3, index_cache_size: 64KiB}
vms:
  - {name: hot, count: 4, memory: 16MiB, disk_size: 256MiB, prefill: true, queues: 2, queue_depth: 32, iops: 300,
     block_sizes: {4KiB: 0.6, 28KiB: 0.4}, access: {pattern: zipf, skew: 0.9}}
  - {name: large, count: 2, memory: 32MiB, disk_size: 194MiB, prefill: true, queues: 1, queue_depth: 16, iops: 40,
     block_sizes: {4KiB: 0.5, 28KiB: 0.3, 1020KiB: 0.2}}
storage: {latency: 2ms, tail: {probability: 0.02, min: 20ms, max: 300ms}}
wave: {warmup: 1s, evacuate: [0], rounds: 40, interval: 1s, concurrency: 3, reboot: 500ms, deadline: 300s}
faults:
  - {phase: precopy, every: 6, action: delay, target: source, peer: store/2, latency: 1s, duration: 1s}
  - {phase: paused, every: 11, action: kill, target: source, duration: 200ms}
  - {phase: replay, every: 17, action: power_off, target: destination, duration: 100ms}
  # Slow copies keep the moves open.
  - {at: 14s, action: delay, target: store/4, peer: store/all, latency: 100ms, duration: 40s}
  - {at: 14s, action: delay, target: store/5, peer: store/all, latency: 100ms, duration: 40s}
  - {at: 2s, action: power_off, target: store/3, duration: 2s}
  - {at: 19s, action: kill, target: store/0, duration: 1s}
  - {at: 21s, action: power_off, target: store/4, duration: 300ms}
  - {at: 23s, action: wipe, target: store/1, duration: 200ms}
  - {at: 25s, action: power_off, target: store/2, duration: 500ms}
  - {at: 42s, action: pause, target: store/3, duration: 2s}
  - {at: 45s, action: kill, target: controller/leader, duration: 500ms}
  - {at: 46s, action: power_off, target: store/all, duration: 100ms}
