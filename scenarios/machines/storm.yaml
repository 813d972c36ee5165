# storm-mixed.yaml with a store node down throughout, and the leader killed while the
# handoffs are open.
seed: 6
cluster: {hosts: 268, store_nodes: 12, controllers: 3}
vms:
  - name: database
    count: 402
    hosts: &evacuated [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25,
    26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48,
    49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71,
    72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 91, 92, 93, 94,
    95, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113,
    114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131,
    132, 133]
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
  - {name: quiet, count: 1608, hosts: *evacuated, memory: 8MiB, dirty_rate: 32KiB, disks: 1,
     disk_size: 32MiB, queues: 1, queue_depth: 32, iops: 8, read_ratio: 0.3, flush_ratio: 0.05,
     block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 1.2}}
storage: {latency: 2ms, tail: {probability: 0.01, min: 100ms, max: 2s}}
wave: {warmup: 10s, evacuate: *evacuated, rounds: 1, concurrency: 2010, synchronized: true, deadline: 300s}
faults:
  - {at: 0s, action: kill, target: store/3, duration: 300s}
  - {phase: precopy, every: 1500, action: kill, target: controller/leader, duration: 300s}
