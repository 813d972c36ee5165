# A third of storm-mixed.yaml, whose load alone takes all of 32 CPUs.
seed: 6
cluster: {hosts: 88, store_nodes: 12, controllers: 3}
vms:
  - name: database
    count: 132
    hosts: &evacuated [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
    22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43]
    memory: 16MiB
    dirty_rate: 256KiB
    disks: 1
    disk_size: 64MiB
    queues: 8
    queue_depth: 128
    iops: 60
    burst: {every: 10s, length: 100ms, factor: 100}
    read_ratio: 0.6
    flush_ratio: 0.01
    block_sizes: {4KiB: 0.7, 16KiB: 0.3}
    access: {pattern: zipf, skew: 1.1}
  - {name: quiet, count: 528, hosts: *evacuated, memory: 8MiB, dirty_rate: 32KiB, disks: 1,
     disk_size: 32MiB, queues: 1, queue_depth: 32, iops: 8, read_ratio: 0.3, flush_ratio: 0.05,
     block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 1.2}}
storage: {latency: 2ms, tail: {probability: 0.01, min: 100ms, max: 2s}}
wave: {warmup: 10s, evacuate: *evacuated, rounds: 1, concurrency: 660, synchronized: true, deadline: 300s}
faults:
  - {at: 0s, action: kill, target: store/3, duration: 20s}
