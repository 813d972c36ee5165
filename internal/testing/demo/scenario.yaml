# Four database VMs on one host, with full queues over storage with a slow tail.
# The latency keeps the request rate within what two cores can serve.
seed: 1
cluster: {hosts: 3, store_nodes: 3, controllers: 1}
vms:
  - {name: database, count: 4, hosts: [0], memory: 16MiB, dirty_rate: 1MiB, disks: 1, disk_size: 256MiB,
     queues: 8, queue_depth: 128, iops: 0, read_ratio: 0.6, flush_ratio: 0.002,
     block_sizes: {4KiB: 1}, access: {pattern: uniform}}
storage: {latency: 500ms, tail: {probability: 0.1, min: 500ms, max: 2s}}
wave: {warmup: 3s, evacuate: [0], rounds: 1, concurrency: 2}
