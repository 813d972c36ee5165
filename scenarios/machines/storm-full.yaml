# storm-full.yaml with thin disks of 1 TiB, a store node down throughout, and the leader
# killed while the handoffs are open.
seed: 5
cluster: {hosts: 268, store_nodes: 12, controllers: 3}
vms:
  - name: database
    count: 2010
    hosts: &evacuated [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25,
    26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48,
    49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71,
    72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 91, 92, 93, 94,
    95, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113,
    114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131,
    132, 133]
    memory: 8MiB
    dirty_rate: 64KiB
    disks: 1
    disk_size: 1TiB
    queues: 8
    queue_depth: 128
    iops: 0
    read_ratio: 0.9
    flush_ratio: 0
    block_sizes: {4KiB: 1}
    access: {pattern: uniform}
storage: {latency: 5s, tail: {probability: 0.9, min: 1s, max: 30s}}
wave: {warmup: 30s, evacuate: *evacuated, rounds: 1, concurrency: 2010, synchronized: true, deadline: 600s}
faults:
  - {at: 0s, action: kill, target: store/3, duration: 600s}
  - {phase: precopy, every: 1500, action: kill, target: controller/leader, duration: 600s}
