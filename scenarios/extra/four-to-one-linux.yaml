# many-to-few.yaml with four sources and one destination, and with Linux guests on both sides.
seed: 61417
cluster: {hosts: 5, store_nodes: 6, controllers: 3}
vms:
  - {name: database, count: 4, hosts: &sources [0, 1, 2, 3], memory: 1536MiB, dirty_rate: 40MiB,
     disks: 2, disk_size: 400GiB, queues: 8, queue_depth: 128,
     iops: 600, read_ratio: 0.65, flush_ratio: 0.02, block_sizes: {8KiB: 0.8, 32KiB: 0.2}, access: {pattern: zipf, skew: 1.0}}
  - {name: application, count: 20, hosts: *sources, memory: 384MiB, dirty_rate: 5MiB,
     disks: 1, disk_size: 50GiB, queues: 4, queue_depth: 64,
     iops: 80, burst: {every: 8s, length: 400ms, factor: 8}, read_ratio: 0.5, flush_ratio: 0.03,
     block_sizes: {4KiB: 0.8, 32KiB: 0.2}, access: {pattern: zipf, skew: 1.1}}
  - {name: small, count: 36, hosts: *sources, memory: 80MiB, dirty_rate: 512KiB,
     disks: 1, disk_size: 12GiB, queues: 1, queue_depth: 64,
     iops: 15, read_ratio: 0.3, flush_ratio: 0.05, block_sizes: {4KiB: 1}, access: {pattern: zipf, skew: 1.2}}
  - {name: resident-database, count: 3, hosts: &destinations [4], memory: 192MiB, dirty_rate: 16MiB,
     disks: 1, disk_size: 192MiB, prefill: true, queues: 8, queue_depth: 128,
     iops: 1800, burst: {every: 4s, length: 300ms, factor: 3}, read_ratio: 0.7, flush_ratio: 0.01,
     block_sizes: {8KiB: 0.7, 16KiB: 0.3}, access: {pattern: zipf, skew: 0.9}}
  - {name: resident-commit-log, count: 4, hosts: *destinations, memory: 24MiB, dirty_rate: 1MiB,
     disks: 1, disk_size: 24MiB, queues: 1, queue_depth: 1,
     iops: 0, read_ratio: 0, flush_ratio: 0, block_sizes: {4KiB: 0.7, 8KiB: 0.3}, access: {pattern: sequential}}
  - {name: linux, vmm: qemu, count: 4, hosts: *sources, memory: 512MiB, queues: 2, iops: 50,
     client: {connections: 32, requests: 100, datagrams: 100, heartbeat: 10ms}}
  - {name: resident-linux, vmm: qemu, count: 1, hosts: *destinations, memory: 256MiB, queues: 2, iops: 50,
     client: {connections: 32, requests: 100, datagrams: 100, heartbeat: 10ms}}
storage: {latency: 1ms}
wave: {warmup: 8s, evacuate: *sources, rounds: 1, concurrency: 32, reboot: 2s, deadline: 140s}
