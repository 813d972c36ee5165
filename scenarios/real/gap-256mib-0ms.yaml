# The guest gap on fast storage. A closed loop would only saturate the emulated CPUs.
cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, memory: 256MiB, queues: 4, queue_depth: 256, iops: 2000, read_ratio: 0}
storage: {latency: 0ms}
wave: {rounds: 100, interval: 500ms}
