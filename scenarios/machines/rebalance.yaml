# A wave of 2,000 VMs with thin 1 TiB disks, while 20 of 60 store nodes enter service and take their
# share of the archives' data. Run with --external-faults, and cut a store machine's power in the wave.
seed: 26
cluster: {hosts: 100, store_nodes: 60, new_store_nodes: 20, controllers: 3}
vms:
  - name: database
    count: 400
    hosts: &evacuated [
      0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26,
      27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49]
    memory: 32MiB
    dirty_rate: 256KiB
    disk_size: 1TiB
    iops: 30
    burst: {every: 10s, length: 100ms, factor: 50}
    read_ratio: 0.6
    flush_ratio: 0.01
    block_sizes: {4KiB: 0.7, 16KiB: 0.3}
    access: {pattern: zipf, skew: 1.1}
  - {name: quiet, count: 1600, hosts: *evacuated, memory: 16MiB, dirty_rate: 32KiB, disk_size: 1TiB,
     queues: 1, queue_depth: 32, iops: 4, read_ratio: 0.3, flush_ratio: 0.05, access: {pattern: zipf, skew: 1.2}}
  - {name: archive, count: 100, memory: 16MiB, disk_size: 320MiB, prefill: true, queues: 1, queue_depth: 8, iops: 4}
storage: {latency: 2ms, tail: {probability: 0.01, min: 100ms, max: 2s}}
wave: {warmup: 10s, evacuate: *evacuated, rounds: 2, concurrency: 25, deadline: 300s}
