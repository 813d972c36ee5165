# One guest that has touched 1 of its 48 GiB.
seed: 25
cluster: {hosts: 2, store_nodes: 3, controllers: 1}
vms:
  - {name: database, hosts: [0], memory: 48GiB, unused_memory: 47GiB, dirty_rate: 100MiB, disk_size: 100GiB, iops: 2000,
     read_ratio: 0.6, flush_ratio: 0.01, block_sizes: {4KiB: 0.7, 16KiB: 0.3}, access: {pattern: zipf, skew: 1.1}}
wave: {warmup: 2s, evacuate: [0], rounds: 4, concurrency: 1, deadline: 600s}
