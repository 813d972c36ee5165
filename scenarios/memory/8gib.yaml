# One guest with 8 GiB of incompressible memory, alone on two hosts.
seed: 25
cluster: {hosts: 2, store_nodes: 3, controllers: 1}
vms:
  - {name: database, hosts: [0], memory: 8GiB, dirty_rate: 100MiB, disk_size: 100GiB, iops: 2000,
     read_ratio: 0.6, flush_ratio: 0.01, block_sizes: {4KiB: 0.7, 16KiB: 0.3}, access: {pattern: zipf, skew: 1.1}}
wave: {warmup: 2s, evacuate: [0], rounds: 4, concurrency: 1, deadline: 600s}
