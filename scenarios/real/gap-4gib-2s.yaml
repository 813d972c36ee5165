# The guest gap with 1,024 writes pending.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 4GiB, queues: 4, queue_depth: 256, iops: 0, read_ratio: 0}
storage: {latency: 2s}
wave: {rounds: 20, interval: 500ms}
