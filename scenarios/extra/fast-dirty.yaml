# A guest that dirties its memory several times faster than a loopback link can send it.
seed: 8
cluster: {hosts: 2, store_nodes: 3, controllers: 1}
vms:
  - {name: fast, count: 1, memory: 512MiB, dirty_rate: 3GiB, disk_size: 256MiB, iops: 2000,
     read_ratio: 0.6, block_sizes: {4KiB: 0.8, 16KiB: 0.2}, access: {pattern: zipf, skew: 1.0}}
storage: {latency: 1ms}
wave: {warmup: 2s, evacuate: [0], rounds: 10, concurrency: 1, deadline: 300s}
