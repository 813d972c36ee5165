# 134 hosts are emptied at once. Each has the 15 VMs of full-host.yaml, with about a tenth of their memory.
seed: 31
cluster: {hosts: 268, store_nodes: 12, controllers: 3}
vms:
  - name: database
    count: 268
    hosts: &evacuated [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25,
    26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48,
    49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71,
    72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 91, 92, 93, 94,
    95, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113,
    114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131,
    132, 133]
    memory: 1GiB
    dirty_rate: 4MiB
    disks: 2
    disk_size: 1TiB
    queues: 8
    queue_depth: 128
    iops: 100
    read_ratio: 0.6
    flush_ratio: 0.01
    block_sizes: {4KiB: 0.7, 16KiB: 0.3}
    access: {pattern: zipf, skew: 1.1}
  - {name: medium, count: 938, hosts: *evacuated, memory: 192MiB, dirty_rate: 512KiB, disks: 1, disk_size: 200GiB, queues: 4, queue_depth: 128,
     iops: 10, read_ratio: 0.5, flush_ratio: 0.02, block_sizes: {4KiB: 0.7, 16KiB: 0.3}, access: {pattern: zipf, skew: 1.1}}
  - {name: small, count: 804, hosts: *evacuated, memory: 96MiB, dirty_rate: 64KiB, disks: 1, disk_size: 100GiB, queues: 2, queue_depth: 64,
     iops: 5, read_ratio: 0.3, flush_ratio: 0.05, block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 1.2}}
wave: {warmup: 10s, evacuate: *evacuated, rounds: 1, concurrency: 536, deadline: 400s}
