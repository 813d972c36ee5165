# One drain beside the disk traffic of the source's VMs. Limit each host machine to 400 Mbit/s, and compare with --control.
seed: 14
cluster: {hosts: 3, store_nodes: 3, controllers: 1}
vms:
  - {name: database, count: 2, hosts: [0], memory: 512MiB, dirty_rate: 2MiB, disk_size: 256MiB, queues: 8, queue_depth: 128,
     iops: 200, read_ratio: 0.6, flush_ratio: 0.01, block_sizes: {4KiB: 0.7, 16KiB: 0.3}, access: {pattern: zipf, skew: 1.1}}
  - {name: small, count: 6, hosts: [0], memory: 128MiB, dirty_rate: 256KiB, disk_size: 64MiB, queues: 2, queue_depth: 64,
     iops: 30, read_ratio: 0.3, flush_ratio: 0.05, access: {pattern: zipf, skew: 1.2}}
wave: {warmup: 3s, evacuate: [0], rounds: 1, concurrency: 4, deadline: 300s}
