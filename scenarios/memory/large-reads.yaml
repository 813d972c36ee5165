# One guest whose full queues of 128 KiB reads dirty its memory faster than a slow link sends it.
seed: 25
cluster: {hosts: 2, store_nodes: 3, controllers: 1}
vms:
  - {name: scan, hosts: [0], memory: 256MiB, dirty_rate: 1MiB, disk_size: 256MiB, prefill: true,
     queues: 8, queue_depth: 128, iops: 0, read_ratio: 1, block_sizes: {128KiB: 1}, access: {pattern: uniform}}
wave: {warmup: 2s, evacuate: [0], rounds: 4, concurrency: 1, deadline: 120s}
