# An agent with 100 disks of 1 TiB is killed and started again. The longest request spans that restart.
seed: 26
cluster: {hosts: 2, store_nodes: 6, controllers: 1}
vms:
  - {name: database, count: 100, memory: 16MiB, dirty_rate: 0, disks: 2, disk_size: 1TiB,
     queues: 1, queue_depth: 32, iops: 50, read_ratio: 0.5, flush_ratio: 0,
     block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 1.1}}
wave: {warmup: 3s, evacuate: [0], rounds: 1, concurrency: 1}
faults:
  - {at: 0s, action: kill, target: host/1, duration: 1ms}
